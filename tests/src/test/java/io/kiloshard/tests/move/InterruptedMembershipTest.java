package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.CommandResult;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.util.PGobject;

/** Each test adds shard-1 to a cluster of one shard, and removes it. */
class InterruptedMembershipTest {
  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(1)
            .withAgents(1)
            .withProxies(1)
            .withSetting(Setting.BACKUP_POINT_INTERVAL_MILLIS, 200)
            .withSetting(Setting.IDLE_TRANSACTION_TIMEOUT_MILLIS, 0)
            .withSetting(Setting.MOVE_DDL_RESTART_MILLIS, 1000)
            .start();
    connection = cluster.openConnection();
    Sql.executeSql(
        connection, "CREATE TABLE rates (id serial PRIMARY KEY) WITH (reference = true)");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void joinThatARemovalOvertakesAddsNoMember(@TempDir Path archive) throws Exception {
    cluster.runCommand("backup", "create", "--to", archive.toString());
    Sql.executeSql(connection, "BEGIN", "COMMENT ON TABLE rates IS 'locks the catalog'");
    var addition = startCommand("shard", "add", "--no-rebalance");
    waitForLockWaiters(1);
    String points = listPoints(archive);
    Polling.waitUntil("restore points continue", () -> !listPoints(archive).equals(points));
    cluster.runCommand("backup", "stop");
    var removal = startCommand("shard", "remove", "shard-1");
    waitForLockWaiters(2);
    List<NodeConfig> controllers = cluster.getConfig().getNodes(Role.CONTROLLER);
    controllers.forEach(node -> cluster.pauseNode(node.name()));
    try {
      Sql.executeSql(connection, "COMMIT");
      // A refused join leaves no trace to wait for.
      Thread.sleep(2000);
    } finally {
      controllers.forEach(node -> cluster.resumeNode(node.name()));
    }
    assertThat(removal.join().exitCode()).isZero();
    addition.join();

    Sql.executeSql(connection, "INSERT INTO rates DEFAULT VALUES");
  }

  @Test
  void removalWaitsForAnOpenTransaction() throws SQLException {
    cluster.runCommand("shard", "add", "--no-rebalance");
    Sql.executeSql(connection, "BEGIN", "INSERT INTO rates DEFAULT VALUES");
    var removal = startCommand("shard", "remove", "shard-1");
    try {
      Polling.waitUntil(
          "the removal waits",
          () -> removal.isDone() || cluster.getStatus().toString().contains("must end first"));
      assertThat(removal).isNotDone();
    } finally {
      Sql.executeSql(connection, "COMMIT");
    }
    assertThat(removal.join().exitCode()).isZero();
  }

  @Test
  void removalOfAShardWithoutBucketsContinuesAfterMovesCancel() throws SQLException {
    cluster.runCommand("shard", "add", "--no-rebalance");
    Sql.executeSql(connection, "BEGIN", "INSERT INTO rates DEFAULT VALUES");
    var removal = startCommand("shard", "remove", "shard-1");
    try {
      Polling.waitUntil(
          "the removal waits", () -> cluster.getStatus().toString().contains("must end first"));
      cluster.runCommand("moves", "cancel");
    } finally {
      Sql.executeSql(connection, "COMMIT");
    }

    assertThat(removal.join().exitCode()).as(removal.join().errorOutput()).isZero();
    assertThat(cluster.getConfig().findNode("shard-1")).isEmpty();
  }

