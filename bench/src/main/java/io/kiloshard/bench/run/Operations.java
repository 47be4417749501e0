package io.kiloshard.bench.run;

import io.kiloshard.bench.check.Audit;
import io.kiloshard.bench.check.IdLog;
import io.kiloshard.bench.check.Ledger;
import io.kiloshard.bench.check.MerchantRanking;
import io.kiloshard.bench.check.OrderRow;
import io.kiloshard.bench.check.PageCheck;
import io.kiloshard.bench.check.PageFilter;
import io.kiloshard.bench.check.PageIndex;
import io.kiloshard.bench.check.ReadCheck;
import io.kiloshard.bench.data.Dataset;
import io.kiloshard.bench.data.KeyType;
import io.kiloshard.core.error.SqlException;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs the operations of one client, one at a time, and checks their answers. */
final class Operations {
  private static final double BUYER_CONTINUATION_SHARE = 0.25;
  private static final double MERCHANT_CONTINUATION_SHARE = 0.5;
  // The shares of the long tail.
  private static final double BY_NUMBER_SHARE = 0.2;
  private static final double UNIFORM_MERCHANT_SHARE = 0.5;
  private static final double FILTERED_PAGE_SHARE = 1.0 / 3;

  private static final long FILTER_MIN_AMOUNT_CENTS = 900_100;

  /** The orders of all merchants in the time range of an aggregate. */
  private static final int AGGREGATE_ORDER_COUNT = 10_000;

  /** The position after a full page. */
  private record Cursor(int key, long createdMicros, long orderId) {}

  private final ClientConnection connection;
  private final Ledger ledger;
  private final Dataset dataset;
  private final OrderWrites writes;
  private final IdLog idLog;
  private final FaultScope faultScope;
  private final RandomGenerator random;
  private final Consumer<@Nullable String> completionHandler;
  private final Map<OperationClass, Cursor> cursors = new HashMap<>();

  /** Creates operations whose {@code completionHandler} gets the violation, or null if none. */
  Operations(
      ClientConnection connection,
      Ledger ledger,
      Audit audit,
      IdLog idLog,
      FaultScope faultScope,
      RandomGenerator random,
      Consumer<@Nullable String> completionHandler) {
    this.connection = connection;
    this.ledger = ledger;
    writes = new OrderWrites(connection, ledger, audit, faultScope, random, completionHandler);
    this.faultScope = faultScope;
    this.idLog = idLog;
    this.random = random;
    this.completionHandler = completionHandler;
    dataset = ledger.getDataset();
  }

  void startOperation(OperationClass operation) {
    switch (operation) {
      case MERCHANT_PAGE, FILTERED_MERCHANT_PAGE, MERCHANT_TOTAL, REPORT ->
          faultScope.recordAllBuckets();
      default -> {}
    }
    switch (operation) {
      case GET_ORDER -> getOrder(false, completionHandler);
      case GET_ORDER_BY_ID -> getOrder(true, completionHandler);
      case GET_ORDER_IN_TRANSACTION ->
          connection.execute(WorkloadStatement.BEGIN, () -> getOrder(false, this::commitRead));
      case BUYER_PAGE -> readPage(operation);
      case MERCHANT_PAGE -> readMerchantPage();
      case FILTERED_MERCHANT_PAGE ->
          readFirstPage(
              WorkloadStatement.FILTERED_MERCHANT_PAGE,
              new PageFilter(FILTER_MIN_AMOUNT_CENTS, 0, false),
              FILTER_MIN_AMOUNT_CENTS);
      case REPORT -> readReport();
      case MERCHANT_TOTAL -> readMerchantTotal();
      case PLACE_ORDER -> writes.placeOrder(dataset.drawBuyerId(random.nextLong()));
      case PLACE_HOT_ORDER -> writes.placeOrder(1);
      case UPDATE_STATUS -> writes.updateStatus(drawLongTailCase(BY_NUMBER_SHARE));
      case TRANSFER -> writes.transferMoney(() -> 1 + random.nextInt(dataset.getBuyerCount()));
      case HOT_TRANSFER -> writes.transferMoney(() -> dataset.drawBuyerId(random.nextLong()));
      case NEXT_ID -> fetchIds(WorkloadStatement.NEXT_ID, 1);
      case NEXT_ID_BATCH ->
          fetchIds(WorkloadStatement.NEXT_ID_BATCH, WorkloadStatement.ID_BATCH_SIZE);
    }
  }

  void recordFailure(SqlException error) {
    writes.recordFailure(error);
  }

  private boolean drawLongTailCase(double share) {
    return dataset.getVariant().hasLongTail() && random.nextDouble() < share;
  }

