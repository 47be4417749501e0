package io.kiloshard.bench.verify;

import io.kiloshard.bench.verify.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * P3, P5 and P7 for an escrow column: each transaction changes the stock of some products and
 * records that as sales, so stock and sales always have the same sum. Only guards keep the stock
 * from becoming negative.
 *
 * <p>SELL[token] returns (product, amount, row count) for each UPDATE that it kept. READ_STOCK
 * returns (stock plus sales, lowest stock). READ_FINAL_STOCK returns (token, product, amount) for
 * each sale, and (0, product, stock) for each product.
 */
final class EscrowWorkload implements Workload {
  private static final int PRODUCT_COUNT = 6;

  /** Product 0 never sells out, and the others often do. */
  private static final long AMPLE_STOCK = 1_000_000_000;

  private static final long SCARCE_STOCK = 10;
  private static final long TOTAL_STOCK = AMPLE_STOCK + (PRODUCT_COUNT - 1) * SCARCE_STOCK;

  private static final String TAKE_STOCK =
      "UPDATE verify_stock SET quantity = quantity - ? WHERE product_key = ? AND quantity >= ?";

  private final AtomicLong lastToken = new AtomicLong();

  @Override
  public List<String> listSetupStatements() {
    return List.of(
        "DROP TABLE IF EXISTS verify_stock, verify_sales",
        "CREATE TABLE verify_stock (product_key bigint PRIMARY KEY, quantity bigint NOT NULL) WITH (shard_key = 'product_key')",
        "ALTER TABLE verify_stock ALTER COLUMN quantity SET (escrow = true)",
        "CREATE TABLE verify_sales (token bigint, product_key bigint, amount bigint) WITH (shard_key = 'token')",
        "INSERT INTO verify_stock SELECT k, CASE k WHEN 0 THEN %d ELSE %d END FROM generate_series(0, %d) k"
            .formatted(AMPLE_STOCK, SCARCE_STOCK, PRODUCT_COUNT - 1));
  }

  @Override
  public void runOperation(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    if (random.nextInt(8) == 0) {
      client.recordOperation(
          OperationType.READ_STOCK,
          new long[0],
          () ->
              client.executeStatement(
                  "SELECT (sum(quantity) + (SELECT coalesce(sum(amount), 0) FROM verify_sales))::bigint, min(quantity) FROM verify_stock"));
      return;
    }
    long token = lastToken.incrementAndGet();
    client.recordOperation(
        OperationType.SELL,
        new long[] {token},
        () -> client.runTransaction(() -> sellProducts(client, random, token)));
  }

  @Override
  public boolean readFinalState(RecordingClient client) throws InterruptedException {
    // The update shows that no reservation remains.
    return client
        .recordOperation(
            OperationType.READ_FINAL_STOCK,
            new long[0],
            () -> {
              client.executeCommand("UPDATE verify_stock SET quantity = quantity");
              return client.executeStatement(
                  "SELECT token, product_key, amount FROM verify_sales UNION ALL SELECT 0, product_key, quantity FROM verify_stock");
            })
        .isAcknowledged();
  }

  @Override
  public void checkHistory(History history, Consumer<Violation> violations) {
    for (Operation read : history.listAcknowledged(OperationType.READ_STOCK)) {
      long[] row = read.rows().getFirst();
      if (row[0] != TOTAL_STOCK) {
        violations.accept(
            new Violation(Promise.P7_ISOLATION, "partial sale: sum " + row[0] + " from " + read));
      }
      if (row[1] < 0) {
        violations.accept(
            new Violation(Promise.P5_ANSWERS, "oversold: stock " + row[1] + " from " + read));
      }
    }
    for (Operation sale : history.listAcknowledged(OperationType.SELL)) {
      if (sale.rows().stream().anyMatch(row -> row[2] != 1 && (row[0] == 0 || row[1] < 0))) {
        violations.accept(new Violation(Promise.P5_ANSWERS, "wrong row count: " + sale));
      }
    }
    history
        .listAcknowledged(OperationType.READ_FINAL_STOCK)
        .forEach(read -> checkFinalState(history, read, violations));
  }

  private static void checkFinalState(
      History history, Operation read, Consumer<Violation> violations) {
    Map<Long, Long> sumsByProduct = new HashMap<>();
    Map<Long, Long> saleCountsByToken = new HashMap<>();
    for (long[] row : read.rows()) {
      sumsByProduct.merge(row[1], row[2], Long::sum);
      saleCountsByToken.merge(row[0], 1L, Long::sum);
      if (row[0] == 0 && row[2] < 0) {
        violations.accept(new Violation(Promise.P5_ANSWERS, "oversold: product " + row[1]));
      }
    }
    for (long product = 0; product < PRODUCT_COUNT; product++) {
      long sum = sumsByProduct.getOrDefault(product, 0L);
      if (sum != (product == 0 ? AMPLE_STOCK : SCARCE_STOCK)) {
        violations.accept(
            new Violation(
                Promise.P3_TRANSACTIONS,
                "stock is not conserved: product %d has the sum %d".formatted(product, sum)));
      }
    }
    for (Operation sale : history.listOperations(OperationType.SELL)) {
      long saleCount = saleCountsByToken.getOrDefault(sale.arguments()[0], 0L);
      if (sale.outcome() != Operation.Outcome.UNKNOWN
          && saleCount != sale.rows().stream().filter(row -> row[2] == 1).count()) {
        violations.accept(
            new Violation(Promise.P2_WRITES, "wrong sales: " + saleCount + " rows of " + sale));
      }
    }
  }

  /** Takes the products in ascending order, as applications do to avoid deadlocks. */
  private static List<long[]> sellProducts(
      RecordingClient client, RandomGenerator random, long token) throws SQLException {
    var updates = new ArrayList<long[]>();
    for (int product = random.nextInt(PRODUCT_COUNT);
        product < PRODUCT_COUNT;
        product += 1 + random.nextInt(2 * PRODUCT_COUNT)) {
      long amount = random.nextInt(5) == 0 ? -random.nextInt(1, 12) : random.nextInt(1, 4);
      boolean isUndone = random.nextInt(10) == 0;
      if (isUndone) {
        client.executeCommand("SAVEPOINT sale");
      }
      // The additional condition makes it an ordinary write.
      String sql = TAKE_STOCK + (random.nextInt(20) == 0 ? " AND quantity IS NOT NULL" : "");
      int rowCount = client.executeUpdate(sql, amount, product, amount);
      if (random.nextInt(10) == 0) {
        client.executeStatement("SELECT quantity FROM verify_stock WHERE product_key = ?", product);
      }
      if (isUndone) {
        client.executeCommand("ROLLBACK TO sale");
      } else {
        updates.add(new long[] {product, amount, rowCount});
      }
    }
    for (long[] update : updates) {
      if (update[2] == 1) {
        client.executeStatement(
            "INSERT INTO verify_sales VALUES (?, ?, ?)", token, update[0], update[1]);
      }
    }
    return updates;
  }
}
