package io.kiloshard.tests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataLossRepairTest {
  private static final int MERCHANT_COUNT = 10;

  /** The first coupon no longer satisfies its constraint when the repair copies it. */
  private static final String[] SEQUENCE_SCHEMA = {
    "CREATE TABLE coupons (id serial PRIMARY KEY, rank int GENERATED ALWAYS AS IDENTITY (INCREMENT -10), expires timestamptz CHECK (expires > now())) WITH (reference = true)",
    "INSERT INTO coupons (expires) VALUES ('infinity'), ('infinity')",
    "BEGIN",
    "LOCK coupons",
    "UPDATE coupons SET expires = clock_timestamp() WHERE id = 1",
    "COMMIT",
    "CREATE TABLE redemptions (id int, coupon_id int REFERENCES coupons) WITH (shard_key = 'id')",
    "INSERT INTO redemptions SELECT generate_series(1, 20), unnest(ARRAY[1, 2, 2, 2, 2, 2, 2, 2])",
    "CREATE TABLE invoices (id int, number bigint) WITH (shard_key = 'id')",
    "CREATE SEQUENCE invoice_numbers OWNED BY invoices.number",
    "CREATE SEQUENCE tickets",
    "CREATE SEQUENCE vouchers",
    "CREATE TABLE gift_cards (id int DEFAULT nextval('vouchers'), code text DEFAULT nextval('vouchers'))"
  };

  @Test
  void repeatedCommandRepairsReferenceTablesSequencesAndGlobalIndexes() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start()) {
      try (Connection connection = cluster.openConnection()) {
        Sql.executeSql(
            connection,
            "CREATE TABLE rates (id int PRIMARY KEY, rate int) WITH (reference = true)",
            "INSERT INTO rates VALUES (1, 10), (2, 20)",
            "CREATE TABLE orders (id bigint PRIMARY KEY, merchant bigint NOT NULL, rate_id int REFERENCES rates ON DELETE CASCADE) WITH (shard_key = 'id')",
            "CREATE INDEX by_merchant ON orders (merchant, id) WITH (global = true)",
            formatInsert(1, 20));
        Sql.executeSql(connection, SEQUENCE_SCHEMA);
        OldDisks.restoreDiskAfter(
            cluster,
            "shard-0",
            () ->
                Sql.executeSql(
                    connection,
                    "UPDATE rates SET rate = 11 WHERE id = 1",
                    "DELETE FROM rates WHERE id = 2",
                    "INSERT INTO rates VALUES (3, 30)",
                    "DELETE FROM redemptions",
                    "DELETE FROM coupons WHERE id = 2",
                    "INSERT INTO coupons (expires) SELECT 'infinity' FROM generate_series(3, 100)",
                    "INSERT INTO invoices SELECT n, nextval('invoice_numbers') FROM generate_series(1, 20) n",
                    formatInsert(21, 100)));
      }

      cluster.stopNode("proxy-0");
      assertCommandFails(cluster, "shard-0", "the repair is incomplete");
      cluster.startNode("proxy-0");
      cluster.waitUntilReady();

      try (Connection connection = cluster.openConnection()) {
        Sql.assertSqlState(SqlState.UNAVAILABLE, connection, "SELECT count(*) FROM orders");

        assertWarningsMatchOrphans(cluster, connection);
        assertSequencesAreAdvanced(connection);

        assertThat(Sql.queryLong(connection, "SELECT count(*) FROM orders WHERE id <= 20"))
            .isEqualTo(20);
        assertIndexIsComplete(connection);
        assertThat(Sql.executeUpdate(connection, "UPDATE rates SET rate = 31 WHERE id = 3"))
            .isOne();
      }
      for (String nodeName : List.of("shard-0", "shard-1")) {
        try (Connection shard = cluster.openShardConnection(nodeName)) {
          assertThat(Sql.queryRows(shard, "SELECT * FROM rates ORDER BY id"))
              .containsExactly(List.of("1", "11"), List.of("3", "31"));
        }
      }
    }
  }

  @Test
  void replaysLostSchemaChangesAndRefusesOneThatOldRowsViolate() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE items (id bigint PRIMARY KEY, stock int) WITH (shard_key = 'id')",
          "INSERT INTO items SELECT generate_series(1, 10), -1");
      Path oldDisk = OldDisks.copyDisk(cluster, "shard-1", ".old");
      Sql.executeSql(connection, "UPDATE items SET stock = 1");
      Path newerDisk = OldDisks.copyDisk(cluster, "shard-1", ".newer");
      Sql.executeSql(
          connection,
          "ALTER TABLE items ADD CHECK (stock > 0)",
          "ALTER TABLE items ADD price int NOT NULL DEFAULT 7",
          "ALTER TABLE items ALTER stock TYPE text USING 'x' || stock, DROP CONSTRAINT items_stock_check",
          "CREATE INDEX by_price ON items (price, id) WITH (global = true)",
          "CREATE TABLE units (name text PRIMARY KEY) WITH (reference = true)",
          "INSERT INTO units VALUES ('kg')");
      OldDisks.restoreDisk(cluster, "shard-1", oldDisk);
      OldDisks.waitUntilStale(cluster, "shard-1");

      assertCommandFails(
          cluster,
          "shard-1",
          "the disk of shard-1 lacks a schema change that fails on its rows: ALTER TABLE items ADD CHECK");

      // A successful schema change would store the current catalog over the outdated schema.
      Sql.assertSqlState(SqlState.UNAVAILABLE, connection, "CREATE TABLE notes (id int)");
      Sql.assertSqlState(SqlState.UNAVAILABLE, connection, "SELECT count(*) FROM items");

      OldDisks.restoreDisk(cluster, "shard-1", newerDisk);
      Polling.waitUntil("the newer disk is marked as stale", () -> isStale(cluster, "shard-1"));
      cluster.runCommand("node", "accept-data-loss", "shard-1");
      assertThat(
              Sql.queryLong(connection, "SELECT sum(price) FROM items, units WHERE stock = 'x1'"))
          .isEqualTo(70);
      assertThat(
              Sql.queryRows(
                  connection, "SELECT id FROM items WHERE price = 7 ORDER BY id LIMIT 20"))
          .hasSize(10);
      Sql.executeSql(connection, "CREATE TABLE notes (id int)");

      assertReusedKeyStaysWithItsCurrentRow(cluster, connection);
    }
  }

  private static void assertReusedKeyStaysWithItsCurrentRow(
      TestCluster cluster, Connection connection) throws Exception {
    List<List<String>> ids = cluster.queryShards("SELECT min(id) FROM items");
    String oldId = ids.getFirst().getFirst();
    String newId = ids.getLast().getFirst();
    Sql.executeSql(
        connection,
        "CREATE TABLE users (id bigint PRIMARY KEY, email text UNIQUE) WITH (shard_key = 'id')",
        "INSERT INTO users VALUES (" + oldId + ", 'a')");
    OldDisks.restoreDiskAfter(
        cluster,
        "shard-0",
        () ->
            Sql.executeSql(
                connection, "DELETE FROM users", "INSERT INTO users VALUES (" + newId + ", 'a')"));

    CommandResult result = cluster.tryCommand("node", "accept-data-loss", "shard-0");

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(result.errorOutput())
        .contains(
            "Key (email)=(a) is duplicated. Update or delete the row with shard key " + oldId);
    Sql.executeSql(connection, "DELETE FROM users WHERE id = " + oldId);
    assertThat(Sql.queryString(connection, "SELECT id FROM users WHERE email = 'a'"))
        .isEqualTo(newId);
    Sql.assertSqlState(
        SqlState.UNIQUE_VIOLATION, connection, "INSERT INTO users VALUES (" + oldId + ", 'a')");
  }

  @Test
  void overlappingCommandsAllComplete() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(2).start();
        Connection connection = cluster.openConnection();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE orders (id bigint PRIMARY KEY, merchant bigint NOT NULL, rate_id int) WITH (shard_key = 'id')",
          "CREATE INDEX by_merchant ON orders (merchant, id) WITH (global = true)",
          formatInsert(1, 20));
      OldDisks.restoreDiskAfter(
          cluster,
          "shard-1",
          () -> {
            for (int index = 0; index < 30; index++) {
              Sql.executeSql(
                  connection, "ALTER TABLE orders ADD extra_" + index + " int DEFAULT 7");
            }
          });

      Callable<CommandResult> command =
          () -> cluster.tryCommand("node", "accept-data-loss", "shard-1");
      for (Future<CommandResult> result : executor.invokeAll(Collections.nCopies(4, command))) {
        assertThat(result.get().exitCode()).as("%s", result.get()).isZero();
      }

      assertThat(Sql.queryLong(connection, "SELECT sum(extra_29) FROM orders")).isEqualTo(140);
      assertIndexIsComplete(connection);
    }
  }

  @Test
  void onlyShardRevertsToTheSchemaOfItsDisk() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(1).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE rates (id int PRIMARY KEY) WITH (reference = true)",
          "INSERT INTO rates VALUES (1)");
      OldDisks.restoreDiskAfter(
          cluster, "shard-0", () -> Sql.executeSql(connection, "ALTER TABLE rates ADD rate int"));

      cluster.runCommand("node", "accept-data-loss", "shard-0");

      Sql.executeSql(connection, "INSERT INTO rates VALUES (2)");
      assertThat(Sql.queryRows(connection, "SELECT * FROM rates ORDER BY id"))
          .containsExactly(List.of("1"), List.of("2"));
    }
  }

  @Test
  void onlyRemainingShardRevertsToTheSchemaOfItsDisk() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(1).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE rates (id int PRIMARY KEY) WITH (reference = true)",
          "INSERT INTO rates VALUES (1)");
      cluster.runCommand("shard", "add", "--no-rebalance");
      OldDisks.restoreDiskAfter(
          cluster,
          "shard-0",
          () -> {
            cluster.runCommand("shard", "remove", "shard-1");
            Sql.executeSql(connection, "ALTER TABLE rates ADD rate int");
          });

      // Like an attached shard, this one is then only in the routing table.
      ClusterConfig config = cluster.getConfig();
      Path otherFile = cluster.getDirectory().resolve("without-shard.yaml");
      ConfigFile.writeConfig(
          otherFile,
          config.withNodes(
              config.nodes().stream().filter(node -> !node.name().equals("shard-0")).toList()));
      CommandResult result =
          CommandResult.executeCommand(
              "node", "accept-data-loss", "shard-0", "--config=" + otherFile);
      assertThat(result.exitCode()).as("%s", result).isZero();

      Sql.executeSql(connection, "INSERT INTO rates VALUES (2)");
      assertThat(Sql.queryRows(connection, "SELECT * FROM rates ORDER BY id"))
          .containsExactly(List.of("1"), List.of("2"));
    }
  }

  @Test
  void acceptsOldDiskWithAnEarlierClockAndAPreparedPartnerOfARemovedShard() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(connection, "CREATE TABLE rates (id int PRIMARY KEY) WITH (reference = true)");
      cluster.runCommand("shard", "remove", "shard-1");
      var name = new PreparedName(new TransactionId(1, 1), List.of(0, 1), 2);
      try (Connection shard = cluster.openShardConnection("shard-0")) {
        Sql.executeSql(
            shard, "BEGIN", "INSERT INTO rates VALUES (1)", "PREPARE TRANSACTION '" + name + "'");
        Path oldDisk = OldDisks.copyDisk(cluster, "shard-0", ".old");
        // The next epoch is that of a clock that is one year ahead.
        Sql.executeSql(
            shard,
            "ROLLBACK PREPARED '" + name + "'",
            "INSERT INTO kiloshard.epochs SELECT max(epoch) + 365 * 86400 FROM kiloshard.epochs");
        cluster.killNode(cluster.getConfig().getNode("shard-0").agent());
        cluster.waitUntilReady();
        Sql.executeSql(connection, "INSERT INTO rates VALUES (2)");
        OldDisks.restoreDisk(cluster, "shard-0", oldDisk);
      }
      OldDisks.waitUntilStale(cluster, "shard-0");

      cluster.runCommand("node", "accept-data-loss", "shard-0");

      Sql.executeSql(connection, "INSERT INTO rates VALUES (1)");
      assertThat(Sql.queryRows(connection, "SELECT * FROM rates")).containsExactly(List.of("1"));
    }
  }

  @Test
  void acceptsOldDiskWithAPreparedSchemaChange() throws Exception {
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection();
        Connection decisionShard = cluster.openShardConnection("shard-0")) {
      Sql.executeSql(
          connection,
          "CREATE TABLE items (id int) WITH (shard_key = 'id')",
          "INSERT INTO items SELECT generate_series(1, 10)",
          "BEGIN",
          "ALTER TABLE items ADD price int DEFAULT 7");
      Path oldDisk;
      try (Connection preparedShard = cluster.openShardConnection("shard-1")) {
        // The hosts' load selects the commit protocol. In both, a decision row on one of the shards
        // precedes COMMIT PREPARED on shard-1.
        for (Connection shard : List.of(decisionShard, preparedShard)) {
          Sql.executeSql(shard, "BEGIN", "LOCK kiloshard.decisions IN SHARE MODE");
        }
        var commit = CompletableFuture.supplyAsync(() -> Sql.tryExecuteSql(connection, "COMMIT"));
        Polling.waitUntil(
            "shard-1 has prepared",
            () -> !Sql.queryRows(preparedShard, "SELECT FROM pg_prepared_xacts").isEmpty());
        cluster.pauseNode("shard-1");
        Sql.executeSql(decisionShard, "COMMIT");
        oldDisk = OldDisks.copyDisk(cluster, "shard-1", ".old");
        Sql.executeSql(preparedShard, "COMMIT");
        commit.join();
      }
      Polling.waitUntil(
          "the change is committed",
          () -> Sql.executeUpdate(connection, "UPDATE items SET price = price") == 10);
      OldDisks.restoreDisk(cluster, "shard-1", oldDisk);
      OldDisks.waitUntilStale(cluster, "shard-1");
      assertThat(cluster.queryShards("SELECT FROM pg_prepared_xacts")).hasSize(1);

      cluster.runCommand("node", "accept-data-loss", "shard-1");

      assertThat(Sql.queryLong(connection, "SELECT sum(price) FROM items")).isEqualTo(70);
      Sql.executeSql(connection, "CREATE TABLE notes (id int)");
    }
  }

  /** Without a later schema change, the disk's DDL log is ahead. With one, both logs end alike. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesDiskWithASchemaChangeWhoseLossWasAccepted(boolean hasLaterChange) throws Exception {
    List<String> names = List.of("shard-0", "shard-1");
    try (TestCluster cluster = TestCluster.builder().withShards(2).withProxies(1).start();
        Connection connection = cluster.openConnection()) {
      Sql.executeSql(connection, "CREATE TABLE items (id int) WITH (shard_key = 'id')");
      Path firstDisk = OldDisks.copyDisk(cluster, "shard-0", ".old");
      Path secondDisk = OldDisks.copyDisk(cluster, "shard-1", ".old");
      Sql.executeSql(connection, "ALTER TABLE items ADD price int");
      Path abandonedDisk = OldDisks.copyDisk(cluster, "shard-1", ".abandoned");
      OldDisks.restoreDisk(cluster, "shard-0", firstDisk);
      OldDisks.restoreDisk(cluster, "shard-1", secondDisk);
      names.forEach(name -> OldDisks.waitUntilStale(cluster, name));
      // The repair needs both shards.
      var firstCommand =
          CompletableFuture.runAsync(
              () -> cluster.runCommand("node", "accept-data-loss", "shard-0"));
      cluster.runCommand("node", "accept-data-loss", "shard-1");
      firstCommand.join();
      if (hasLaterChange) {
        Sql.executeSql(connection, "CREATE TABLE notes (id int)");
      }

      OldDisks.restoreDisk(cluster, "shard-1", abandonedDisk);
      Polling.waitUntil("the disk is marked as stale", () -> isStale(cluster, "shard-1"));

      assertCommandFails(cluster, "shard-1", "has other schema changes than shard-0");
      Sql.assertSqlState(SqlState.UNAVAILABLE, connection, "SELECT * FROM items");
    }
  }

  private static void assertWarningsMatchOrphans(TestCluster cluster, Connection connection)
      throws SQLException {
    CommandResult result = cluster.tryCommand("node", "accept-data-loss", "shard-0");
    assertThat(result.exitCode()).as("%s", result).isZero();
    String orphanQuery =
        "SELECT * FROM public.redemptions t WHERE t.coupon_id IS NOT NULL AND NOT EXISTS (SELECT FROM public.coupons r WHERE r.id = t.coupon_id)";
    int orphanCount = Sql.queryRows(connection, orphanQuery).size();
    assertThat(orphanCount).isPositive();
    assertThat(result.errorOutput().lines().filter(line -> line.startsWith("warning: ")))
        .containsExactly(
            "warning: %d rows violate foreign key redemptions_coupon_id_fkey; update or delete them: %s"
                .formatted(orphanCount, orphanQuery),
            "warning: sequence public.tickets may repeat values, because it does not fill only numeric columns; advance it with setval",
            "warning: sequence public.vouchers may repeat values, because it does not fill only numeric columns; advance it with setval");
  }

  private static void assertSequencesAreAdvanced(Connection connection) throws SQLException {
    assertThat(Sql.queryRows(connection, "INSERT INTO coupons DEFAULT VALUES RETURNING id, rank"))
        .containsExactly(List.of("101", "-1001"));
    assertThat(Sql.queryLong(connection, "SELECT nextval('invoice_numbers')"))
        .isEqualTo(Sql.queryLong(connection, "SELECT max(number) + 1 FROM invoices"));
  }

  private static String formatInsert(int firstId, int lastId) {
    return "INSERT INTO orders SELECT id, id %% %d, 1 FROM generate_series(%d, %d) id"
        .formatted(MERCHANT_COUNT, firstId, lastId);
  }

  private static boolean isStale(TestCluster cluster, String nodeName) {
    try (Connection shard = cluster.openShardConnection(nodeName)) {
      return Sql.queryLong(shard, "SELECT count(*) FROM kiloshard.shard WHERE stale") == 1;
    } catch (SQLException e) {
      // PostgreSQL rejects connections during crash recovery.
      return false;
    }
  }

  private static void assertCommandFails(
      TestCluster cluster, String nodeName, String expectedMessage) {
    var result = cluster.tryCommand("node", "accept-data-loss", nodeName);
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.toString()).contains(expectedMessage);
  }

  /** Only a query with LIMIT uses the index. */
  private static void assertIndexIsComplete(Connection connection) throws SQLException {
    for (int merchant = 0; merchant < MERCHANT_COUNT; merchant++) {
      String query = "SELECT id, rate_id FROM orders WHERE merchant = " + merchant + " ORDER BY id";
      String page = query + " LIMIT 20";
      assertThat(Sql.queryRows(connection, page))
          .isNotEmpty()
          .isEqualTo(Sql.queryRows(connection, query));
      assertThat(Sql.queryRows(connection, "EXPLAIN " + page).toString())
          .contains("using global index by_merchant");
    }
  }
}
