package io.kiloshard.bench.run;

import io.kiloshard.bench.check.Audit;
import io.kiloshard.bench.check.Audit.Total;
import io.kiloshard.bench.check.Ledger;
import io.kiloshard.bench.check.ReadCheck;
import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.KeyType;
import io.kiloshard.bench.data.Variant;
import io.kiloshard.core.error.SqlException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs the writing operations of one client, and records their effects for the checks. */
final class OrderWrites {
  private static final int ITEMS_PER_ORDER = 3;

  private final ClientConnection connection;
  private final Ledger ledger;
  private final Dataset dataset;
  private final Variant variant;
  private final Audit audit;
  private final FaultScope faultScope;
  private final RandomGenerator random;
  private final Consumer<@Nullable String> completionHandler;

  /** What the current operation adds to the audited totals if it commits. */
  private final Map<Total, Long> pendingIncreases = new EnumMap<>(Total.class);

  /** Whether the statement that commits the current operation has been sent. */
  private boolean mayCommit;

  OrderWrites(
      ClientConnection connection,
      Ledger ledger,
      Audit audit,
      FaultScope faultScope,
      RandomGenerator random,
      Consumer<@Nullable String> completionHandler) {
    this.connection = connection;
    this.ledger = ledger;
    this.audit = audit;
    this.faultScope = faultScope;
    this.random = random;
    this.completionHandler = completionHandler;
    dataset = ledger.getDataset();
    variant = dataset.getVariant();
  }

  /** Only class 08 allows that the failed write was applied. The audit holds servers to that. */
  void recordFailure(SqlException error) {
    if (mayCommit && error.getSqlState().startsWith("08")) {
      pendingIncreases.forEach((total, amount) -> audit.recordIncrease(total, amount, false));
    }
    resetOperation();
  }

  void placeOrder(int buyerId) {
    faultScope.recordKey(dataset.getKeyType(), buyerId);
    beginOperation(variant.hasCheckout(), () -> insertOrder(buyerId));
  }

  private void insertOrder(int buyerId) {
    int merchantId = dataset.drawMerchantId(random.nextLong());
    long createdMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    long amountCents = dataset.computeAmountCents(buyerId, merchantId, createdMicros);
    long number = random.nextLong();
    pendingIncreases.put(Total.ORDER_COUNT, 1L);
    pendingIncreases.put(Total.AMOUNT_SUM, amountCents);
    Runnable onInserted =
        () -> {
          long orderId = connection.getNumberCount() == 1 ? connection.getNumbers()[0] : 0;
          Runnable record =
              () -> ledger.recordOrder(orderId, buyerId, merchantId, createdMicros, number);
          if (orderId < Dataset.MIN_GENERATED_ID) {
            failOperation("invalid generated ID " + orderId);
          } else if (variant.hasCheckout()) {
            insertItems(orderId, () -> commitOperation(record));
          } else {
            commitOperation(record);
          }
        };
    Argument[] arguments = {
      Argument.ofKey(dataset.getKeyType(), buyerId),
      Argument.ofLong(merchantId),
      Argument.ofLong(amountCents),
      Argument.ofTimestamp(createdMicros),
      Argument.ofText(dataset.getNote(amountCents))
    };
    if (variant.hasLongTail()) {
      Argument[] numbered = Arrays.copyOf(arguments, arguments.length + 1);
      numbered[arguments.length] = Argument.ofOrderNumber(number);
      connection.execute(WorkloadStatement.PLACE_NUMBERED_ORDER, onInserted, numbered);
    } else {
      connection.execute(WorkloadStatement.PLACE_ORDER, onInserted, arguments);
    }
  }

  /** The decrement comes last, which keeps the lock on a busy product short. */
  private void insertItems(long orderId, Runnable next) {
    long productId =
        variant == Variant.HOT_STOCK && random.nextBoolean()
            ? 1 + random.nextInt(dataset.getHotProductCount())
            : dataset.drawProductId(random.nextLong());
    faultScope.recordKey(KeyType.BIGINT, productId);
    pendingIncreases.put(Total.ITEM_COUNT, (long) ITEMS_PER_ORDER);
    pendingIncreases.put(Total.ITEM_PRODUCT_SUM, ITEMS_PER_ORDER * productId);
    pendingIncreases.put(Total.ITEM_ORDER_SUM, ITEMS_PER_ORDER * (orderId % Audit.ID_MODULUS));
    pendingIncreases.put(Total.SOLD_COUNT, (long) ITEMS_PER_ORDER);
    pendingIncreases.put(Total.WEIGHTED_SOLD_COUNT, ITEMS_PER_ORDER * productId);
    executeExpecting(
        "INSERT 0 " + ITEMS_PER_ORDER,
        WorkloadStatement.INSERT_ITEMS,
        () ->
            updateOneRow(
                WorkloadStatement.TAKE_STOCK,
                next,
                Argument.ofLong(ITEMS_PER_ORDER),
                Argument.ofLong(productId)),
        Argument.ofLong(orderId),
        Argument.ofLong(productId));
  }

