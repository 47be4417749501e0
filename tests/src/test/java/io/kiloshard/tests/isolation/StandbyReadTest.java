package io.kiloshard.tests.isolation;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static io.kiloshard.tests.isolation.BalanceQueries.assertZeroTotal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.cpu.ProcessScheduling;
import io.kiloshard.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code kiloshard.read_from = 'standby'} gives the primary's answers. */
class StandbyReadTest {
  private static final int SHARD_COUNT = 3;
  private static final String USE_STANDBY = "SET kiloshard.read_from = 'standby'";
  private static final String SELECT_TOTAL = "SELECT sum(balance) FROM accounts";
  private static final String SELECT_REPORT_PID =
      "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query ~ 'generate_series.*accounts|accounts.*generate_series' AND pid <> pg_backend_pid()";

  private static TestCluster cluster;

  private final Bank bank = new Bank(cluster);

  StandbyReadTest() throws SQLException {}

  @BeforeAll
  static void startCluster() {
    cluster = BalanceQueries.configureCluster().withShards(SHARD_COUNT).withStandbys(1).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void waitForStandbys() throws SQLException {
    waitUntil(
        "no shard is degraded",
        () ->
            cluster
                .getStatus()
                .get("shards")
                .valueStream()
                .noneMatch(shard -> shard.get("degraded").asBoolean()));
    try (Connection reader = openReader()) {
      waitUntil(
          "all standbys serve reads", () -> countStandbys(reader, SELECT_TOTAL) == SHARD_COUNT);
    }
  }

  static List<String> listScriptsWithoutWrites() {
    return BalanceQueries.listScripts().stream()
        .filter(script -> !script.contains("INSERT"))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listScriptsWithoutWrites")
  void querySeesWholeTransfers(String script) throws Exception {
    readBesideTransfers(script, 30);
  }

  /** A standby does not know the parents of the subtransactions of a commit that it must hide. */
  @Test
  void queryHidesTheSubtransactionsOfLaterCommits() throws Exception {
    readBesideTransfers(SELECT_TOTAL, 600);
  }

  @Test
  void queryOfOneShardSeesAcknowledgedAndOwnWrites() throws SQLException {
    String selectBalance = "SELECT balance FROM accounts WHERE id = " + bank.getKey(0);
    try (Connection writer = openReader();
        Connection reader = openReader()) {
      for (int total = 1; total <= 50; total++) {
        executeSql(writer, "BEGIN", Bank.formatUpdate("accounts", bank.getKey(0), 1));
        assertThat(queryLong(writer, selectBalance)).isEqualTo(total);
        executeSql(writer, "COMMIT");
        assertThat(queryLong(reader, total % 2 == 0 ? selectBalance : SELECT_TOTAL))
            .isEqualTo(total);
      }
      waitUntil("a standby serves the query", () -> countStandbys(reader, selectBalance) == 1);
    }
  }

  @Test
  void primaryServesReadsWhileReplayIsPaused() throws Exception {
    try (Connection standby = cluster.openShardConnection(findStandbyName());
        Connection reader = openReader()) {
      executeSql(standby, "SELECT pg_wal_replay_pause()");
      try {
        waitUntil(
            "replay is paused",
            () -> queryString(standby, "SELECT pg_get_wal_replay_pause_state()").equals("paused"));
        executeSql(reader, Bank.formatUpdate("accounts", bank.getKey(0), 7));
        assertThat(queryLong(reader, SELECT_TOTAL)).isEqualTo(7);
        assertThat(countStandbys(reader, SELECT_TOTAL)).isLessThan(SHARD_COUNT);
      } finally {
        executeSql(standby, "SELECT pg_wal_replay_resume()");
      }
    }
  }

  @Test
  void primaryCompletesTheReportOfASilentStandby() throws Exception {
    String standbyName = findStandbyName();
    Future<?> report = startEndlessReport();
    cluster.pauseNode(standbyName);
    try {
      report.get();
    } finally {
      cluster.resumeNode(standbyName);
    }
    waitUntilReportEnds(standbyName);
  }

  @Test
  void primaryCompletesTheReportOfAKilledStandby() throws Exception {
    Future<?> report = startEndlessReport();
    cluster.killNode(findStandbyName());
    report.get();
  }

  @Test
  void reportDelaysNeitherASchemaChangeNorItsReplay() throws Exception {
    Future<?> report = startEndlessReport();
    try (Connection connection = bank.openConnection(0)) {
      executeSql(connection, "ALTER TABLE accounts ADD COLUMN note text");
    }
    waitUntilReplayed();
    finishReport(report);
    // PostgreSQL itself would have ended the report after 30 s.
    assertThat(cluster.readLog(findStandbyName())).doesNotContain("due to conflict with recovery");
  }

  @Test
  void reportDoesNotPreventASwitchover() throws Exception {
    Future<?> report = startEndlessReport();
    cluster.runCommand("shard", "switchover", "shard-0");
    report.get();
  }

  @Test
  void failoverEndsNoReport() throws Exception {
    Future<?> report = startEndlessReport();
    String primaryName = getFirstShard().get("primary").asText();
    cluster.crashNode(primaryName);
    try {
      report.get();
    } finally {
      cluster.startNode(primaryName);
    }
  }

  @Test
  void vacuumRemovesNoRowThatAReportNeeds() throws Exception {
    String standbyName = findStandbyName();
    Future<?> report = startEndlessReport();
    try (Connection connection = bank.openConnection(0);
        Connection standby = cluster.openShardConnection(standbyName)) {
      long pid = queryLong(standby, SELECT_REPORT_PID);
      // The report pins a page of the other table.
      executeSql(connection, "DELETE FROM savings", "VACUUM (TRUNCATE false) savings");
      waitUntilReplayed();
      assertThat(queryRows(standby, SELECT_REPORT_PID))
          .containsExactly(List.of(Long.toString(pid)));
    } finally {
      finishReport(report);
    }
  }

  @Test
  void reportContinuesAtIdlePriority() throws Exception {
    Future<?> report = startEndlessReport();
    try (Connection standby = cluster.openShardConnection(findStandbyName())) {
      int pid = (int) queryLong(standby, SELECT_REPORT_PID);
      try {
        assumeTrue(ProcessScheduling.canLeaveIdlePolicy(pid));
        waitUntil(
            "the policy is SCHED_IDLE",
            () ->
                Files.readString(Path.of("/proc/" + pid + "/stat")).split(" ", -1)[40].equals("5"));
      } finally {
        finishReport(report);
      }
    }
  }

  @Test
  void timeoutEndsTheQueryOnTheStandby() throws Exception {
    try (Connection reader = openReader()) {
      String sql = formatEndlessReport();
      executeSql(reader, "SET statement_timeout = 500");
      waitUntil("the query times out", () -> tryExecuteSql(reader, sql).equals("57014"));
    }
    waitUntilReportEnds(findStandbyName());
  }

  @Test
  void oldSnapshotFileOfAStandbyIsDeleted() throws IOException {
    Path directory =
        cluster.getConfig().getNodeDirectory(findStandbyName()).resolve("pg_snapshots");
    Path standbyFile;
    try (var files = Files.newDirectoryStream(directory, "FFFFFFFF-*-*")) {
      standbyFile = files.iterator().next();
    }
    Path recentFile = Files.createFile(directory.resolve("FFFFFFFF-FFFF-1"));
    // These have the names of a primary's file and of a real export.
    Path primaryFile = Files.createFile(directory.resolve("FFFFFFFF-FFFF"));
    Path exportFile = Files.createFile(directory.resolve("0000FFFF-0000FFFF-1"));
    for (Path file : List.of(primaryFile, exportFile, standbyFile)) {
      Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofHours(2))));
    }