  @Test
  void removesALostShardAndRollsBackTheTransactionsThatNameIt() throws Exception {
    cluster.runCommand("shard", "add", "--no-rebalance");
    int shardId =
        Integer.parseInt(
            cluster
                .queryShards("SELECT document::json -> 'shard_ids' ->> 1 FROM kiloshard.catalog")
                .getFirst()
                .getFirst());
    cluster.crashNode("shard-1");
    var removal = startCommand("shard", "remove", "shard-1");
    Polling.waitUntil("the removal ends", removal::isDone);
    assertThat(removal.join().exitCode()).isZero();

    try (Connection shard = cluster.openShardConnection("shard-0")) {
      var name = new PreparedName(new TransactionId(1, 1), List.of(0, shardId), 2);
      Sql.executeSql(
          shard, "BEGIN", "INSERT INTO rates VALUES (-1)", "PREPARE TRANSACTION '" + name + "'");
    }
    cluster.killNode("agent-0");
    Polling.waitUntil(
        "the transaction is resolved",
        () -> cluster.queryShards("SELECT FROM pg_prepared_xacts").isEmpty());
    cluster.waitUntilReady();
    assertThat(Sql.queryRows(connection, "SELECT FROM rates WHERE id = -1")).isEmpty();
  }

  @Test
  void additionRefusesTheNodeOfARemovedShard() {
    cluster.runCommand("shard", "add", "--no-rebalance");
    // Like an interrupted command, this form leaves the local node.
    assertThat(
            CommandResult.executeCommand(
                    "shard", "remove", "shard-1", "--config=" + cluster.getConfigFile())
                .exitCode())
        .isZero();

    var addition = startCommand("shard", "add", "--no-rebalance");
    Polling.waitUntil("the addition ends", addition::isDone);
    assertThat(addition.join().errorOutput()).contains("shard-1 has the data of a removed shard");
    cluster.runCommand("shard", "remove", "shard-1");
  }

  @Test
  void concurrentIndexBuildIncludesAShardThatJoinsMeanwhile() throws Exception {
    Sql.executeSql(connection, "CREATE TABLE orders (id int) WITH (shard_key = 'id')");
    try (Connection builder = cluster.openConnection()) {
      Sql.executeSql(connection, "BEGIN", "INSERT INTO orders VALUES (1)");
      var build =
          CompletableFuture.supplyAsync(
              () ->
                  Sql.tryExecuteSql(
                      builder, "CREATE UNIQUE INDEX CONCURRENTLY by_id ON orders (id)"),
              Thread::startVirtualThread);
      waitForLockWaiters(1);
      cluster.runCommand("shard", "add", "--no-rebalance");
      Sql.executeSql(connection, "COMMIT");

      assertThat(build.join()).isEqualTo("success");
      assertThat(
              cluster.queryShards(
                  "SELECT indexrelid::regclass FROM pg_index WHERE indrelid = 'orders'::regclass"))
          .containsExactly(List.of("by_id"), List.of("by_id"));
    } finally {
      cluster.runCommand("shard", "remove", "shard-1");
    }
  }