  void updateStatus(boolean byNumber) {
    int orderIndex = drawUpdatedOrder();
    long orderId = ledger.getOrderId(orderIndex);
    long buyerId = ledger.getBuyerId(orderIndex);
    faultScope.recordKey(dataset.getKeyType(), buyerId);
    Argument[] keys = {Argument.ofKey(dataset.getKeyType(), buyerId), Argument.ofLong(orderId)};
    Argument[] arguments =
        byNumber
            ? new Argument[] {Argument.ofOrderNumber(ledger.getOrderNumber(orderIndex))}
            : keys;
    Runnable commit = () -> commitOperation(() -> ledger.recordUpdate(orderIndex));
    pendingIncreases.put(Total.STATUS_SUM, 1L);
    if (!variant.hasCheckout()) {
      WorkloadStatement update =
          byNumber ? WorkloadStatement.UPDATE_STATUS_BY_NUMBER : WorkloadStatement.UPDATE_STATUS;
      beginOperation(false, () -> updateOneRow(update, commit, arguments));
      return;
    }
    ReadCheck check = ReadCheck.expectOrder(ledger, orderIndex, orderId, buyerId);
    Runnable onLocked =
        () -> {
          String violation = check.findViolation(connection.getRows());
          if (violation != null) {
            failOperation(violation);
            return;
          }
          // Writing the computed value makes the audit depend on the lock.
          Argument status = Argument.ofLong(connection.getRows().getFirst().status + 1);
          updateOneRow(WorkloadStatement.SET_STATUS, commit, keys[0], keys[1], status);
        };
    WorkloadStatement lock =
        byNumber ? WorkloadStatement.LOCK_ORDER_BY_NUMBER : WorkloadStatement.LOCK_ORDER;
    beginOperation(true, () -> connection.execute(lock, onLocked, arguments));
  }

  /** With the fourth power, half of the updates go to the newest 6% of the orders. */
  private int drawUpdatedOrder() {
    int orderCount = ledger.getOrderCount();
    int orderIndex;
    do {
      orderIndex = orderCount - 1 - (int) (orderCount * Math.pow(random.nextDouble(), 4));
    } while (dataset.isCancelled(orderIndex));
    return orderIndex;
  }

  /** Updates the lower account ID first, as applications do to avoid deadlocks. */
  void transferMoney(IntSupplier accountIds) {
    int firstId = accountIds.getAsInt();
    int drawnId = accountIds.getAsInt();
    int secondId = drawnId == firstId ? 1 + firstId % dataset.getBuyerCount() : drawnId;
    long amountCents = random.nextInt(1, 1000);
    pendingIncreases.put(Total.WEIGHTED_BALANCE_SUM, amountCents * Math.abs(firstId - secondId));
    Runnable credit =
        () ->
            addToBalance(Math.max(firstId, secondId), amountCents, () -> commitOperation(() -> {}));
    beginOperation(true, () -> addToBalance(Math.min(firstId, secondId), -amountCents, credit));
  }

  private void addToBalance(int accountId, long amountCents, Runnable next) {
    faultScope.recordKey(KeyType.BIGINT, accountId);
    updateOneRow(
        WorkloadStatement.ADD_TO_BALANCE,
        next,
        Argument.ofLong(amountCents),
        Argument.ofLong(accountId));
  }

  private void updateOneRow(WorkloadStatement statement, Runnable next, Argument... arguments) {
    executeExpecting("UPDATE 1", statement, next, arguments);
  }

  private void executeExpecting(
      String commandTag, WorkloadStatement statement, Runnable next, Argument... arguments) {
    Runnable onSuccess =
        () -> {
          if (connection.getCommandTag().equals(commandTag)) {
            next.run();
          } else {
            failOperation(
                "command tag %s for arguments %s"
                    .formatted(
                        connection.getCommandTag(),
                        Arrays.stream(arguments).map(Argument::text).toList()));
          }
        };
    connection.execute(statement, onSuccess, arguments);
  }

  private void beginOperation(boolean isTransaction, Runnable body) {
    mayCommit = !isTransaction;
    if (isTransaction) {
      connection.execute(WorkloadStatement.BEGIN, body);
    } else {
      body.run();
    }
  }

  private void commitOperation(Runnable onCommitted) {
    Runnable finish =
        () -> {
          onCommitted.run();
          pendingIncreases.forEach((total, amount) -> audit.recordIncrease(total, amount, true));
          resetOperation();
          completionHandler.accept(null);
        };
    if (mayCommit) {
      finish.run();
    } else {
      mayCommit = true;
      executeExpecting("COMMIT", WorkloadStatement.COMMIT, finish);
    }
  }

  private void failOperation(String violation) {
    resetOperation();
    completionHandler.accept(violation);
  }

  private void resetOperation() {
    pendingIncreases.clear();
    mayCommit = false;
  }
}