  private int drawPageMerchantId() {
    return drawLongTailCase(UNIFORM_MERCHANT_SHARE)
        ? 1 + random.nextInt(dataset.getMerchantCount())
        : dataset.drawMerchantId(random.nextLong());
  }

  private void commitRead(@Nullable String violation) {
    connection.execute(WorkloadStatement.COMMIT, () -> completionHandler.accept(violation));
  }

  private void getOrder(boolean byIdAlone, Consumer<@Nullable String> onChecked) {
    int orderIndex = random.nextInt(ledger.getOrderCount());
    long orderId = ledger.getOrderId(orderIndex);
    long buyerId = ledger.getBuyerId(orderIndex);
    faultScope.recordKey(dataset.getKeyType(), buyerId);
    ReadCheck check = ReadCheck.expectOrder(ledger, orderIndex, orderId, buyerId);
    Runnable onSuccess = () -> onChecked.accept(check.findViolation(connection.getRows()));
    if (byIdAlone) {
      connection.execute(WorkloadStatement.GET_ORDER_BY_ID, onSuccess, Argument.ofLong(orderId));
    } else if (drawLongTailCase(BY_NUMBER_SHARE)) {
      connection.execute(
          WorkloadStatement.GET_ORDER_BY_NUMBER,
          onSuccess,
          Argument.ofOrderNumber(ledger.getOrderNumber(orderIndex)));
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
      int key = byMerchant ? drawPageMerchantId() : dataset.drawBuyerId(random.nextLong());
      connection.execute(
          byMerchant ? WorkloadStatement.FIRST_MERCHANT_PAGE : WorkloadStatement.FIRST_BUYER_PAGE,
          createPageHandler(operation, new Cursor(key, Long.MAX_VALUE, Long.MAX_VALUE)),
          Argument.ofKey(keyType, key));
    }
  }

  private Runnable createPageHandler(OperationClass operation, Cursor start) {
    if (operation == OperationClass.BUYER_PAGE) {
      faultScope.recordKey(dataset.getKeyType(), start.key());
    }
    PageIndex index = ledger.getPageIndex(operation == OperationClass.MERCHANT_PAGE);
    var check =
        new PageCheck(
            ledger, index, start.key(), start.createdMicros(), start.orderId(), PageFilter.NONE);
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

  private void readMerchantPage() {
    if (!drawLongTailCase(FILTERED_PAGE_SHARE)) {
      readPage(OperationClass.MERCHANT_PAGE);
    } else if (random.nextBoolean()) {
      readFirstPage(
          WorkloadStatement.STATUS_PAGE, new PageFilter(0, 0, true), Dataset.CANCELLED_STATUS);
    } else {
      readDateRangePage();
    }
  }

  private void readFirstPage(WorkloadStatement statement, PageFilter filter, long filterValue) {
    int merchantId = drawPageMerchantId();
    connection.execute(
        statement,
        createFilterHandler(new Cursor(merchantId, Long.MAX_VALUE, Long.MAX_VALUE), filter),
        Argument.ofLong(merchantId),
        Argument.ofLong(filterValue));
  }

  /** The range holds a tenth of the loaded orders. */
  private void readDateRangePage() {
    int merchantId = drawPageMerchantId();
    int length = dataset.getOrderCount() / 10;
    int start = random.nextInt(dataset.getOrderCount() - length);
    int end = Dataset.alignToTimestamp(start + length);
    long startMicros = Dataset.computeCreatedMicros(start);
    long endMicros = Dataset.computeCreatedMicros(end);
    connection.execute(
        WorkloadStatement.DATE_RANGE_PAGE,
        createFilterHandler(
            new Cursor(merchantId, endMicros, Dataset.computeMinOrderId(end)),
            new PageFilter(0, startMicros, false)),
        Argument.ofLong(merchantId),
        Argument.ofTimestamp(startMicros),
        Argument.ofTimestamp(endMicros));
  }

  private Runnable createFilterHandler(Cursor bound, PageFilter filter) {
    var check =
        new PageCheck(
            ledger,
            ledger.getPageIndex(true),
            bound.key(),
            bound.createdMicros(),
            bound.orderId(),
            filter);
    return () -> completionHandler.accept(check.findViolation(connection.getRows()));
  }

  private void readReport() {
    MerchantRanking ranking = ledger.getRanking();
    connection.execute(
        WorkloadStatement.REPORT,
        () ->
            completionHandler.accept(
                ranking.findViolation(connection.getNumbers(), connection.getNumberCount())),
        Argument.ofTimestamp(ranking.getStartMicros()),
        Argument.ofTimestamp(ranking.getEndMicros()));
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
}
