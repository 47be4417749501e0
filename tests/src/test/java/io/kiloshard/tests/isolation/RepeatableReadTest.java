package io.kiloshard.tests.isolation;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.AgedShards.advanceCounters;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static io.kiloshard.tests.isolation.Bank.formatUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.cli.node.Signals;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * REPEATABLE READ at a timestamp, on shards with the smallest pool. The transaction IDs of shard-1
 * wrap around.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RepeatableReadTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ";
  private static final String SELECT_TOTAL = "SELECT sum(balance) FROM accounts";
  private static final String SELECT_NEXT_XID = "SELECT pg_snapshot_xmax(pg_current_snapshot())";
  private static final long WRAPAROUND_XID = 1L << 32;

  private static TestCluster cluster;

  private final Bank bank = new Bank(cluster);

  RepeatableReadTest() throws SQLException {}

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .withShards(3)
            .withAgents(3)
            .withProxies(2)
            .withSetting(Setting.SHARD_MAX_CONNECTIONS, 20)
            .start();
    cluster.runCommand("down");
    for (long xid : List.of(1_400_000_000L, 2_800_000_000L, WRAPAROUND_XID - 600)) {
      advanceCounters(cluster.getConfig().getNodeDirectory("shard-1"), xid, 1);
    }
    cluster.runCommand("up");
  }

  @AfterAll
  static void checkIntegrityAndStopCluster() throws SQLException {
    try {
      for (int index = 0; index < 3; index++) {
        try (Connection shard = cluster.openShardConnection("shard-" + index)) {
          executeSql(shard, "CREATE EXTENSION amcheck SCHEMA public", "VACUUM FREEZE");
          String tables = "pg_class WHERE relname IN ('accounts', 'savings')";
          assertThat(queryRows(shard, "SELECT verify_heapam(oid) FROM " + tables)).isEmpty();
          queryRows(
              shard,
              "SELECT bt_index_check(indexrelid, heapallindexed => true) FROM pg_index"
                  + " WHERE indrelid IN (SELECT oid FROM %s)".formatted(tables));
        }
      }
    } finally {
      cluster.close();
    }
  }

  @Test
  @Order(1)
  void keepsSnapshotsAcrossAnXidWraparound() throws Exception {
    try (Connection shard = cluster.openShardConnection("shard-1");
        Connection longReader = bank.openConnection(0)) {
      beginAtTimestamp(longReader);
      assertThat(queryLong(shard, SELECT_NEXT_XID)).isLessThan(WRAPAROUND_XID);
      while (queryLong(shard, SELECT_NEXT_XID) < WRAPAROUND_XID + 200) {
        bank.runBeside(
            bank::transferBetweenAccounts,
            20,
            reader -> {
              assertThat(queryLong(reader, SELECT_TOTAL)).isZero();
              executeSql(reader, BEGIN);
              long first = readBalance(reader, 0);
              assertThat(queryLong(reader, SELECT_TOTAL + " WHERE id <> ?", bank.getKey(0)))
                  .isEqualTo(-first);
              executeSql(reader, "COMMIT");
            });
      }
      assertThat(queryLong(longReader, "SELECT sum(abs(balance)) FROM accounts")).isZero();
    }
  }

  @Test
  void firstUsesAShardAfterItsHistoryHasEnded() throws Exception {
    try (Connection reader = bank.openConnection(0);
        Connection writer = bank.openConnection(0);
        Connection shard = cluster.openShardConnection("shard-1")) {
      beginAtTimestamp(reader);
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(4);
      while (System.nanoTime() - endNanos < 0) {
        executeSql(writer, formatUpdate("accounts", bank.getKey(1), 1));
        Thread.sleep(5);
      }
      executeSql(shard, "VACUUM");
      executeSql(writer, "CREATE TABLE unrelated (id int)");

      assertThat(readBalance(reader, 1)).isZero();
      executeSql(reader, formatUpdate("accounts", bank.getKey(2), 1));
      assertSqlState("40001", reader, formatUpdate("accounts", bank.getKey(1), 1));
    }
  }

  /** The pause precedes the proxy's requests to the other shards, and outlasts their history. */
  @Test
  void keepsItsSnapshotWhileItsProxyIsPaused() throws Exception {
    List<Long> proxyPids = List.of(cluster.getPid("proxy-0"));
    try (Connection reader = bank.openConnection(0);
        Connection writer = bank.openConnection(1)) {
      beginAtTimestamp(reader);
      executeSql(reader, "COMMIT", BEGIN);
      readBalance(reader, 0);
      Signals.sendSignal("STOP", proxyPids);
      try {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
        while (System.nanoTime() - endNanos < 0) {
          executeSql(writer, formatUpdate("accounts", bank.getKey(1), 1));
          Thread.sleep(5);
        }
      } finally {
        Signals.sendSignal("CONT", proxyPids);
      }

      assertThat(readBalance(reader, 1)).isZero();
    }
  }

  @Test
  void needsNoShardThatItDoesNotUse() throws Exception {
    try (Connection reader = bank.openConnection(0);
        Connection writer = bank.openConnection(0)) {
      beginAtTimestamp(reader);
      executeSql(reader, "COMMIT");
      String pausedAgent = cluster.getConfig().getNode("shard-2").agent();
      cluster.pauseNode(pausedAgent);
      try {
        beginAtTimestamp(reader);
        executeSql(writer, formatUpdate("accounts", bank.getKey(1), 1));
        assertThat(readBalance(reader, 1)).isZero();
      } finally {
        cluster.resumeNode(pausedAgent);
      }
    }
  }

  @Test
  void readsTheBucketsThatHaveNotMoved() throws Exception {
    String bucket = Integer.toString(Buckets.hashInteger(bank.getKey(1)));
    try (Connection reader = bank.openConnection(0)) {
      beginAtTimestamp(reader);
      cluster.runCommand("bucket", "move", bucket, "--to", "shard-2");

      assertThat(readBalance(reader, 2)).isZero();
      assertSqlState("40001", reader, "SELECT * FROM accounts WHERE id = " + bank.getKey(1));
    } finally {
      cluster.runCommand("bucket", "move", bucket, "--to", "shard-1");
    }
  }

  @Test
  void seesAReferenceWriteOnAllShardsOrOnNone() throws Exception {
    try (Connection connection = bank.openConnection(0)) {
      executeSql(
          connection,
          "CREATE TABLE rates (id int PRIMARY KEY, rate int UNIQUE) WITH (reference = true)",
          "INSERT INTO rates VALUES (1, 0)",
          "ALTER TABLE savings ADD FOREIGN KEY (balance) REFERENCES rates (rate) ON UPDATE CASCADE");
    }
    String countRates =
        "SELECT count(DISTINCT r.rate) FROM accounts a JOIN rates r ON r.rate >= a.visits";
    bank.runBeside(
        writer -> executeSql(writer, "UPDATE rates SET rate = rate + 1"),
        30,
        reader -> {
          assertThat(queryLong(reader, countRates)).isOne();
          assertThat(queryLong(reader, "SELECT max(balance) - min(balance) FROM savings")).isZero();
          executeSql(reader, BEGIN);
          long rate = queryLong(reader, "SELECT rate FROM rates");
          assertThat(queryLong(reader, "SELECT count(*) FROM savings WHERE balance <> ?", rate))
              .isZero();
          executeSql(reader, "COMMIT");
        });
  }

  @Test
  void longTransactionsLeaveBackendsToBatches() throws Exception {
    var readers = new ArrayList<Connection>();
    try (Connection writer = bank.openConnection(0)) {
      for (int index = 0; index < 5; index++) {
        readers.add(bank.openConnection(0));
        beginAtTimestamp(readers.getLast());
        executeSql(writer, formatUpdate("accounts", bank.getKey(1), 1));
        // Each transaction would get a holder of its own.
        Thread.sleep(800);
      }
      for (int index = 0; index < readers.size(); index++) {
        assertThat(readBalance(readers.get(index), 1)).isEqualTo(index);
      }
    } finally {
      for (Connection reader : readers) {
        reader.close();
      }
    }
  }

  /**
   * The build waits for the snapshots that it finds, so it overlooks one that is imported later.
   */
  @ParameterizedTest
  @ValueSource(strings = {"REPEATABLE READ", "SERIALIZABLE"})
  void concurrentIndexBuildHidesNoRowFromALateImporter(String isolation) throws Exception {
    String keyCondition = " WHERE id = " + bank.getKey(1);
    try (Connection reader = bank.openConnection(0);
        Connection writer = bank.openConnection(0);
        Connection shard = cluster.openShardConnection("shard-1")) {
      executeSql(
          writer,
          "CREATE TABLE lines (id int, code int) WITH (shard_key = 'id')",
          "INSERT INTO lines VALUES (%d, 7)".formatted(bank.getKey(1)));
      executeSql(reader, "SET enable_seqscan = off", "BEGIN ISOLATION LEVEL " + isolation);
      executeSql(reader, "SELECT 1");
      executeSql(writer, "DELETE FROM lines" + keyCondition);
      Future<?> build =
          bank.startTask(
              0, builder -> executeSql(builder, "CREATE INDEX CONCURRENTLY ON lines (code)"));
      String selectPhase = "SELECT max(phase) FROM pg_stat_progress_create_index";
      waitUntil(
          "the build waits for old snapshots",
          () -> "waiting for old snapshots".equals(queryString(shard, selectPhase)));

      assertThat(readBalance(reader, 1)).isZero();
      // The build would end within this time if it did not wait for the importer.
      Thread.sleep(2000);
      assertThat(queryLong(reader, "SELECT count(*) FROM lines" + keyCondition + " AND code = 7"))
          .isOne();
      executeSql(reader, "COMMIT");
      build.get();
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void takesACutAfterAFailedSelfTest() throws Exception {
    try (Connection shard = cluster.openShardConnection("shard-2")) {
      executeSql(shard, "ALTER TABLE kiloshard.snapshot_test ADD CHECK (false) NOT VALID");
    }
    cluster.killNode(cluster.getConfig().getNode("shard-2").agent());
    waitUntil(
        "status names the shard",
        () -> cluster.runCommand("status").contains("shard-2 cannot construct snapshots"));
    double cutCount = countCuts();

    concurrentIndexBuildHidesNoRowFromALateImporter("REPEATABLE READ");

    assertThat(countCuts()).isGreaterThan(cutCount);
  }

  /** A cluster that has just started, or is overloaded, can lack a clock and take a cut. */
  private void beginAtTimestamp(Connection connection) {
    waitUntil(
        "a transaction begins without a cut",
        () -> {
          double cutCount = countCuts();
          executeSql(connection, "ROLLBACK", BEGIN);
          readBalance(connection, 0);
          return countCuts() == cutCount;
        });
  }

  private long readBalance(Connection connection, int shardIndex) throws SQLException {
    return queryLong(
        connection, "SELECT balance FROM accounts WHERE id = ?", bank.getKey(shardIndex));
  }

  private static double countCuts() throws Exception {
    return cluster.sumMetric(Role.PROXY, "kiloshard_proxy_statement_cuts_total");
  }
}
