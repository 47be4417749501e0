package io.kiloshard.tests.placement;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Clients that change disjoint rows of the table {@code orders}, and know what each must contain.
 * They move rows between all candidate shard keys, and exchange unique codes between rows.
 */
final class OrderWriters implements AutoCloseable {
  static final int ROW_COUNT = 6000;

  private static final int CLIENT_COUNT = 3;
  private static final String SELECT_SQL = "SELECT id, buyer, seller, code, amount FROM orders";

  private record Order(long id, int buyer, int seller, String code, int amount) {
    List<String> formatValues() {
      return List.of("" + id, "" + buyer, "" + seller, code, "" + amount);
    }
  }

  private final TestCluster cluster;
  private final Map<Long, Order> ordersById = new ConcurrentHashMap<>();
  private final Queue<SQLException> errors = new ConcurrentLinkedQueue<>();
  private final Queue<Throwable> wrongAnswers = new ConcurrentLinkedQueue<>();
  private final AtomicLong writeCount = new AtomicLong();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isClosed;

  OrderWriters(TestCluster cluster, String options) throws SQLException {
    this.cluster = cluster;
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE orders (id bigint PRIMARY KEY, buyer int, seller int, code text UNIQUE, amount int) "
              + options,
          "INSERT INTO orders SELECT n, n %% 97, n %% 31, 'c' || n, 0 FROM generate_series(0, %d) n"
              .formatted(ROW_COUNT - 1));
    }
    for (int id = 0; id < ROW_COUNT; id++) {
      ordersById.put((long) id, new Order(id, id % 97, id % 31, "c" + id, 0));
    }
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int client = index;
      threads.add(Thread.ofVirtual().start(() -> runClient(client)));
    }
  }

  void waitForWrites() {
    long expectedCount = writeCount.get() + 60;
    waitUntil("the clients write", () -> writeCount.get() >= expectedCount);
  }

  List<SQLException> getErrors() {
    return List.copyOf(errors);
  }

  /** Each write can be repeated with the same result, so a client retries it after any error. */
  private void runClient(int client) {
    var random = new Random(client);
    Connection connection = null;
    while (!isClosed && wrongAnswers.isEmpty()) {
      Order first = pickOrder(random, client);
      Order second = pickOrder(random, client);
      int operation = first.equals(second) ? 0 : random.nextInt(3);
      int newKey = random.nextInt(1000);
      for (boolean isRetry = false; ; isRetry = true) {
        try {
          connection = connection == null ? cluster.openConnection() : connection;
          if (!isRetry) {
            assertThat(queryRows(connection, SELECT_SQL + " WHERE code = ?", first.code))
                .containsExactly(first.formatValues());
          }
          writeOrders(connection, operation, first, second, newKey);
          writeCount.incrementAndGet();
          break;
        } catch (SQLException e) {
          errors.add(e);
          closeConnection(connection);
          connection = null;
        } catch (AssertionError e) {
          wrongAnswers.add(e);
          break;
        }
      }
    }
    closeConnection(connection);
  }

  private Order pickOrder(Random random, int client) {
    return ordersById.get((long) random.nextInt(ROW_COUNT / CLIENT_COUNT) * CLIENT_COUNT + client);
  }

  private void writeOrders(
      Connection connection, int operation, Order first, Order second, int newKey)
      throws SQLException {
    if (operation == 0) {
      assertThat(
              executeUpdate(
                  connection,
                  "UPDATE orders SET amount = ? WHERE id = ?",
                  first.amount + 1,
                  first.id))
          .isEqualTo(1);
      ordersById.put(
          first.id, new Order(first.id, first.buyer, first.seller, first.code, first.amount + 1));
      return;
    }
    List<Order> replacements =
        operation == 1
            ? List.of(new Order(first.id, newKey, newKey + 1, first.code, first.amount))
            : List.of(
                new Order(first.id, first.buyer, first.seller, second.code, first.amount),
                new Order(second.id, second.buyer, second.seller, first.code, second.amount));
    connection.setAutoCommit(false);
    for (Order order : replacements) {
      assertThat(executeUpdate(connection, "DELETE FROM orders WHERE id = ?", order.id))
          .isEqualTo(1);
    }
    for (Order order : replacements) {
      executeUpdate(
          connection,
          "INSERT INTO orders VALUES (?, ?, ?, ?, ?)",
          order.id,
          order.buyer,
          order.seller,
          order.code,
          order.amount);
    }
    connection.setAutoCommit(true);
    replacements.forEach(order -> ordersById.put(order.id, order));
  }

  private void closeConnection(@Nullable Connection connection) {
    try (var _ = connection) {
      Thread.sleep(20);
    } catch (SQLException | InterruptedException e) {
      wrongAnswers.add(e);
    }
  }

  /** Stops the clients, and checks every row, and each claim of a global unique key. */
  void checkRows() throws SQLException, InterruptedException {
    close();
    assertThat(wrongAnswers).isEmpty();
    try (Connection connection = cluster.openConnection()) {
      assertThat(queryRows(connection, SELECT_SQL + " ORDER BY id"))
          .isEqualTo(
              ordersById.keySet().stream()
                  .sorted()
                  .map(id -> ordersById.get(id).formatValues())
                  .toList());
      for (String values : List.of("id, 5000, 5000, NULL", "id + 100000, 5000, 5000, code")) {
        assertThat(
                executeUpdate(
                    connection,
                    "INSERT INTO orders SELECT %s FROM orders ON CONFLICT DO NOTHING"
                        .formatted(values)))
            .isZero();
      }
      assertSqlState("23505", connection, "INSERT INTO orders VALUES (-1, 5000, 5000, 'c7')");
    }
  }

  @Override
  public void close() throws InterruptedException {
    isClosed = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
