package io.kiloshard.tests.lifecycle;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Opens the data that commit 32eb72d9 wrote. The fixture's README describes its state. */
class ThirdReleaseDataTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = ReleasedClusters.startCluster("32eb72d9");
    ReleasedClusters.waitForPreparedTransactions(cluster);
    ReleasedClusters.waitForMove(cluster);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void resolvesPreparedTransactionsOfBothProtocols() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      assertThat(
              queryString(
                  connection,
                  "SELECT string_agg(account_id || '=' || balance, ' ' ORDER BY account_id) FROM accounts WHERE balance <> 100"))
          .isEqualTo("1=90 3=110 4=120 6=60 10=140");
      assertThat(
              queryRows(
                  connection,
                  "SELECT product_id, quantity FROM stock WHERE product_id IN (2, 7) ORDER BY 1"))
          .containsExactly(List.of("2", "48"), List.of("7", "50"));
    }
  }

  @Test
  void keepsKeysIndexesEscrowAndTriggersWorking() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      long highestId = queryLong(connection, "SELECT max(order_id) FROM orders");
      String insert =
          "INSERT INTO orders (buyer_id, merchant_id, amount, currency) VALUES (200, 1, 35, '%s') RETURNING order_id";
      assertThat(queryLong(connection, insert.formatted("USD"))).isGreaterThan(highestId);
      assertSqlState("23503", connection, insert.formatted("JPY"));
      assertThat(
              queryRows(
                  connection,
                  "SELECT amount FROM orders WHERE merchant_id = 1 ORDER BY amount DESC LIMIT 3"))
          .containsExactly(List.of("37"), List.of("35"), List.of("33"));
      waitUntil(
          "the index has every order",
          () -> cluster.tryCommand("index", "verify", "orders_by_merchant").exitCode() == 0);
      for (int id = 11; id <= 14; id++) {
        assertSqlState(
            "23505", connection, "INSERT INTO members VALUES (" + id + ", 'member3@example.com')");
      }
      assertSqlState(
          "23514", connection, "UPDATE stock SET quantity = quantity - 51 WHERE product_id = 1");
      assertThat(queryRows(connection, "INSERT INTO notes (body) VALUES ('C') RETURNING *"))
          .containsExactly(List.of("3", "c"));
    }
  }

  @Test
  void newShardGetsItsRowsAndHasTheMigratedSchema() throws SQLException {
    cluster.runCommand("shard", "add");
    try (Connection connection = cluster.openConnection()) {
      assertThat(
              queryRows(
                  connection, "SELECT count(*), sum(amount) FROM orders WHERE buyer_id < 200"))
          .containsExactly(List.of("40", "820"));
    }
    ReleasedClusters.assertMigratedSchema(cluster);
  }
}
