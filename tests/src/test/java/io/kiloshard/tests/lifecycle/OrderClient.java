package io.kiloshard.tests.lifecycle;

import static io.kiloshard.tests.harness.Sql.executeUpdate;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;

/** One merchant's traffic. It is the only writer of its orders, and so can check every answer. */
final class OrderClient {
  static final int BUYER_COUNT = 40;

  static final String SCHEMA =
      """
      CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
      CREATE TABLE orders (
        id bigserial PRIMARY KEY, number text NOT NULL UNIQUE, buyer_id int NOT NULL REFERENCES accounts,
        merchant_id int NOT NULL, position int NOT NULL, status int NOT NULL DEFAULT 0);
      CREATE INDEX ON orders (merchant_id, position);
      INSERT INTO accounts SELECT n, 0 FROM generate_series(0, %d) n
      """
          .formatted(BUYER_COUNT - 1);

  private static final String SELECT_ORDERS = "SELECT id, buyer_id, status FROM orders WHERE ";
  private static final int PAGE_SIZE = 20;

  private record Order(long id, int buyerId, int status) {
    List<String> toRow() {
      return List.of(Long.toString(id), Integer.toString(buyerId), Integer.toString(status));
    }
  }

  private final int merchantId;
  private final List<Order> orders = new ArrayList<>();
  private int stepCount;

  OrderClient(int merchantId) {
    this.merchantId = merchantId;
  }

  /** After an exception, the next call repeats the same writes, which are idempotent. */
  void runStep(Connection connection) throws SQLException {
    var random = new Random(merchantId * 1_000_000L + stepCount);
    int buyerId = random.nextInt(BUYER_COUNT);
    if (orders.size() == stepCount) {
      placeOrder(connection, buyerId);
    }
    int position = random.nextInt(orders.size());
    Order order = orders.get(position);
    assertThat(
            executeUpdate(
                connection, "UPDATE orders SET status = ? WHERE id = ?", stepCount, order.id()))
        .isOne();
    orders.set(position, new Order(order.id(), order.buyerId(), stepCount));
    transferAmount(connection, random);

    Order other = orders.get(random.nextInt(orders.size()));
    assertThat(queryRows(connection, SELECT_ORDERS + "id = ?", other.id()))
        .containsExactly(other.toRow());
    assertPage(connection, "true", _ -> true, PAGE_SIZE);
    assertPage(
        connection, "buyer_id = " + other.buyerId(), row -> row.buyerId() == other.buyerId(), 5);
    assertThat(queryLong(connection, "SELECT sum(balance) FROM accounts")).isZero();
    stepCount++;
  }

  void assertAllOrders(Connection connection) throws SQLException {
    assertPage(connection, "true", _ -> true, orders.size() + 1);
  }

  private void placeOrder(Connection connection, int buyerId) throws SQLException {
    String number = merchantId + "-" + stepCount;
    List<List<String>> inserted =
        queryRows(
            connection,
            "INSERT INTO orders (number, buyer_id, merchant_id, position) VALUES (?, ?, ?, ?)"
                + " ON CONFLICT (number) DO NOTHING RETURNING id",
            number,
            buyerId,
            merchantId,
            stepCount);
    long id =
        inserted.isEmpty()
            ? queryLong(connection, "SELECT id FROM orders WHERE number = ?", number)
            : Long.parseLong(inserted.getFirst().getFirst());
    orders.add(new Order(id, buyerId, 0));
  }

  private static void transferAmount(Connection connection, Random random) throws SQLException {
    // Accounts are locked in ascending order, so that there is no deadlock.
    int sourceId = random.nextInt(BUYER_COUNT - 1);
    String sql = "UPDATE accounts SET balance = balance + ? WHERE id = ?";
    connection.setAutoCommit(false);
    executeUpdate(connection, sql, -7, sourceId);
    executeUpdate(connection, sql, 7, random.nextInt(sourceId + 1, BUYER_COUNT));
    connection.setAutoCommit(true);
  }

  private void assertPage(
      Connection connection, String condition, Predicate<Order> filter, int limit)
      throws SQLException {
    String sql = SELECT_ORDERS + "merchant_id = ? AND %s ORDER BY position DESC LIMIT %d";
    assertThat(queryRows(connection, sql.formatted(condition, limit), merchantId))
        .isEqualTo(
            orders.reversed().stream().filter(filter).limit(limit).map(Order::toRow).toList());
  }
}
