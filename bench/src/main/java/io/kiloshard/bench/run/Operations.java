package io.kiloshard.bench.run;

import io.kiloshard.bench.check.Audit;
import io.kiloshard.bench.check.Audit.Total;
import io.kiloshard.bench.check.Ledger;
import io.kiloshard.bench.check.OrderRow;
import io.kiloshard.bench.check.PageCheck;
import io.kiloshard.bench.check.PageIndex;
import io.kiloshard.bench.check.ReadCheck;
import io.kiloshard.bench.data.Dataset;
import io.kiloshard.core.error.SqlException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs the operations of one client, one at a time, and checks their answers. */
final class Operations {
  private static final double BUYER_CONTINUATION_SHARE = 0.25;
  private static final double MERCHANT_CONTINUATION_SHARE = 0.5;

  /** The position after a full page. */
  private record Cursor(int key, long createdMicros, long orderId) {}

  /** Records a write's effect on the audited totals. */
  private interface PendingWrite {
    void recordEffect(boolean acknowledged);
  }

  private final ClientConnection connection;
  private final Ledger ledger;
  private final Dataset dataset;
  private final Audit audit;
  private final RandomGenerator random;
  private final Consumer<@Nullable String> completionHandler;
  private final Map<OperationClass, Cursor> cursors = new HashMap<>();
  private @Nullable PendingWrite pendingWrite;

  /** Creates operations whose {@code completionHandler} gets the violation, or null if none. */
  Operations(
      ClientConnection connection,
      Ledger ledger,
      Audit audit,
      RandomGenerator random,
      Consumer<@Nullable String> completionHandler) {
    this.connection = connection;
    this.ledger = ledger;
    this.audit = audit;
    this.random = random;
    this.completionHandler = completionHandler;
    dataset = ledger.getDataset();
  }

  void startOperation(OperationClass operation) {
    switch (operation) {
      case GET_ORDER, GET_ORDER_BY_ID -> getOrder(operation == OperationClass.GET_ORDER_BY_ID);
      case BUYER_PAGE, MERCHANT_PAGE -> readPage(operation);
      case PLACE_ORDER -> placeOrder();
      case UPDATE_STATUS -> updateStatus();
      case TRANSFER -> transferMoney();
    }
  }

  /** Only class 08 allows that the failed write was applied. The audit holds servers to that. */
  void recordFailure(SqlException error) {
    if (pendingWrite != null && error.getSqlState().startsWith("08")) {
      pendingWrite.recordEffect(false);
    }
    pendingWrite = null;
  }

  private void getOrder(boolean byIdAlone) {
    int orderIndex = random.nextInt(ledger.getOrderCount());
    long orderId = ledger.getOrderId(orderIndex);
    long buyerId = ledger.getBuyerId(orderIndex);
    ReadCheck check = ReadCheck.expectOrder(ledger, orderIndex, orderId, buyerId);
    Runnable onSuccess = () -> completionHandler.accept(check.findViolation(connection.getRows()));
    if (byIdAlone) {
      connection.execute(WorkloadStatement.GET_ORDER_BY_ID, onSuccess, Argument.ofLong(orderId));
    } else {
      connection.execute(
          WorkloadStatement.GET_ORDER,
          onSuccess,
          Argument.ofLong(buyerId),
          Argument.ofLong(orderId));
    }
  }

  private void readPage(OperationClass operation) {
    boolean byMerchant = operation == OperationClass.MERCHANT_PAGE;
    Cursor cursor = cursors.remove(operation);
    if (cursor != null
        && random.nextDouble()
            < (byMerchant ? MERCHANT_CONTINUATION_SHARE : BUYER_CONTINUATION_SHARE)) {
      connection.execute(
          byMerchant ? WorkloadStatement.NEXT_MERCHANT_PAGE : WorkloadStatement.NEXT_BUYER_PAGE,
          createPageHandler(operation, cursor),
          Argument.ofLong(cursor.key()),
          Argument.ofTimestamp(cursor.createdMicros()),
          Argument.ofLong(cursor.orderId()));
    } else {
      int key =
          byMerchant
              ? dataset.drawMerchantId(random.nextLong())
              : dataset.drawBuyerId(random.nextLong());
      connection.execute(
          byMerchant ? WorkloadStatement.FIRST_MERCHANT_PAGE : WorkloadStatement.FIRST_BUYER_PAGE,
          createPageHandler(operation, new Cursor(key, Long.MAX_VALUE, Long.MAX_VALUE)),
          Argument.ofLong(key));
    }
  }

