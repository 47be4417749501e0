package io.kiloshard.tests.monitoring;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static io.kiloshard.tests.harness.Sql.tryExecuteSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The statistics views and their functions cover all proxies and shards. A loaded host can make a
 * node miss one gathering, so the tests repeat a query until it has the expected rows.
 */
class ClusterActivityTest {
  private static final String PASSWORD = "activity-password";
  private static TestCluster cluster;

  private final List<Connection> connections = new ArrayList<>();
  private final Connection operator = openConnection(0, new Properties());

  ClusterActivityTest() throws SQLException {}

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.builder()
            .withShards(2)
            .withAgents(2)
            .withProxies(2)
            .withUser("shop", PASSWORD, AccessLevel.APPLICATION)
            .withUser("analyst", PASSWORD, AccessLevel.READ_ONLY)
            .start();
    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE accounts (id int PRIMARY KEY, balance int) WITH (shard_key = 'id')",
          "INSERT INTO accounts SELECT id, id FROM generate_series(1, 100) id",
          "CREATE TABLE notes (id int PRIMARY KEY) WITH (shard_key = 'id')");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void closeConnections() throws SQLException {
    for (Connection connection : connections) {
      connection.abort(Runnable::run);
    }
  }

  @Test
  void showsRowWaitsAcrossProxiesAndEndsThemWithTheBlocker() throws Exception {
    Connection holder = openUserConnection(0, "shop");
    Connection first = openUserConnection(1, "shop");
    Connection second = openUserConnection(1, "shop");
    String holderPid = getPid(holder);
    String firstPid = getPid(first);
    String secondPid = getPid(second);
    String update = "UPDATE accounts SET balance = balance + 1 WHERE id = 7";
    String shardName = findShardName(7);
    executeSql(holder, "BEGIN", update);
    String waits =
        "SELECT state, query, wait_event_type, wait_shard, shards, proxy, pg_blocking_pids(pid) FROM pg_stat_activity WHERE pid = ";
    String shards = "{" + shardName + "}";

    var firstWait = startStatement(first, update);
    waitForRow(
        waits + firstPid,
        "active",
        update,
        "Lock",
        shardName,
        shards,
        "proxy-1",
        "{" + holderPid + "}");
    var secondWait = startStatement(second, update);
    waitForRow(
        waits + secondPid,
        "active",
        update,
        "Lock",
        shardName,
        shards,
        "proxy-1",
        "{" + firstPid + "}");
    waitForRow(
        "SELECT state, shards, xact_start <= query_start AND query_start <= now() FROM pg_stat_activity WHERE pid = "
            + holderPid,
        "idle in transaction",
        shards,
        "t");
    waitForRow(
        """
        SELECT count(*) FILTER (WHERE granted AND mode = 'RowExclusiveLock' AND pid = %s), count(*) FILTER (WHERE NOT granted AND pid = %s)
          FROM pg_locks l JOIN pg_class c ON c.oid = l.relation JOIN pg_stat_activity USING (pid)
         WHERE relname = 'accounts' AND shard = '%s'"""
            .formatted(holderPid, secondPid, shardName),
        "1",
        "1");

    waitForRow("SELECT pg_cancel_backend(" + secondPid + ")", "t");
    assertThat(secondWait.get()).isEqualTo("57014");
    waitForRow(
        "SELECT pg_terminate_backend(blocker) FROM unnest(pg_blocking_pids(%s)) blocker"
            .formatted(firstPid),
        "t");
    assertThat(firstWait.get()).isEqualTo("success");
    assertThat(holder.isValid(30)).isFalse();
    assertThat(queryLong(second, "SELECT balance FROM accounts WHERE id = 7")).isEqualTo(8);
  }

  @Test
  void attributesAdvisoryLocksOnTheSharedBackendToTheirSessions() throws Exception {
    Connection holder = openUserConnection(0, "shop");
    Connection other = openUserConnection(0, "shop");
    Connection waiter = openUserConnection(1, "shop");
    String holderPid = getPid(holder);
    String waiterPid = getPid(waiter);
    executeSql(holder, "SELECT pg_advisory_lock(41)");
    executeSql(other, "SELECT pg_advisory_lock(42)");
    var wait = startStatement(waiter, "SELECT pg_advisory_lock(41)");

    waitForRow(
        "SELECT array_agg(pid ORDER BY granted), pg_blocking_pids(%s) FROM pg_locks WHERE locktype = 'advisory' AND objid = 41"
            .formatted(waiterPid),
        "{%s,%s}".formatted(waiterPid, holderPid),
        "{" + holderPid + "}");
    executeSql(holder, "SELECT pg_advisory_unlock(41)");
    assertThat(wait.get()).isEqualTo("success");
  }

  @Test
  void showsBlockerThatIsNoClient() throws Exception {
    Connection reader = openUserConnection(1, "shop");
    String readerPid = getPid(reader);
    try (Connection shard = cluster.openShardConnection("shard-1")) {
      executeSql(shard, "BEGIN", "LOCK TABLE notes");
      var read = startStatement(reader, "SELECT count(*) FROM notes");
      String blocker =
          " FROM pg_stat_activity WHERE pid = ANY (pg_blocking_pids(" + readerPid + "))";
      waitForRow("SELECT pid < 0, query, shards" + blocker, "t", "LOCK TABLE notes", "{shard-1}");
      waitForRow("SELECT pg_terminate_backend(pid)" + blocker, "f");
      executeSql(shard, "COMMIT");
      assertThat(read.get()).isEqualTo("success");
    }
  }

  @Test
  void usersSeeAndSignalOnlyTheirOwnSessions() throws SQLException {
    Connection shop = openUserConnection(1, "shop");
    Connection analyst = openUserConnection(0, "analyst");
    Connection colleague = openUserConnection(1, "analyst");
    String shopPid = getPid(shop);
    String colleaguePid = getPid(colleague);
    executeSql(shop, "SELECT 'card number' AS private_name");
    String session =
        "SELECT usename, query, num_nonnulls(state, client_addr, query_start, shards) FROM pg_stat_activity WHERE pid = ";

    waitForRow(analyst, session + shopPid, "shop", "<insufficient privilege>", "0");
    waitForRow(analyst, session + colleaguePid, "analyst", "SELECT pg_backend_pid()", "4");
    waitForRow(session + shopPid, "shop", "SELECT 'card number' AS private_name", "4");
    String statements =
        "SELECT count(*) > 0, bool_or(query LIKE '%private_name'), bool_or(queryid IS NOT NULL) FROM pg_stat_statements WHERE userid = 'shop'::regrole";
    waitForRow(analyst, statements, "t", "f", "f");
    waitForRow(statements, "t", "t", "t");
    for (String call : List.of("pg_cancel_backend(%s)", "pg_terminate_backend(%s)")) {
      Polling.waitUntil(
          "the signal is refused",
          () -> tryExecuteSql(analyst, "SELECT " + call.formatted(shopPid)).equals("42501"));
    }
    assertSqlState("42501", analyst, "SELECT pg_stat_statements_reset()");
    executeSql(
        analyst,
        "SELECT pg_cancel_backend(0), kiloshard.request_action('terminate %s')".formatted(shopPid));
    assertThat(shop.isValid(30)).isTrue();

    waitForRow(analyst, "SELECT pg_terminate_backend(" + colleaguePid + ")", "t");
    Polling.waitUntil("the connection is closed", () -> !colleague.isValid(30));
  }

  @Test
  void signalsExactlyTheSelectedSessions() throws SQLException {
    var properties = new Properties();
    properties.setProperty("ApplicationName", "leaking pool");
    List<Connection> pool = new ArrayList<>();
    // A reply carries at most 100 ordinary notices.
    for (int index = 0; index < 120; index++) {
      pool.add(openConnection(index % 2, properties));
    }
    Connection bystander = openUserConnection(1, "shop");
    String filter =
        " FROM pg_stat_activity WHERE application_name = 'leaking pool' AND pid <> pg_backend_pid()";

    waitForRow(
        "SELECT count(pg_terminate_backend(pid))%1$s AND (SELECT count(*)%1$s) = 120"
            .formatted(filter),
        "120");
    for (Connection connection : pool) {
      Polling.waitUntil("the connection is closed", () -> !connection.isValid(30));
    }
    assertThat(bystander.isValid(30)).isTrue();
    assertThat(queryWarnings(operator, "SELECT pg_cancel_backend(999999)"))
        .contains("PID 999999 is not a PostgreSQL backend process");
    assertSqlState("0A000", operator, "SELECT pg_cancel_backend(id) FROM accounts LIMIT 1");
  }

  @Test
  void sumsStatementsOverProxiesAndProtocols() throws SQLException {
    var simple = new Properties();
    simple.setProperty("preferQueryMode", "simple");
    Connection other = openConnection(1, simple);
    executeSql(
        other,
        "SELECT id AS counted FROM accounts WHERE id = 5",
        "select id as counted\nfrom accounts where id = -6");
    queryRows(operator, "SELECT id AS counted FROM accounts WHERE id = ?", 8);
    executeSql(other, "SELECT id AS counted FROM accounts WHERE balance > 97 AND 'secret' <> ''");
    assertSqlState("22012", other, "SELECT id / 0 AS counted FROM accounts");
    String totals = " FROM pg_stat_statements WHERE query ILIKE 'SELECT id % counted%'";

    waitForRow(
        "SELECT array_agg(ARRAY[calls, rows, mean_shards::int] ORDER BY calls), bool_and(min_exec_time BETWEEN 0.001 AND max_exec_time)"
            + totals,
        "{{1,3,2},{3,2,1}}",
        "t");
    waitForRow(
        "SELECT query" + totals + " AND calls = 1",
        "SELECT id AS counted FROM accounts WHERE balance > $1 AND $2 <> $3");
    executeSql(operator, "SELECT pg_stat_statements_reset()");
    waitForRow("SELECT count(*)" + totals, "0");
  }

  @Test
  void sumsServerCounters() {
    String query =
        "SELECT tup_inserted FROM pg_stat_database s JOIN pg_database d ON d.oid = datid WHERE s.datname = 'kiloshard'";
    Polling.waitUntil(
        "the counter equals the sum over the shards",
        () ->
            queryLong(operator, query)
                == cluster.queryShards(query).stream()
                    .mapToLong(row -> Long.parseLong(row.getFirst()))
                    .sum());
    waitForRow(
        "SELECT count(*), (SELECT count(*) FROM pg_stat_replication) FROM pg_stat_bgwriter, pg_stat_archiver, pg_stat_wal",
        "1",
        "0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"proxy-1", "agent-1", "agent-0", "shard-0"})
  void warnsOfNodeThatDoesNotAnswer(String nodeName) throws Exception {
    String query = "SELECT count(*) FROM pg_locks RIGHT JOIN pg_stat_activity USING (pid)";
    executeSql(operator, query);
    boolean isServer = nodeName.startsWith("shard");
    if (isServer) {
      cluster.stopNode(nodeName);
    } else {
      cluster.pauseNode(nodeName);
    }
    try {
      Polling.waitUntil(
          "the query succeeds with a warning",
          () -> queryWarnings(operator, query).stream().anyMatch(text -> text.contains(nodeName)));
    } finally {
      if (isServer) {
        cluster.startNode(nodeName);
      } else {
        cluster.resumeNode(nodeName);
      }
      cluster.waitUntilReady();
      Polling.waitUntil(
          "all nodes answer",
          () ->
              tryExecuteSql(operator, "SELECT count(*) FROM accounts").equals("success")
                  && queryWarnings(operator, query).isEmpty());
    }
  }

  @Test
  void joinsShardedTable() throws SQLException {
    executeSql(operator, "INSERT INTO notes VALUES (%s)".formatted(getPid(operator)));
    waitForRow(
        "SELECT state FROM pg_stat_activity JOIN notes ON id = pid WHERE pid = pg_backend_pid()",
        "active");
  }

  @Test
  void refusesTheViewsInsideFunctions() throws SQLException {
    String definition =
        "CREATE FUNCTION count_locks() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM pg_locks'";
    String sqlState = tryExecuteSql(operator, definition);
    assertThat(
            sqlState.equals("success") ? tryExecuteSql(operator, "SELECT count_locks()") : sqlState)
        .isEqualTo("0A000");
  }

  @Test
  void explainAnalyzeShowsThePlanOfTheSlowestShard() throws SQLException {
    for (int id : new int[] {1, 2, 3, 4}) {
      String query =
          "EXPLAIN ANALYZE SELECT count(*) FROM accounts WHERE CASE WHEN id = %d THEN pg_sleep(0.2) IS NULL END"
              .formatted(id);
      String heading = "Slowest Shard: " + findShardName(id);
      Polling.waitUntil(
          "the plan names the sleeping shard",
          () ->
              explainQuery(query)
                  .matches(
                      "(?s).*"
                          + heading
                          + " \\(time=\\d{3,}\\.\\d+ ms\\).*Scan.* on accounts .*actual time=.*"));
    }
    assertThat(explainQuery("EXPLAIN ANALYZE SELECT id FROM accounts ORDER BY balance LIMIT 3"))
        .containsSubsequence("Slowest Shard: shard-", "Limit", "actual time=");
    assertThat(
            explainQuery(
                "EXPLAIN ANALYZE UPDATE accounts SET balance = balance - 1 WHERE id IN (20, 21, 22, 23)"))
        .containsSubsequence("Slowest Shard: shard-", "Update on accounts")
        .doesNotContain("actual time=");
    assertThat(
            queryLong(
                operator, "SELECT sum(id - balance) FROM accounts WHERE id BETWEEN 20 AND 23"))
        .isEqualTo(4);
  }

  private String explainQuery(String sql) throws SQLException {
    return String.join("\n", queryRows(operator, sql).stream().map(List::getFirst).toList());
  }

  private static String findShardName(int id) throws SQLException {
    try (Connection shard = cluster.openShardConnection("shard-0")) {
      return queryRows(shard, "SELECT id FROM accounts WHERE id = ?", id).isEmpty()
          ? "shard-1"
          : "shard-0";
    }
  }

  private void waitForRow(String sql, String... expected) {
    waitForRow(operator, sql, expected);
  }

  private static void waitForRow(Connection connection, String sql, String... expected) {
    var actual = new AtomicReference<List<List<String>>>();
    try {
      Polling.waitUntil(
          sql,
          () -> {
            actual.set(queryRows(connection, sql));
            return List.of(List.of(expected)).equals(actual.get());
          });
    } catch (AssertionError timeout) {
      throw new AssertionError(
          "expected " + List.of(expected) + " but got " + actual.get(), timeout);
    }
  }

  private static List<String> queryWarnings(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      var messages = new ArrayList<String>();
      for (SQLWarning warning = statement.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        messages.add(warning.getMessage());
      }
      return messages;
    }
  }

  /** The result is the SQLSTATE of a failure, or "success". */
  private static CompletableFuture<String> startStatement(Connection connection, String sql) {
    return CompletableFuture.supplyAsync(
        () -> tryExecuteSql(connection, sql), Thread::startVirtualThread);
  }

  private static String getPid(Connection connection) throws SQLException {
    return queryString(connection, "SELECT pg_backend_pid()");
  }

  private Connection openUserConnection(int proxyIndex, String user) throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", PASSWORD);
    return openConnection(proxyIndex, properties);
  }

  private Connection openConnection(int proxyIndex, Properties properties) throws SQLException {
    // The driver would otherwise print a repeated statement's arrays and booleans differently.
    properties.setProperty("binaryTransfer", "false");
    connections.add(cluster.openConnection(proxyIndex, properties));
    return connections.getLast();
  }
}
