package io.kiloshard.tests.lifecycle;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Opens the data that commit 635fd07 wrote. The fixture's README describes its state. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReleasedDataTest {
  private static final int MOVING_BUCKET = 469;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = ReleasedClusters.startCluster("635fd07");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void resolvesPreparedTransactionsByTheirDecisions() throws SQLException {
    ReleasedClusters.waitForPreparedTransactions(cluster);
    try (Connection connection = cluster.openConnection()) {
      assertThat(
              queryRows(
                  connection,
                  "SELECT balance FROM accounts WHERE account_id < 5 ORDER BY account_id"))
          .containsExactly(List.of("90"), List.of("100"), List.of("110"), List.of("100"));
    }
  }

  @Test
  void finishesTheMove() throws SQLException {
    ReleasedClusters.waitForMove(cluster);
    try (Connection connection = cluster.openConnection()) {
      assertThat(queryLong(connection, "SELECT kiloshard.get_bucket(100)"))
          .isEqualTo(MOVING_BUCKET);
      assertThat(queryLong(connection, "SELECT sum(amount) FROM orders WHERE buyer_id = 100"))
          .isEqualTo(8 + 16 + 24 + 32 + 40);
      assertThat(queryLong(connection, "SELECT sum(amount) FROM orders WHERE buyer_id < 200"))
          .isEqualTo(820);
    }
  }

  @Test
  void keepsTablesIdsAndTheGlobalIndexWorking() throws SQLException {
    String page =
        "SELECT amount FROM orders WHERE merchant_id = 1 ORDER BY created_at DESC LIMIT 2";
    try (Connection connection = cluster.openConnection()) {
      assertThat(queryRows(connection, page)).containsExactly(List.of("37"), List.of("33"));
      long highestId = queryLong(connection, "SELECT max(order_id) FROM orders");
      // The fixture's clock may be ahead of this host's.
      String insert =
          """
          INSERT INTO orders (buyer_id, merchant_id, amount, currency, created_at)
          VALUES (200, 1, 5, '%s', '2200-01-01') RETURNING order_id
          """;
      assertThat(queryLong(connection, insert.formatted("USD"))).isGreaterThan(highestId);
      assertSqlState("23503", connection, insert.formatted("JPY"));
      assertThat(queryRows(connection, page)).containsExactly(List.of("5"), List.of("37"));
      String indexName =
          queryString(
              connection, "SELECT indexname FROM pg_indexes WHERE indexdef ~ 'merchant_id'");
      waitUntil(
          "the index is rebuilt",
          () -> cluster.tryCommand("index", "verify", indexName).exitCode() == 0);
      assertThat(queryRows(connection, "EXPLAIN " + page).toString())
          .contains("using global index");
      assertThat(queryRows(connection, page)).containsExactly(List.of("5"), List.of("37"));
      assertThat(queryLong(connection, "SELECT count(*) FROM large_orders")).isEqualTo(10);
      assertThat(queryString(connection, "INSERT INTO notes (body) VALUES ('x') RETURNING note_id"))
          .isEqualTo("3");
    }
  }

  @Test
  void newShardReplaysTheOldLogAndHasTheMigratedSchema() throws SQLException {
    ReleasedClusters.waitForMove(cluster);
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, "ALTER TABLE orders ADD COLUMN note text");
      cluster.runCommand("shard", "add");
      assertThat(queryLong(connection, "SELECT sum(amount) FROM orders WHERE buyer_id < 200"))
          .isEqualTo(820);
    }
    ReleasedClusters.assertMigratedSchema(cluster);
  }

  /** Runs before the tests whose schema changes store a new catalog. */
  @Test
  @Order(1)
  void addsTheForeignKeysToTheCatalog() throws SQLException {
    try (Connection shard = cluster.openShardConnection("shard-0")) {
      assertThat(ShardSchema.readCatalog(shard).tables())
          .flatMap(Table::foreignKeys)
          .extracting(ForeignKey::columns)
          .contains(List.of("currency"));
    }
  }

  /** A function that is replaced on the shards stands for one that another release has analyzed. */
  @Test
  void startingProxyRepeatsTheAnalysisOfFunctions() throws SQLException, IOException {
    ReleasedClusters.waitForMove(cluster);
    String definition =
        """
        CREATE OR REPLACE FUNCTION public.get_credit(OUT total bigint, bigint, bigint) LANGUAGE plpgsql
          AS $$ BEGIN SELECT amount INTO total FROM public.credits WHERE buyer_id = $%d; END $$""";
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE credits (buyer_id bigint, amount bigint) WITH (shard_key = 'buyer_id')",
          "INSERT INTO credits SELECT n, 10 * n FROM generate_series(1, 20) n",
          definition.formatted(3));
    }

    for (NodeConfig shard : cluster.getConfig().getNodes(Role.SHARD)) {
      try (Connection connection = cluster.openShardConnection(shard.name())) {
        executeSql(connection, definition.formatted(2));
      }
    }
    String proxyName = cluster.getConfig().getNodes(Role.PROXY).getFirst().name();
    cluster.stopNode(proxyName);
    cluster.startNode(proxyName);
    cluster.waitUntilReady();
    try (Connection connection = cluster.openConnection()) {
      for (long buyerId = 1; buyerId <= 20; buyerId++) {
        assertThat(queryLong(connection, "SELECT get_credit(?, 500)", buyerId))
            .isEqualTo(10 * buyerId);
      }
    }
  }
}
