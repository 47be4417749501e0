package io.kiloshard.tests.fault;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.AgedShards.advanceCounters;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.tests.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shards whose transaction IDs and OIDs exceed 2^31, and whose multixact IDs are about to wrap
 * around. Their first rows are frozen.
 */
class WraparoundTest {
  private static final List<String> SHARD_NAMES = List.of("shard-0", "shard-1");
  private static final int ROW_COUNT = 4000;
  private static final long NEXT_MULTIXACT_ID = (1L << 32) - 20;

  private static TestCluster cluster;

  @BeforeAll
  static void startAgedCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .withShards(2)
            .withAgents(1)
            .withProxies(1)
            .withPostgresParameter("autovacuum_naptime", "1")
            .start();
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE items (id int PRIMARY KEY, code int, stock int) WITH (shard_key = 'id')",
          "INSERT INTO items SELECT n, n, 0 FROM generate_series(1, " + ROW_COUNT + ") n",
          "CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE) WITH (shard_key = 'id')",
          "INSERT INTO users VALUES (1, 'first')");
    }
    cluster.runCommand("down");
    for (String name : SHARD_NAMES) {
      Path directory = cluster.getConfig().getNodeDirectory(name);
      advanceCounters(directory, 1_100_000_000L, 1_500_000_000L);
      advanceCounters(directory, 2_200_000_000L, 3_000_000_000L);
      advanceCounters(directory, 2_200_100_000L, NEXT_MULTIXACT_ID);
    }
    cluster.runCommand("up");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void concurrentUniqueIndexClaimsEachFrozenRowOnce() throws Exception {
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, "CREATE UNIQUE INDEX CONCURRENTLY items_code ON items (code)");
      assertSqlState("23505", connection, "INSERT INTO items VALUES (-1, 7, 0)");
    }
    waitUntil("the statistics are flushed", () -> sumClaimStatistic("n_tup_ins") >= ROW_COUNT);
    assertThat(sumClaimStatistic("n_tup_ins + n_tup_upd + idx_scan")).isLessThan(3 * ROW_COUNT);
  }

  @Test
  void frozenRowIsNoConcurrentInsertOfItsKey() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "BEGIN ISOLATION LEVEL REPEATABLE READ",
          "SAVEPOINT rename",
          "UPDATE users SET name = 'renamed' WHERE id = 1",
          "INSERT INTO users VALUES (2, 'first')",
          "COMMIT");
      assertThat(queryLong(connection, "SELECT id FROM users WHERE name = 'first'")).isEqualTo(2);
    }
  }

  @Test
  void sharedRowLocksExcludeAWriterAcrossTheMultixactWraparound() throws SQLException {
    try (Connection first = cluster.openConnection();
        Connection second = cluster.openConnection();
        Connection writer = cluster.openConnection()) {
      for (int id = 1; id <= 120; id++) {
        String lock = "SELECT FROM items WHERE id = " + id + " FOR SHARE";
        executeSql(first, "BEGIN", lock);
        executeSql(second, "BEGIN", lock);
        executeSql(first, "COMMIT");
        assertSqlState(
            "55P03", writer, "SELECT FROM items WHERE id = " + id + " FOR UPDATE NOWAIT");
        executeSql(second, "UPDATE items SET stock = stock + 1 WHERE id = " + id, "COMMIT");
      }
      assertThat(queryLong(writer, "SELECT sum(stock) FROM items")).isEqualTo(120);
    }
    for (String name : SHARD_NAMES) {
      try (Connection shard = cluster.openShardConnection(name)) {
        executeSql(shard, "CHECKPOINT");
        assertThat(queryLong(shard, "SELECT next_multixact_id FROM pg_control_checkpoint()"))
            .isLessThan(1000);
      }
    }
  }

  @Test
  void objectsWithHighOidsAreIndexedAndMoved() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TYPE color AS ENUM ('red', 'green')",
          "CREATE TABLE paints (id int PRIMARY KEY, shelf int NOT NULL, color color DEFAULT 'red') WITH (shard_key = 'id')",
          "CREATE INDEX ON paints (shelf, id) WITH (global = true)",
          "INSERT INTO paints (id, shelf) SELECT n, n % 10 FROM generate_series(1, 500) n");
      cluster.runCommand("shard", "add");
      cluster.runCommand("shard", "remove", "shard-2");
      executeSql(connection, "UPDATE paints SET shelf = 77, color = 'green' WHERE id = 300");

      assertThat(queryLong(connection, "SELECT 'paints'::regclass::oid")).isGreaterThan(1L << 31);
      assertThat(
              queryLong(connection, "SELECT id FROM paints WHERE shelf = 77 ORDER BY id LIMIT 1"))
          .isEqualTo(300);
      assertThat(queryLong(connection, "SELECT count(*) FROM paints WHERE color = 'red'"))
          .isEqualTo(499);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "altered | ALTER TABLE altered ADD COLUMN note text",
        "indexed | CREATE INDEX CONCURRENTLY ON indexed (code)"
      })
  void schemaChangeInterruptsAnAntiWraparoundVacuum(String table, String sql) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      startSlowVacuum(connection, table);

      executeSql(connection, "SET statement_timeout = '20s'", sql, "DROP TABLE " + table);
    }
  }

  @Test
  void vacuumOfAnOldTableFailsASchemaChangeByNameAndBlocksNoWrite() throws Exception {
    try (Connection connection = cluster.openConnection();
        Connection writer = cluster.openConnection();
        Connection shard = cluster.openShardConnection("shard-1")) {
      executeSql(shard, "ALTER SYSTEM SET vacuum_failsafe_age = 1000", "SELECT pg_reload_conf()");
      try {
        startSlowVacuum(connection, "aged");
        waitUntil(
            "status reports the age",
            () -> cluster.getStatus().at("/shards/1/load/xid_age").asLong() > 100_000);
        assertThat(cluster.readMetrics("agent-0"))
            .containsPattern("kiloshard_agent_xid_age\\{.*shard-1.*} [1-9]");
        var change =
            new FutureTask<Void>(
                () -> {
                  executeSql(
                      connection, "SET lock_timeout = '2s'", "ALTER TABLE aged ADD note text");
                  return null;
                });
        Thread.startVirtualThread(change);

        executeSql(writer, "SET lock_timeout = '1s'");
        while (!change.isDone()) {
          executeSql(writer, "UPDATE aged SET code = code + 1 WHERE id BETWEEN 1 AND 8");
        }

        assertThatThrownBy(change::get)
            .hasMessageContainingAll(
                "lock timeout", "shard-1", "anti-wraparound autovacuum of public.aged");
      } finally {
        executeSql(shard, "ALTER SYSTEM RESET vacuum_failsafe_age", "SELECT pg_reload_conf()");
      }
      executeSql(connection, "DROP TABLE aged");
    }
  }

  @Test
  void lockTimeoutOfASchemaChangeNamesTheBlockingTransaction() throws SQLException {
    try (Connection connection = cluster.openConnection();
        Connection shard = cluster.openShardConnection("shard-1")) {
      executeSql(shard, "BEGIN", "SELECT FROM users");
      executeSql(connection, "SET lock_timeout = '200ms'");

      assertThatThrownBy(() -> executeSql(connection, "ALTER TABLE users ADD note text"))
          .hasMessageContainingAll(
              "shard-1", "pid " + queryLong(shard, "SELECT pg_backend_pid()"), "public.users");
    }
  }

  /** Creates {@code table}, and makes shard-1 begin an anti-wraparound vacuum of minutes on it. */
  private static void startSlowVacuum(Connection connection, String table) throws SQLException {
    executeSql(
        connection,
        """
        CREATE TABLE %s (id int PRIMARY KEY, code int)
          WITH (shard_key = 'id', fillfactor = 10, autovacuum_enabled = false, autovacuum_freeze_max_age = 100000,
                autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)
        """
            .formatted(table),
        "INSERT INTO " + table + " SELECT n, n FROM generate_series(1, 30000) n");
    try (Connection shard = cluster.openShardConnection("shard-1")) {
      executeSql(
          shard,
          "SET synchronous_commit = off",
          "DO $$ BEGIN FOR n IN 0..100100 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$");
      waitUntil(
          "the vacuum runs",
          () ->
              queryLong(
                      shard,
                      "SELECT count(*) FROM pg_stat_progress_vacuum WHERE relid = ?::regclass",
                      table)
                  > 0);
    }
  }

  private static long sumClaimStatistic(String expression) throws SQLException {
    return cluster
        .queryShards(
            "SELECT coalesce(sum(%s), 0) FROM pg_stat_all_tables WHERE schemaname = '%s' AND relid::bigint > 1::bigint << 31"
                .formatted(expression, GlobalUniqueKey.CLAIM_SCHEMA))
        .stream()
        .mapToLong(row -> Long.parseLong(row.getFirst()))
        .sum();
  }
}