    waitUntil("the old file is deleted", () -> Files.notExists(standbyFile));

    assertThat(List.of(recentFile, primaryFile, exportFile)).allMatch(Files::exists);
  }

  @Test
  void sequencesAndErrorsAreThoseOfThePrimary() throws SQLException {
    try (Connection reader = openReader()) {
      executeSql(
          reader,
          "CREATE SEQUENCE numbers",
          "CREATE TABLE notes (id int)",
          "INSERT INTO notes VALUES (nextval('numbers'))");
      assertThat(queryLong(reader, "SELECT last_value FROM numbers, notes")).isEqualTo(1);
      assertSqlState("22012", reader, "SELECT sum(1 / balance) FROM accounts");
    }
  }

  @Test
  void settingIsValidatedAndCanBeAConnectionOption() throws SQLException {
    var properties = new Properties();
    properties.setProperty("options", "-c kiloshard.read_from=Standby");
    try (Connection connection = cluster.openConnection(0, properties)) {
      assertThat(queryString(connection, "SHOW kiloshard.read_from")).isEqualTo("standby");
      assertSqlState("22023", connection, "SET kiloshard.read_from = 'replica'");
    }
    try (Connection reader = openReader()) {
      executeSql(reader, "RESET kiloshard.read_from");
      assertThat(queryString(reader, "SELECT current_setting('kiloshard.read_from')"))
          .isEqualTo("primary");
      assertThat(countStandbys(reader, SELECT_TOTAL)).isZero();
    }
  }

  private void readBesideTransfers(String script, int standbyReadCount) throws Exception {
    double expectedCount = countStandbyReads() + standbyReadCount;
    bank.runBeside(
        this::transferInSubtransaction,
        1,
        connection -> {
          executeSql(connection, USE_STANDBY);
          waitUntil(
              "standbys have served " + standbyReadCount + " reads",
              () -> {
                for (int index = 0; index < standbyReadCount / 6; index++) {
                  assertZeroTotal(connection, script);
                }
                return countStandbyReads() >= expectedCount;
              });
        });
  }

  /** A savepoint before a shard's first write makes the standby's snapshots overflow. */
  private void transferInSubtransaction(Connection connection) throws SQLException {
    int first = bank.drawKey();
    int second = bank.drawKey();
    executeSql(
        connection,
        "BEGIN",
        Bank.formatUpdate("accounts", Math.min(first, second), -1),
        "SAVEPOINT second_half",
        Bank.formatUpdate("accounts", Math.max(first, second), 1),
        "COMMIT");
  }

  /** Returns a query that is short everywhere but on the present standby of the first shard. */
  private String formatEndlessReport() throws SQLException {
    try (Connection standby = cluster.openShardConnection(findStandbyName())) {
      return """
          SELECT sum(balance) FROM accounts
           WHERE id = %d AND (SELECT count(*) FROM (SELECT generate_series(1, id + CASE WHEN pg_is_in_recovery()
                    AND pg_postmaster_start_time() = '%s' THEN 1000000000000 ELSE 0 END)) AS numbers) > 0
          """
          .formatted(bank.getKey(0), queryString(standby, "SELECT pg_postmaster_start_time()"));
    }
  }

  /** Returns once the standby runs the report, which then can only end on the primary. */
  private Future<?> startEndlessReport() throws SQLException {
    String sql = formatEndlessReport();
    var report = new AtomicReference<Future<?>>(CompletableFuture.allOf());
    try (Connection standby = cluster.openShardConnection(findStandbyName())) {
      waitUntil(
          "the standby runs the report",
          () -> {
            if (report.get().isDone()) {
              report.get().get();
              report.set(
                  bank.startTask(
                      0,
                      connection -> {
                        executeSql(connection, USE_STANDBY, "SET statement_timeout = '60s'");
                        assertZeroTotal(connection, sql);
                      }));
            }
            return !queryRows(standby, SELECT_REPORT_PID).isEmpty();
          });
    }
    return report.get();
  }

  /** Each cancellation on the standby makes the primary run the report. */
  private static void finishReport(Future<?> report) throws Exception {
    try (Connection standby = cluster.openShardConnection(findStandbyName())) {
      waitUntil(
          "the report has ended",
          () -> {
            executeSql(
                standby, SELECT_REPORT_PID.replace("SELECT pid", "SELECT pg_cancel_backend(pid)"));
            return report.isDone();
          });
    }
    report.get();
  }

  private static void waitUntilReplayed() throws SQLException {
    try (Connection primary = cluster.openShardConnection(getFirstShard().get("primary").asText());
        Connection standby = cluster.openShardConnection(findStandbyName())) {
      String lsn = queryString(primary, "SELECT pg_current_wal_insert_lsn()");
      waitUntil(
          "the standby has replayed " + lsn,
          () ->
              queryString(standby, "SELECT pg_last_wal_replay_lsn() >= ?::pg_lsn", lsn)
                  .equals("t"));
    }
  }

  private static void waitUntilReportEnds(String standbyName) throws SQLException {
    try (Connection standby = cluster.openShardConnection(standbyName)) {
      waitUntil(
          "the standby has ended the report",
          () -> queryRows(standby, SELECT_REPORT_PID).isEmpty());
    }
  }

  private Connection openReader() throws SQLException {
    Connection connection = bank.openConnection(0);
    executeSql(connection, USE_STANDBY);
    return connection;
  }

  private static JsonNode getFirstShard() {
    return cluster.getStatus().at("/shards/0");
  }

  private static String findStandbyName() {
    return getFirstShard().get("primary").asText().equals("shard-0")
        ? "shard-0-standby-0"
        : "shard-0";
  }

  private static int countStandbys(Connection connection, String query) throws SQLException {
    String label = "Standby Reads: ";
    return queryRows(connection, "EXPLAIN ANALYZE " + query).stream()
        .map(List::getFirst)
        .filter(line -> line.startsWith(label))
        .mapToInt(line -> Integer.parseInt(line.substring(label.length())))
        .sum();
  }

  private static double countStandbyReads() throws IOException, InterruptedException {
    return cluster.sumMetric(
        Role.AGENT, "kiloshard_agent_timestamp_reads_total{outcome=\"standby\"");
  }
}
