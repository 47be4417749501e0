package io.kiloshard.bench.run;

import io.kiloshard.bench.check.Audit;
import io.kiloshard.bench.check.Audit.Total;
import io.kiloshard.bench.check.IdLog;
import io.kiloshard.bench.check.Ledger;
import io.kiloshard.bench.check.OrderRow;
import io.kiloshard.bench.check.PageCheck;
import io.kiloshard.bench.check.PageIndex;
import io.kiloshard.bench.check.ReadCheck;
import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.KeyType;
import io.kiloshard.core.error.SqlException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs the operations of one client, one at a time, and checks their answers. */
final class Operations {
  private static final double BUYER_CONTINUATION_SHARE = 0.25;
  private static final double MERCHANT_CONTINUATION_SHARE = 0.5;
  private static final long FILTER_MIN_AMOUNT_CENTS = 900_100;

  /** The orders of all merchants in the time range of an aggregate. */
  private static final int AGGREGATE_ORDER_COUNT = 10_000;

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
  private final IdLog idLog;
  private final RandomGenerator random;
  private final Consumer<@Nullable String> completionHandler;
  private final Map<OperationClass, Cursor> cursors = new HashMap<>();
  private @Nullable PendingWrite pendingWrite;

  /** Creates operations whose {@code completionHandler} gets the violation, or null if none. */
  Operations(
      ClientConnection connection,
      Ledger ledger,
      Audit audit,
      IdLog idLog,
      RandomGenerator random,
      Consumer<@Nullable String> completionHandler) {
    this.connection = connection;
    this.ledger = ledger;
    this.audit = audit;
    this.idLog = idLog;
    this.random = random;
    this.completionHandler = completionHandler;
    dataset = ledger.getDataset();
  }

  void startOperation(OperationClass operation) {
    switch (operation) {
      case GET_ORDER -> getOrder(false, completionHandler);
      case GET_ORDER_BY_ID -> getOrder(true, completionHandler);
      case GET_ORDER_IN_TRANSACTION ->
          connection.execute(WorkloadStatement.BEGIN, () -> getOrder(false, this::commitRead));
      case BUYER_PAGE, MERCHANT_PAGE -> readPage(operation);
      case FILTERED_MERCHANT_PAGE -> readFilteredPage();
      case MERCHANT_TOTAL -> readMerchantTotal();
      case PLACE_ORDER -> placeOrder(dataset.drawBuyerId(random.nextLong()));
      case PLACE_HOT_ORDER -> placeOrder(1);
      case UPDATE_STATUS -> updateStatus();
      case TRANSFER -> transferMoney(() -> 1 + random.nextInt(dataset.getBuyerCount()));
      case HOT_TRANSFER -> transferMoney(() -> dataset.drawBuyerId(random.nextLong()));
      case NEXT_ID -> fetchIds(WorkloadStatement.NEXT_ID, 1);
      case NEXT_ID_BATCH ->
          fetchIds(WorkloadStatement.NEXT_ID_BATCH, WorkloadStatement.ID_BATCH_SIZE);
    }
  }

  /** Only class 08 allows that the failed write was applied. The audit holds servers to that. */
  void recordFailure(SqlException error) {
    if (pendingWrite != null && error.getSqlState().startsWith("08")) {
      pendingWrite.recordEffect(false);
    }
    pendingWrite = null;
  }

  private void commitRead(@Nullable String violation) {
    connection.execute(WorkloadStatement.COMMIT, () -> completionHandler.accept(violation));
  }

  private void getOrder(boolean byIdAlone, Consumer<@Nullable String> onChecked) {
    int orderIndex = random.nextInt(ledger.getOrderCount());
    long orderId = ledger.getOrderId(orderIndex);
    long buyerId = ledger.getBuyerId(orderIndex);
    ReadCheck check = ReadCheck.expectOrder(ledger, orderIndex, orderId, buyerId);
    Runnable onSuccess = () -> onChecked.accept(check.findViolation(connection.getRows()));
    if (byIdAlone) {
      connection.execute(WorkloadStatement.GET_ORDER_BY_ID, onSuccess, Argument.ofLong(orderId));
    } else {
      connection.execute(
          WorkloadStatement.GET_ORDER,
          onSuccess,
          Argument.ofKey(dataset.getKeyType(), buyerId),
          Argument.ofLong(orderId));
    }
  }

