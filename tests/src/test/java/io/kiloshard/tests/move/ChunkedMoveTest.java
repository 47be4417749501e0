package io.kiloshard.tests.move;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.Setting;
import io.kiloshard.core.testing.TestPostgres;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moves of bucket 0 with chunks of a few pages. A plain PostgreSQL gets the same writes. */
class ChunkedMoveTest {
  private static final int ROW_COUNT = 2000;

  /** Each has the columns id, code, version and note, and is named by its second word. */
  private static final List<String> TABLE_DEFINITIONS =
      List.of(
          "TABLE keyed (id int PRIMARY KEY, code int, version int, note text)",
          "TABLE keyless (id int, code int, version int, note text)",
          "TABLE swapped (id int PRIMARY KEY, code int UNIQUE, version int, note text)",
          "TABLE deferred (id int PRIMARY KEY DEFERRABLE, code int, version int, note text)",
          "TABLE inexact (id numeric PRIMARY KEY, code int, version int, note text, query tsquery DEFAULT 'a & b')",
          "TABLE ranged (id int, code int, version int, note text, tag char(4) DEFAULT 'a''', tags int[] DEFAULT '{1}', created timestamptz(3) DEFAULT '2020-01-01 00:00:00.5Z', PRIMARY KEY (tag, id, code, tags, created)) PARTITION BY RANGE (code)",
          "TABLE hashed (id int, code int, version int, note text, mood mood DEFAULT 'good') PARTITION BY HASH (mood)");

  private static TestCluster cluster;
  private static TestPostgres server;
  private static int sourceIndex;