  private Runnable createPageHandler(OperationClass operation, Cursor start) {
    PageIndex index = ledger.getPageIndex(operation == OperationClass.MERCHANT_PAGE);
    var check = new PageCheck(ledger, index, start.key(), start.createdMicros(), start.orderId());
    return () -> {
      List<OrderRow> rows = connection.getRows();
      String violation = check.findViolation(rows);
      if (violation == null && rows.size() == PageCheck.PAGE_SIZE) {
        cursors.put(
            operation,
            new Cursor(start.key(), rows.getLast().createdMicros, rows.getLast().orderId));
      }
      completionHandler.accept(violation);
    };
  }

  private void placeOrder() {
    int buyerId = dataset.drawBuyerId(random.nextLong());
    int merchantId = dataset.drawMerchantId(random.nextLong());
    long createdMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    long amountCents = dataset.computeAmountCents(buyerId, merchantId, createdMicros);
    pendingWrite =
        acknowledged -> {
          audit.recordIncrease(Total.ORDER_COUNT, 1, acknowledged);
          audit.recordIncrease(Total.AMOUNT_SUM, amountCents, acknowledged);
        };
    Runnable onSuccess =
        () -> {
          long orderId = connection.getReturnedId();
          ledger.recordOrder(orderId, buyerId, merchantId, createdMicros);
          finishWrite(
              orderId < Dataset.MIN_GENERATED_ID ? "invalid generated ID " + orderId : null);
        };
    connection.execute(
        WorkloadStatement.PLACE_ORDER,
        onSuccess,
        Argument.ofLong(buyerId),
        Argument.ofLong(merchantId),
        Argument.ofLong(amountCents),
        Argument.ofTimestamp(createdMicros),
        Argument.ofText(dataset.getNote(amountCents)));
  }

  private void updateStatus() {
    // With the fourth power, half of the updates go to the newest 6% of the orders.
    int orderCount = ledger.getOrderCount();
    int orderIndex = orderCount - 1 - (int) (orderCount * Math.pow(random.nextDouble(), 4));
    pendingWrite = acknowledged -> audit.recordIncrease(Total.STATUS_SUM, 1, acknowledged);
    updateOneRow(
        WorkloadStatement.UPDATE_STATUS,
        ledger.getBuyerId(orderIndex),
        ledger.getOrderId(orderIndex),
        () -> {
          ledger.recordUpdate(orderIndex);
          finishWrite(null);
        });
  }

  /** Updates the lower account ID first, as applications do to avoid deadlocks. */
  private void transferMoney() {
    int accountCount = dataset.getBuyerCount();
    int firstId = 1 + random.nextInt(accountCount);
    int secondId = 1 + (firstId + random.nextInt(accountCount - 1)) % accountCount;
    long amountCents = random.nextInt(1, 1000);
    Runnable commit =
        () -> {
          pendingWrite =
              acknowledged ->
                  audit.recordIncrease(
                      Total.WEIGHTED_BALANCE_SUM,
                      amountCents * Math.abs(firstId - secondId),
                      acknowledged);
          connection.execute(
              WorkloadStatement.COMMIT, () -> finishWrite(checkCommandTag("COMMIT")));
        };
    Runnable credit =
        () ->
            updateOneRow(
                WorkloadStatement.ADD_TO_BALANCE, amountCents, Math.max(firstId, secondId), commit);
    connection.execute(
        WorkloadStatement.BEGIN,
        () ->
            updateOneRow(
                WorkloadStatement.ADD_TO_BALANCE,
                -amountCents,
                Math.min(firstId, secondId),
                credit));
  }

  private void updateOneRow(WorkloadStatement statement, long first, long second, Runnable next) {
    Runnable onSuccess =
        () -> {
          String violation = checkCommandTag("UPDATE 1");
          if (violation == null) {
            next.run();
          } else {
            pendingWrite = null;
            completionHandler.accept(violation + " for arguments " + first + ", " + second);
          }
        };
    connection.execute(statement, onSuccess, Argument.ofLong(first), Argument.ofLong(second));
  }

  private @Nullable String checkCommandTag(String expected) {
    return connection.getCommandTag().equals(expected)
        ? null
        : "command tag " + connection.getCommandTag();
  }

  private void finishWrite(@Nullable String violation) {
    Objects.requireNonNull(pendingWrite).recordEffect(true);
    pendingWrite = null;
    completionHandler.accept(violation);
  }
}
