package io.kiloshard.tests.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.sql.syntax.StatementSplitter;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import io.kiloshard.tests.harness.TransferLoad;
import io.kiloshard.tests.query.DifferentialFixture.ConnectionPair;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Queries whose rows go from agent to agent, in a cluster whose limits make small ones do that. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExchangeTest {
  private static final int ROW_COUNT = 4_000;
  private static final List<String> AGENT_NAMES = List.of("agent-0", "agent-1");

  /** Its 500 kB exceed the memory of an agent. The sum of the result is {@link #ROW_COUNT}. */
  private static final String GROUPS = "SELECT count(*) AS n FROM events GROUP BY payload";

  /** Its second stage takes 40 s of sleep. */
  private static final String SLOW_QUERY =
      "SELECT count(*), pg_sleep(0.01 + count(*) * 0) FROM events GROUP BY payload";

  private final TestCluster cluster =
      TestCluster.builder()
          .withSetting(Setting.INTERMEDIATE_RESULT_BYTES, 1 << 10)
          .withSetting(Setting.EXCHANGE_MEMORY_BYTES, 256 << 10)
          .withSetting(Setting.EXCHANGE_SPILL_BYTES, 8 << 20)
          .withUser("reader", "secret", AccessLevel.READ_ONLY)
          .start();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final DifferentialFixture fixture;

  ExchangeTest() throws SQLException, IOException {
    fixture = new DifferentialFixture(cluster, "differential");
    try (ConnectionPair pair = fixture.openConnections();
        Connection connection = cluster.openConnection()) {
      // The other tables seem large, so that both broadcasts and repartitions occur.
      Sql.executeSql(pair.cluster(), "ANALYZE buyers, coupons, products, regions");
      Sql.executeSql(
          connection,
          "CREATE TABLE events (id int PRIMARY KEY, next_id int, payload text) WITH (shard_key = 'id')");
      var rows = new StringBuilder();
      for (int id = 1; id <= ROW_COUNT; id++) {
        rows.append("%d\t%d\t%0100d\n".formatted(id, id + 1, id));
      }
      Sql.copyText(connection, "COPY events FROM STDIN", rows.toString());
    }
  }

  @AfterAll
  void stopCluster() {
    executor.shutdownNow();
    fixture.close();
    cluster.close();
  }

  @AfterEach
  void waitUntilAgentsHoldNothing() {
    Polling.waitUntil(
        "the agents hold no exchange",
        () -> sumGauge("spill_bytes") == 0 && sumGauge("memory_bytes") == 0);
  }

  static List<String> readStatements() throws IOException {
    return StatementSplitter.splitStatements(DifferentialFixture.readResource("exchanges.sql"));
  }

  @ParameterizedTest
  @MethodSource("readStatements")
  void listedStatementMatchesPostgres(String sql) throws SQLException {
    try (ConnectionPair pair = fixture.openConnections()) {
      assertThat(pair.assertSameOutcome(sql, false).status()).isEqualTo("rows");
      assertThat(Sql.queryRows(pair.cluster(), "EXPLAIN " + sql)).contains(List.of("Exchange"));
    }
  }

  /** A rare join has a partition or a broadcast beyond the tiny limit. */
  @Test
  void generatedStatementsMatchPostgresWhileBucketsMove() throws Exception {
    new DifferentialRun(cluster, fixture, false).compareWhileMoving(400, 4, 4);
  }

  @Test
  @Tag("long")
  @Timeout(3_600)
  void manyGeneratedStatementsMatchPostgresWhileBucketsMove() throws Exception {
    new DifferentialRun(cluster, fixture, false).compareWhileMoving(6_000, 6, 60);
  }

  @Test
  void joinsAndInsertsMoreRowsThanAnAgentsMemoryHolds() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      Sql.executeSql(
          connection,
          "CREATE TABLE copies (id int, payload text) WITH (shard_key = 'id')",
          "BEGIN");
      assertThat(
              Sql.executeUpdate(
                  connection,
                  "INSERT INTO copies SELECT a.id, a.payload || b.payload FROM events a JOIN events b ON b.id = a.next_id"))
          .isEqualTo(ROW_COUNT - 1);
      // The exchange reads the transaction's own rows.
      assertThat(Sql.queryLong(connection, "SELECT count(DISTINCT payload) FROM copies"))
          .isEqualTo(ROW_COUNT - 1);
      Sql.executeSql(connection, "ROLLBACK");
    }
  }

  @Test
  void usesTheSnapshotAndTheSettingsOfAReadOnlyTransaction() throws SQLException {
    try (Connection reader = cluster.openConnection();
        Connection writer = cluster.openConnection()) {
      Sql.executeSql(
          reader,
          "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
          "SET LOCAL TimeZone = 'Asia/Tokyo'",
          "SELECT 1");
      Sql.executeSql(writer, "INSERT INTO events VALUES (0, 0, '')");
      try {
        assertThat(
                Sql.queryRows(
                    reader,
                    "SELECT sum(n), min(t) FROM (SELECT count(*) AS n, to_timestamp(count(*))::text AS t FROM events GROUP BY payload) g"))
            .containsExactly(List.of(Integer.toString(ROW_COUNT), "1970-01-01 09:00:01+09"));
      } finally {
        Sql.executeSql(writer, "DELETE FROM events WHERE id = 0");
      }
    }
  }

  /** The filter seems selective, so the first plan broadcasts more than an agent can hold. */
  @Test
  void repartitionsAfterABroadcastHasProvedTooLarge() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      String filter = "b.id + 0 = b.id AND b.next_id + 0 = b.next_id";
      String sql =
          "SELECT count(*) FROM events a JOIN events b ON b.id = a.next_id WHERE a.payload < b.payload AND "
              + filter;
      assertThat(Sql.queryRows(connection, "EXPLAIN " + sql).toString())
          .doesNotContain("Repartition");
      assertThat(Sql.queryLong(connection, sql)).isEqualTo(ROW_COUNT - 1);
    }
  }

  @Test
  void dividesTheRowsOfAFrequentJoinKey() throws SQLException {
    String join =
        " FROM (SELECT id, least(id, 2) AS parent_id, payload FROM events) a LEFT JOIN events b ON b.id = a.parent_id";
    try (Connection connection = cluster.openConnection()) {
      assertThat(Sql.queryRows(connection, "SELECT a.id, a.payload < b.payload" + join))
          .hasSize(ROW_COUNT)
          .doesNotHaveDuplicates();
      assertThat(
              Sql.queryRows(
                  connection,
                  "SELECT a.parent_id, count(*), sum(a.id), max(length(a.payload || b.payload))"
                      + join
                      + " GROUP BY 1 ORDER BY 1"))
          .containsExactly(List.of("1", "1", "1", "200"), List.of("2", "3999", "8001999", "200"));
    }
  }

  @Test
  void appliesTheClientsPrivileges() throws SQLException {
    var login = new Properties();
    login.setProperty("user", "reader");
    login.setProperty("password", "secret");
    try (Connection owner = cluster.openConnection();
        Connection reader = cluster.openConnection(0, login)) {
      assertThat(Sql.queryRows(reader, GROUPS)).hasSize(ROW_COUNT);
      Sql.executeSql(owner, "REVOKE SELECT ON events FROM kiloshard_read_only");
      Sql.assertSqlState("42501", reader, GROUPS);
    }
  }

  @Test
  void allStagesReadOneStateBesideTransfers() throws Exception {
    try (TransferLoad load = TransferLoad.start(cluster, new Properties());
        Connection connection = cluster.openConnection()) {
      load.waitForProgress();
      String sql =
          """
          SELECT count(*), sum(a.balance), count(*) FILTER (WHERE a.balance <> b.balance)
          FROM accounts a JOIN (SELECT account_id + 0 AS id, balance FROM accounts) b ON b.id = a.account_id""";
      assertThat(Sql.queryRows(connection, "EXPLAIN " + sql)).contains(List.of("Exchange"));
      for (int index = 0; index < 20; index++) {
        assertThat(Sql.queryRows(connection, sql)).containsExactly(List.of("200", "0", "0"));
      }
      checkExchangeAfterOverflowInTransaction(connection);
      assertThat(load.getErrors()).isEmpty();
    }
  }

  /** The unsharded table has no estimate, so the cut begins before the exchange is chosen. */
  private void checkExchangeAfterOverflowInTransaction(Connection connection) throws SQLException {
    Sql.executeSql(connection, "CREATE TABLE remainders (value bigint)");
    Sql.executeSql(
        connection,
        IntStream.range(0, 400)
            .mapToObj(value -> "(" + value + ")")
            .collect(joining(", ", "INSERT INTO remainders VALUES ", "")));
    String sql =
        "SELECT count(*), sum(balance) FROM remainders JOIN accounts ON value = abs(account_id % 400)";
    for (int index = 0; index < 10; index++) {
      Sql.executeSql(connection, "BEGIN", "INSERT INTO remainders VALUES (-1)");
      assertThat(Sql.queryRows(connection, sql)).containsExactly(List.of("200", "0"));
      Sql.executeSql(connection, "ROLLBACK");
    }
  }

  @Test
  void refusesRowsBeyondTheSpillQuota() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      assertLimitError(
          connection, "SELECT DISTINCT repeat(payload, 100) FROM events", "exchange_spill_bytes");
    }
  }

  @Test
  void refusesOnePartitionBeyondTheMemoryLimit() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      assertLimitError(
          connection, "SELECT rank() OVER (ORDER BY payload) FROM events", "exchange_memory_bytes");
      assertLimitError(
          connection,
          "SELECT rank() OVER (PARTITION BY next_id < 0 ORDER BY payload) FROM events",
          "exchange_memory_bytes");
    }
  }

  @Test
  void cancelEndsTheTasks() throws Exception {
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      Future<?> query = startSlowQuery(statement);
      statement.cancel();
      assertThatThrownBy(query::get)
          .cause()
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("57014"));
      waitUntilAgentsHoldNothing();
      assertThat(countSleepingBackends()).isZero();
    }
  }

  @Test
  void disconnectEndsTheTasks() throws Exception {
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      startSlowQuery(statement);
      connection.abort(executor);
      Polling.waitUntil("no task runs", () -> countSleepingBackends() == 0);
    }
  }

  @Test
  void closingACursorReleasesItsRows() throws Exception {
    try (Connection connection = cluster.openConnection()) {
      openCursor(connection);
      assertThat(sumGauge("spill_bytes")).isPositive();
      connection.rollback();
      waitUntilAgentsHoldNothing();
    }
  }

  @Test
  void proxyCrashReleasesItsRows() throws Exception {
    try (Connection connection = cluster.openConnection(0)) {
      openCursor(connection);
      cluster.killNode("proxy-0");
      waitUntilAgentsHoldNothing();
    } finally {
      cluster.waitUntilReady();
    }
  }

  @Test
  void agentCrashBetweenTwoFetchesIsAnError() throws Exception {
    try (Connection connection = cluster.openConnection()) {
      ResultSet rows = openCursor(connection);
      AGENT_NAMES.forEach(cluster::killNode);
      cluster.waitUntilReady();
      assertThatThrownBy(
              () -> {
                while (rows.next()) {
                  rows.getString(1);
                }
              })
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"));
    }
  }

  @Test
  void agentCrashDuringAStageIsAnError() throws Exception {
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      Future<?> query = startSlowQuery(statement);
      cluster.killNode("agent-1");
      assertThatThrownBy(query::get)
          .cause()
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isIn("40001", "53000"));
      cluster.waitUntilReady();
      assertThat(Sql.queryRows(connection, GROUPS)).hasSize(ROW_COUNT);
    }
  }

  /** Returns a result of 4 MB in a few parts, of which the proxy has read only the start. */
  private static ResultSet openCursor(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    statement.setFetchSize(1);
    return statement.executeQuery(
        "SELECT repeat(count(*)::text, 40000) FROM events GROUP BY next_id % 50");
  }

  private Future<?> startSlowQuery(Statement statement) {
    Future<?> query = executor.submit(() -> statement.execute(SLOW_QUERY));
    Polling.waitUntil("the second stage runs", () -> countSleepingBackends() > 0);
    return query;
  }

  private int countSleepingBackends() throws SQLException {
    return cluster
        .queryShards("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
        .size();
  }

  private double sumGauge(String name) throws IOException, InterruptedException {
    double sum = 0;
    for (String agentName : AGENT_NAMES) {
      String line =
          cluster
              .readMetrics(agentName)
              .lines()
              .filter(candidate -> candidate.startsWith("kiloshard_exchange_" + name))
              .findFirst()
              .orElseThrow();
      sum += Double.parseDouble(line.substring(line.lastIndexOf(' ')));
    }
    return sum;
  }

  private static void assertLimitError(Connection connection, String sql, String settingName) {
    assertThatThrownBy(() -> Sql.executeSql(connection, sql))
        .hasMessageContaining(settingName)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("54000"));
  }
}