  private void readPage(OperationClass operation) {
    boolean byMerchant = operation == OperationClass.MERCHANT_PAGE;
    KeyType keyType = byMerchant ? KeyType.BIGINT : dataset.getKeyType();
    Cursor cursor = cursors.remove(operation);
    if (cursor != null
        && random.nextDouble()
            < (byMerchant ? MERCHANT_CONTINUATION_SHARE : BUYER_CONTINUATION_SHARE)) {
      connection.execute(
          byMerchant ? WorkloadStatement.NEXT_MERCHANT_PAGE : WorkloadStatement.NEXT_BUYER_PAGE,
          createPageHandler(operation, cursor),
          Argument.ofKey(keyType, cursor.key()),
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
          Argument.ofKey(keyType, key));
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

  private void readFilteredPage() {
    int merchantId = dataset.drawMerchantId(random.nextLong());
    var check = PageCheck.createFiltered(ledger, merchantId, FILTER_MIN_AMOUNT_CENTS);
    connection.execute(
        WorkloadStatement.FILTERED_MERCHANT_PAGE,
        () -> completionHandler.accept(check.findViolation(connection.getRows())),
        Argument.ofLong(merchantId),
        Argument.ofLong(FILTER_MIN_AMOUNT_CENTS));
  }

  private void readMerchantTotal() {
    int merchantId = dataset.drawMerchantId(random.nextLong());
    int from =
        random.nextInt(dataset.getOrderCount() / Dataset.ORDERS_PER_TIMESTAMP)
            * Dataset.ORDERS_PER_TIMESTAMP;
    int to = from + AGGREGATE_ORDER_COUNT;
    LongSummaryStatistics expected = ledger.summarizeAmounts(merchantId, from, to);
    Runnable onSuccess =
        () -> {
          long[] actual = connection.getNumbers();
          boolean correct =
              connection.getNumberCount() == 2
                  && actual[0] == expected.getCount()
                  && actual[1] == expected.getSum();
          completionHandler.accept(correct ? null : "wrong total of merchant " + merchantId);
        };
    connection.execute(
        WorkloadStatement.MERCHANT_TOTAL,
        onSuccess,
        Argument.ofLong(merchantId),
        Argument.ofTimestamp(Dataset.computeCreatedMicros(from)),
        Argument.ofTimestamp(Dataset.computeCreatedMicros(to)));
  }

  private void fetchIds(WorkloadStatement statement, int idCount) {
    connection.execute(
        statement,
        () ->
            completionHandler.accept(
                connection.getNumberCount() == idCount
                    ? idLog.recordIds(connection.getNumbers(), idCount)
                    : connection.getNumberCount() + " IDs instead of " + idCount));
  }

  private void placeOrder(int buyerId) {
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
          long orderId = connection.getNumberCount() == 1 ? connection.getNumbers()[0] : 0;
          ledger.recordOrder(orderId, buyerId, merchantId, createdMicros);
          finishWrite(
              orderId < Dataset.MIN_GENERATED_ID ? "invalid generated ID " + orderId : null);
        };
    connection.execute(
        WorkloadStatement.PLACE_ORDER,
        onSuccess,
        Argument.ofKey(dataset.getKeyType(), buyerId),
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
        Argument.ofKey(dataset.getKeyType(), ledger.getBuyerId(orderIndex)),
        ledger.getOrderId(orderIndex),
        () -> {
          ledger.recordUpdate(orderIndex);
          finishWrite(null);
        });
  }

  /** Updates the lower account ID first, as applications do to avoid deadlocks. */
  private void transferMoney(IntSupplier accountIds) {
    int firstId = accountIds.getAsInt();
    int drawnId = accountIds.getAsInt();
    int secondId = drawnId == firstId ? 1 + firstId % dataset.getBuyerCount() : drawnId;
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
                WorkloadStatement.ADD_TO_BALANCE,
                Argument.ofLong(amountCents),
                Math.max(firstId, secondId),
                commit);
    connection.execute(
        WorkloadStatement.BEGIN,
        () ->
            updateOneRow(
                WorkloadStatement.ADD_TO_BALANCE,
                Argument.ofLong(-amountCents),
                Math.min(firstId, secondId),
                credit));
  }

  private void updateOneRow(
      WorkloadStatement statement, Argument first, long second, Runnable next) {
    Runnable onSuccess =
        () -> {
          String violation = checkCommandTag("UPDATE 1");
          if (violation == null) {
            next.run();
          } else {
            pendingWrite = null;
            completionHandler.accept(violation + " for arguments " + first.text() + ", " + second);
          }
        };
    connection.execute(statement, onSuccess, first, Argument.ofLong(second));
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