  @Test
  void joinFailsNoRunningUpdateOfAPartitionedTable() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE events (id int, total int) PARTITION BY RANGE (total) WITH (shard_key = 'id')",
        "CREATE TABLE all_events PARTITION OF events DEFAULT",
        "INSERT INTO events VALUES (1, 0), (2, 0)");
    try (Connection waiter = cluster.openConnection()) {
      Sql.executeSql(connection, "BEGIN", "UPDATE events SET total = 1 WHERE id = 1");
      Sql.executeSql(waiter, "BEGIN", "UPDATE events SET total = 1 WHERE id = 2");
      var update =
          CompletableFuture.supplyAsync(
              () -> Sql.tryExecuteSql(waiter, "UPDATE events SET total = total + 1 WHERE id = 1"),
              Thread::startVirtualThread);
      waitForLockWaiters(1);
      cluster.runCommand("shard", "add", "--no-rebalance");
      Sql.executeSql(connection, "COMMIT");

      assertThat(update.join()).isEqualTo("success");
    } finally {
      cluster.runCommand("shard", "remove", "shard-1");
    }
  }

  @Test
  void removalOfTheHomeShardClosesOnlyTheConnectionsThatCouldMisreadAnOid() throws Exception {
    Sql.executeSql(connection, "CREATE TYPE mood AS ENUM ('good')");
    cluster.runCommand("shard", "add", "--no-rebalance");
    cluster.runCommand("bucket", "move", "0", "--to", "shard-1");
    // The proxy follows the redirect.
    Sql.executeSql(connection, "SELECT FROM rates_id_seq");
    String lookup = "SELECT oid FROM pg_type WHERE typname = 'mood'";
    String value = "SELECT 'good'::mood";
    try (Connection registeredDecoder = cluster.openConnection();
        Connection repeatedLookup = cluster.openConnection();
        Connection lateLookup = cluster.openConnection();
        Connection typedParameter = cluster.openConnection();
        Connection textReader = cluster.openConnection();
        Connection builtInTypes = cluster.openConnection()) {
      for (Connection client : List.of(registeredDecoder, repeatedLookup, builtInTypes)) {
        Sql.executeSql(client, lookup);
      }
      Sql.executeSql(lateLookup, value);
      Sql.executeSql(textReader, value, "PREPARE echo AS SELECT $1::mood");
      Sql.executeSql(textReader, "PREPARE increment AS SELECT $1 + 1", "EXECUTE increment(1)");
      var parameter = new PGobject();
      parameter.setType("mood");
      parameter.setValue("good");
      assertThat(Sql.queryString(typedParameter, "SELECT ?::text", parameter)).isEqualTo("good");
      cluster.runCommand("shard", "remove", "shard-1");

      assertClosedBy(() -> Sql.executeSql(registeredDecoder, value));
      assertClosedBy(() -> Sql.executeSql(repeatedLookup, lookup));
      assertClosedBy(() -> Sql.executeSql(lateLookup, lookup));
      assertClosedBy(() -> Sql.queryString(typedParameter, "SELECT ?::text || ''", parameter));
      assertThat(Sql.queryString(textReader, value)).isEqualTo("good");
      assertClosedBy(() -> Sql.executeSql(textReader, "EXECUTE echo('good')"));
      assertThat(Sql.queryLong(builtInTypes, "SELECT 1")).isOne();
    }
    try (Connection later = cluster.openConnection()) {
      Sql.executeSql(later, lookup, value);
    }
  }

  @Test
  void referenceWriteInATransactionWaitsForAJoin() throws Exception {
    Sql.executeSql(connection, "CREATE TABLE visits (id int)");
    try (Connection writer = cluster.openConnection();
        Connection shard = cluster.openShardConnection("shard-0")) {
      // With a cached plan, the write waits in its lock instead of its description.
      Sql.executeSql(writer, "INSERT INTO rates DEFAULT VALUES");
      // The join then waits at its last step, with the reference tables locked.
      Sql.executeSql(shard, "BEGIN", "LOCK kiloshard.catalog IN SHARE MODE");
      Sql.executeSql(writer, "BEGIN", "INSERT INTO visits VALUES (1)");
      var addition = startCommand("shard", "add", "--no-rebalance");
      waitForLockWaiters(1);
      var write =
          CompletableFuture.supplyAsync(
              () -> Sql.tryExecuteSql(writer, "INSERT INTO rates DEFAULT VALUES"),
              Thread::startVirtualThread);
      waitForLockWaiters(2);
      Sql.executeSql(shard, "COMMIT");
      String outcome = write.join();
      Sql.executeSql(writer, "COMMIT");
      addition.join();

      assertThat(outcome).isEqualTo("success");
      List<List<String>> counts = cluster.queryShards("SELECT count(*) FROM rates");
      assertThat(counts).hasSize(2).containsOnly(counts.getFirst());
    } finally {
      cluster.runCommand("shard", "remove", "shard-1");
    }
  }

  @Test
  void steadySchemaChangesWaitForAMoveThatTheyKeepRestarting() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE readings (id int PRIMARY KEY, value int DEFAULT 0)",
        "INSERT INTO readings SELECT generate_series(1, 6000)");
    cluster.runCommand("shard", "add", "--no-rebalance");
    cluster.runCommand("moves", "throttle", "20");
    String change =
        "BEGIN; COMMENT ON TABLE readings IS ''; ALTER TABLE readings ALTER value SET NOT NULL; COMMIT";
    try (Connection migration = cluster.openConnection()) {
      var move = startCommand("bucket", "move", "0", "--to", "shard-1");
      Sql.executeSql(migration, "SET lock_timeout = '2s'");
      Polling.waitUntil(
          "a schema change waits for the move",
          () -> {
            try {
              Sql.executeSql(migration, change);
              return false;
            } catch (SQLException e) {
              Sql.executeSql(migration, "ROLLBACK");
              return e.getMessage().contains("wait for a bucket move");
            }
          });
      // The waiting change blocks no write, and the next one outlasts the move.
      Sql.executeSql(migration, "UPDATE readings SET value = 1 WHERE id = 1", "RESET lock_timeout");
      cluster.runCommand("moves", "throttle", "1000");
      Sql.executeSql(migration, change);

      assertThat(
              cluster.queryShards("SELECT FROM pg_replication_slots WHERE slot_type = 'logical'"))
          .isEmpty();
      assertThat(move.join().exitCode()).isZero();
      assertThat(Sql.queryRows(migration, "SELECT count(*), sum(value) FROM readings"))
          .containsExactly(List.of("6000", "1"));
    } finally {
      cluster.runCommand("moves", "throttle", "0");
      cluster.runCommand("shard", "remove", "shard-1");
    }
  }

  @Test
  void homeBucketMovesWithThousandsOfSequences() throws Exception {
    Sql.executeSql(connection, "CREATE SCHEMA counters");
    cluster.runCommand("shard", "add", "--no-rebalance");
    try (Connection source = cluster.openShardConnection("shard-0");
        Connection target = cluster.openShardConnection("shard-1")) {
      // Through a proxy, each of these would be a schema change of its own.
      for (Connection shard : List.of(source, target)) {
        Sql.executeSql(shard, "SET ROLE kiloshard");
        for (int start = 0; start < 3000; start += 500) {
          Sql.executeSql(
              shard,
              "DO 'BEGIN FOR n IN %d..%d LOOP EXECUTE ''CREATE SEQUENCE counters.s'' || n; END LOOP; END'"
                  .formatted(start, start + 499));
        }
      }
      Sql.executeSql(
          connection, "SELECT setval('counters.s0', 7, false), setval('counters.s2999', 9)");
      var move = startCommand("bucket", "move", "0", "--to", "shard-1");
      long lastValue = 0;
      for (long deadline = System.nanoTime() + Duration.ofSeconds(90).toNanos();
          !move.isDone() && System.nanoTime() < deadline;
          Thread.sleep(20)) {
        assertThat(Sql.queryLong(connection, "SELECT nextval('counters.s1')"))
            .isEqualTo(++lastValue);
      }

      assertThat(move).isDone();
      assertThat(move.join().exitCode()).isZero();
      assertThat(
              Sql.queryRows(
                  connection,
                  "SELECT nextval('counters.s0'), nextval('counters.s1'), nextval('counters.s2999')"))
          .containsExactly(List.of("7", Long.toString(lastValue + 1), "10"));
    } finally {
      Sql.executeSql(connection, "DROP SCHEMA counters CASCADE");
      cluster.runCommand("shard", "remove", "shard-1");
    }
  }

  @Test
  void movesARowWhoseTextExceedsOneGigabyte() throws Exception {
    Sql.executeSql(
        connection,
        """
        CREATE TABLE videos (id int PRIMARY KEY GENERATED ALWAYS AS IDENTITY, content bytea COMPRESSION lz4,
                             captions varchar, title text, tags int[])""",
        """
        INSERT INTO videos (content, captions, title, tags)
        SELECT repeat(repeat('a', 1000), size)::bytea, repeat('\\é', size * 2), 'first', '{1}'::int[]
          FROM unnest('{540000,1}'::int[]) size""");
    String summaryQuery =
        "SELECT id, length(content), md5(captions), title, tags FROM videos ORDER BY id";
    List<List<String>> expectedRows = Sql.queryRows(connection, summaryQuery);
    cluster.runCommand("shard", "add", "--no-rebalance");
    var move = startCommand("bucket", "move", "0", "--to", "shard-1");
    try {
      Polling.waitUntil(
          "the move ends or fails",
          () -> move.isDone() || cluster.getStatus().toString().contains("invalid memory alloc"));

      assertThat(move).isDone();
      assertThat(move.join().exitCode()).isZero();
      assertThat(Sql.queryRows(connection, summaryQuery)).hasSize(2).isEqualTo(expectedRows);
      assertThat(cluster.queryShards("SELECT FROM pg_largeobject_metadata")).isEmpty();
    } finally {
      Sql.executeSql(connection, "DROP TABLE videos");
      move.join();
      cluster.runCommand("shard", "remove", "shard-1");
    }
  }

  @Test
  void referenceWriteInATransactionOutlastsARemoval() throws Exception {
    Sql.executeSql(
        connection,
        "CREATE TABLE fees (id int PRIMARY KEY, amount int) WITH (reference = true)",
        "INSERT INTO fees VALUES (1, 0)");
    cluster.runCommand("shard", "add", "--no-rebalance");
    try (Connection writer = cluster.openConnection();
        Connection shard = cluster.openShardConnection("shard-0")) {
      // The write then waits between its locks and the update of the other copy.
      Sql.executeSql(shard, "BEGIN", "SELECT FROM fees FOR UPDATE");
      var write =
          CompletableFuture.supplyAsync(
              () -> Sql.tryExecuteSql(writer, "BEGIN; UPDATE fees SET amount = amount + 1"),
              Thread::startVirtualThread);
      waitForLockWaiters(1);
      var removal = startCommand("shard", "remove", "shard-1");
      Polling.waitUntil(
          "the removal waits", () -> cluster.getStatus().toString().contains("must end first"));
      Sql.executeSql(shard, "COMMIT");
      String outcome = write.join();
      Sql.executeSql(writer, "COMMIT");

      assertThat(removal.join().exitCode()).isZero();
      assertThat(outcome).isEqualTo("success");
      assertThat(Sql.queryLong(connection, "SELECT amount FROM fees")).isOne();
    }
  }

  @Test
  void deletionKeepsTheNodesThatAnotherCommandHasAdded() throws Exception {
    LocalCluster earlier = LocalCluster.open(cluster.getConfigFile());
    cluster.runCommand("shard", "add", "--no-rebalance");
    earlier.deleteNodes(List.of());

    assertThat(cluster.getConfig().findNode("shard-1")).isPresent();
    cluster.runCommand("shard", "remove", "shard-1");
  }

  private static void assertClosedBy(ThrowingCallable action) {
    assertThatThrownBy(action).hasMessageContaining("has changed the OIDs");
  }

  private static String listPoints(Path archive) {
    return CommandResult.executeCommand("backup", "list", "--from", archive.toString()).output();
  }

  private static CompletableFuture<CommandResult> startCommand(String... arguments) {
    return CompletableFuture.supplyAsync(
        () -> cluster.tryCommand(arguments), Thread::startVirtualThread);
  }

  private static void waitForLockWaiters(int count) throws SQLException {
    try (Connection shard = cluster.openShardConnection("shard-0")) {
      Polling.waitUntil(
          count + " statements wait for a lock",
          () -> Sql.queryLong(shard, "SELECT count(*) FROM pg_locks WHERE NOT granted") >= count);
    }
  }
}