  private Connection actual;
  private Connection expected;
  private int logOffset;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .withShards(2)
            .withAgents(1)
            .withProxies(1)
            .withSetting(Setting.MOVE_CHUNK_MILLIS, 1)
            .withSetting(Setting.MOVE_TARGET_CPU_PERCENT, 100)
            .start();
    server = TestPostgres.start();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
    server.close();
  }

  @BeforeEach
  void createSchema() throws Exception {
    logOffset = cluster.readLog("agent-0").length();
    actual = cluster.openConnection();
    expected = server.openConnection();
    executeOnBoth("CREATE SCHEMA m", "SET search_path = m");
  }

  @AfterEach
  void dropSchema() throws SQLException {
    cluster.runCommand("moves", "throttle", "0");
    try (var _ = actual;
        var _ = expected) {
      executeOnBoth("DROP SCHEMA m CASCADE");
    }
  }

  @Test
  void releasesSnapshotsAndWalDuringTheCopyAndTheChecksums() throws Exception {
    createItems(20_000);
    try (Connection source = cluster.openShardConnection("shard-" + sourceIndex)) {
      CompletableFuture<?> move = startCopyOfItems(100);
      executeOnBoth("UPDATE items SET version = 1 WHERE id = 1");
      String transactionId = Sql.queryString(source, "SELECT pg_current_xact_id()::xid");
      String lsn = Sql.queryString(source, "SELECT pg_current_wal_lsn()");

      waitUntil(
          "no snapshot precedes the write",
          () ->
              Sql.queryRows(
                      source,
                      """
                      SELECT FROM (SELECT backend_xmin FROM pg_stat_activity UNION SELECT xmin FROM pg_replication_slots) horizons
                       WHERE age(backend_xmin) >= age(?::xid)
                      """,
                      transactionId)
                  .isEmpty());
      waitUntil(
          "the slot retains no WAL before the write",
          () -> {
            // A slot restarts at a record of running transactions, which a checkpoint writes.
            Sql.executeSql(source, "CHECKPOINT");
            return !Sql.queryRows(
                    source,
                    "SELECT FROM pg_replication_slots WHERE slot_type = 'logical' AND restart_lsn > ?::pg_lsn",
                    lsn)
                .isEmpty();
          });
      assertThat(cluster.getStatus().findValuesAsText("phase")).containsExactly("copying");

      cluster.runCommand("moves", "throttle", "0");
      var checksumStartTimes = new HashSet<List<String>>();
      while (!move.isDone()) {
        checksumStartTimes.addAll(
            Sql.queryRows(
                source,
                "SELECT xact_start FROM pg_stat_activity WHERE usename = 'kiloshard_mover' AND query ~ 'hashtextextended.*ctid'"));
      }
      assertThat(checksumStartTimes)
          .as("transactions that compute checksums")
          .hasSizeGreaterThan(2);
      finishMove(move, List.of("items"));
    }
  }

  @Test
  void keepsEveryKindOfTableExactUnderWrites() throws Exception {
    executeOnBoth("CREATE TYPE mood AS ENUM ('good', 'fair', 'bad')");
    for (String definition : TABLE_DEFINITIONS) {
      executeOnBoth("CREATE " + definition);
    }
    executeOnBoth(
        "CREATE TABLE ranged_low PARTITION OF ranged FOR VALUES FROM (MINVALUE) TO (0)",
        "CREATE TABLE ranged_high PARTITION OF ranged DEFAULT",
        "CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 0)",
        "CREATE TABLE hashed_1 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
        "CREATE TABLE children (id int PRIMARY KEY REFERENCES keyed ON UPDATE CASCADE ON DELETE CASCADE, filler text)");
    List<String> tables = TABLE_DEFINITIONS.stream().map(text -> text.split(" ", 3)[1]).toList();
    for (String table : tables) {
      // Updates omit the unchanged TOAST value of every 50th row. The gaps take new row versions.
      executeOnBoth(
          """
          INSERT INTO %s (id, code, version, note)
          SELECT n, n, 0, (SELECT string_agg(md5((n * i)::text), '') FROM generate_series(1, CASE n %% 50 WHEN 0 THEN 200 ELSE 8 END) i)
            FROM generate_series(1, %d) n
          """
              .formatted(table, ROW_COUNT),
          "DELETE FROM " + table + " WHERE id % 7 = 0",
          "VACUUM " + table);
    }
    executeOnBoth(
        "INSERT INTO keyless SELECT * FROM keyless WHERE id % 3 = 0",
        "INSERT INTO children SELECT id, note FROM keyed");
    var random = new Random(42);

    cluster.runCommand("moves", "throttle", "2500");
    CompletableFuture<?> move = startMove();
    for (int round = 1; !move.isDone() && !readNewLog().contains("The move from"); round++) {
      writeRound(tables, round, random);
    }

    finishMove(move, tables);
    assertEqualRows("children");
  }

  /** The changes exceed the value lists of one condition, and most rows match two conditions. */
  @Test
  void followsBulkUpdatesThatSwapUniqueKeys() throws Exception {
    createItems(35_000);
    CompletableFuture<?> move = startCopyOfItems(5000);

    executeOnBoth(
        "BEGIN", "UPDATE items SET code = -code", "UPDATE items SET code = 35001 + code", "COMMIT");

    finishMove(move, List.of("items"));
  }

  @Test
  void followsSchemaChangesOfAPartlyCopiedTable() throws Exception {
    createItems(20_000);
    executeOnBoth("CREATE TABLE later (LIKE items)", "INSERT INTO later SELECT * FROM items");
    CompletableFuture<?> move = startCopyOfItems(100);

    executeOnBoth(
        "ALTER TABLE items ADD amount int DEFAULT 5",
        "ALTER TABLE later ADD amount int",
        "UPDATE items SET amount = id WHERE id % 10 = 1",
        "UPDATE later SET amount = id WHERE id % 10 = 1");
    try (Connection target = cluster.openShardConnection("shard-" + sourceIndex)) {
      waitUntil(
          "the target has an update",
          () -> Sql.queryLong(target, "SELECT count(*) FROM m.items WHERE amount <> 5") > 0);
    }
    executeOnBoth(
        "UPDATE items SET version = 1 WHERE id < 100",
        "TRUNCATE items",
        "INSERT INTO items SELECT n, n FROM generate_series(1, 3000) n");

    finishMove(move, List.of("items", "later"));
  }

  @Test
  void detectsADamagedRowBesideWrites() throws Exception {
    createItems(20_000);
    CompletableFuture<?> move = startCopyOfItems(100);
    try (Connection target = cluster.openShardConnection("shard-" + sourceIndex)) {
      assertThat(Sql.executeUpdate(target, "UPDATE m.items SET note = 'damaged' WHERE id = 1"))
          .isOne();
    }

    cluster.runCommand("moves", "throttle", "0");
    while (!move.isDone()) {
      executeOnBoth("UPDATE items SET version = version + 1 WHERE id % 500 = 2");
    }

    assertThat(readNewLog()).containsOnlyOnce("the copy of table m.items differs from the source");
    assertEqualRows("items");
  }

  private void writeRound(List<String> tables, int round, Random random) throws SQLException {
    executeOnBoth("BEGIN");
    for (String table : tables) {
      int id = 1 + random.nextInt(ROW_COUNT);
      String rows = " WHERE abs(id) % 100 = " + random.nextInt(100);
      executeOnBoth(
          switch (random.nextInt(5)) {
            case 0 -> "UPDATE " + table + " SET version = version + 1" + rows;
            case 1 -> "UPDATE " + table + " SET id = -id" + rows;
            case 2 -> "UPDATE " + table + " SET code = -code, note = note || 'x'" + rows;
            case 3 ->
                "DELETE FROM %1$s WHERE id = %2$d; INSERT INTO %1$s (id, code, version) VALUES (%3$d, %3$d, 0)"
                    .formatted(table, id, ROW_COUNT + round);
            default ->
                "UPDATE %1$s SET code = code + 1000000 WHERE abs(code) IN (%2$d, %3$d); UPDATE %1$s SET code = %2$d + %3$d - abs(code - 1000000) WHERE code > 500000"
                    .formatted(table, id, ROW_COUNT + 1 - id);
          });
    }
    executeOnBoth(
        "UPDATE hashed SET mood = '%s' WHERE id %% 100 = %d"
            .formatted(List.of("good", "fair", "bad").get(round % 3), random.nextInt(100)),
        random.nextInt(10) == 0 ? "ROLLBACK" : "COMMIT");
  }

  private void createItems(int rowCount) throws SQLException {
    executeOnBoth(
        "CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, version int, note text)",
        "INSERT INTO items SELECT n, n, 0 FROM generate_series(1, %d) n".formatted(rowCount));
  }

  private void executeOnBoth(String... statements) throws SQLException {
    Sql.executeSql(actual, statements);
    Sql.executeSql(expected, statements);
  }

  private static CompletableFuture<?> startCopyOfItems(int maxRowsPerSecond) throws SQLException {
    cluster.runCommand("moves", "throttle", Integer.toString(maxRowsPerSecond));
    CompletableFuture<?> move = startMove();
    try (Connection target = cluster.openShardConnection("shard-" + sourceIndex)) {
      waitUntil(
          "the copy has begun", () -> Sql.queryLong(target, "SELECT count(*) FROM m.items") > 0);
    }
    return move;
  }

  /** Afterwards {@link #sourceIndex} names the target, which is the next move's source. */
  private static CompletableFuture<?> startMove() {
    sourceIndex = 1 - sourceIndex;
    String targetName = "shard-" + sourceIndex;
    return CompletableFuture.runAsync(
        () -> cluster.runCommand("bucket", "move", "0", "--to", targetName));
  }

  private void finishMove(CompletableFuture<?> move, List<String> tables) throws Exception {
    cluster.runCommand("moves", "throttle", "0");
    move.join();
    assertThat(readNewLog()).doesNotContain("The move from");
    for (String table : tables) {
      assertEqualRows(table);
    }
  }

  private void assertEqualRows(String table) throws SQLException {
    String sql = "SELECT count(*), sum(hashtext(t::text)) FROM " + table + " t";
    assertThat(Sql.queryRows(actual, sql)).as(table).isEqualTo(Sql.queryRows(expected, sql));
  }

  private String readNewLog() throws IOException {
    return cluster.readLog("agent-0").substring(logOffset);
  }
}
