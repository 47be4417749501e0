package io.kiloshard.tests.client;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.pgwire.client.ClientConnector;
import io.kiloshard.pgwire.client.FrontendMessages;
import io.kiloshard.pgwire.client.ServerSession;
import io.kiloshard.tests.harness.TestCluster;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Session state, cancellation and timeouts, as pgjdbc sees them. */
class SessionTest {
  private static final TestCluster CLUSTER = TestCluster.getShared();
  private static final String READ_TIME = "SELECT created_at::text FROM visits WHERE buyer_id = 1";

  private Connection first;
  private Connection second;

  @BeforeAll
  static void createTable() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      executeSql(
          connection,
          "CREATE TABLE visits (buyer_id bigint PRIMARY KEY, created_at timestamptz, note text) WITH (shard_key = 'buyer_id')",
          "INSERT INTO visits VALUES (1, '2026-01-10 00:00Z', ''), (2, '2026-01-09 00:00Z', '')");
    }
  }

  /** A later class's deferred trigger is refused if its table's name is also in this schema. */
  @AfterAll
  static void dropTable() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      executeSql(connection, "DROP TABLE visits");
    }
  }

  @BeforeEach
  void openConnections() throws SQLException {
    first = CLUSTER.openConnection(0);
    second = CLUSTER.openConnection(1);
  }

  @AfterEach
  void closeConnections() throws SQLException {
    first.close();
    second.close();
  }

  @Test
  void settingsAndRolesDoNotReachOtherSessions() throws SQLException {
    String expectedTime = queryString(second, READ_TIME);
    String write = "UPDATE visits SET note = '' WHERE buyer_id = 1 RETURNING created_at::text";
    for (int round = 0; round < 20; round++) {
      String ending = round % 2 == 0 ? "ROLLBACK" : "COMMIT";
      executeSql(first, "BEGIN", "SET TimeZone = 'Asia/Kathmandu'");
      assertThat(queryString(first, write)).endsWith("+05:45");
      executeSql(first, ending, "SET TimeZone = 'Asia/Kathmandu'", "SET ROLE kiloshard_read_only");
      assertThat(queryString(first, READ_TIME)).endsWith("+05:45");
      assertSqlState("42501", first, write);

      assertThat(queryString(second, READ_TIME)).isEqualTo(expectedTime);
      assertThat(queryString(second, write)).isEqualTo(expectedTime);
      assertThat(queryString(second, "SELECT current_user FROM visits WHERE buyer_id = 1"))
          .isEqualTo("kiloshard");
      executeSql(first, "DISCARD ALL");
    }
  }

  @Test
  void cancelRequestWorksThroughAnotherProxy() {
    try (var client = new WireClient(CLUSTER.getUrls().get(0))) {
      client.sendBytes(
          MessageScript.encodeScript("SELECT pg_sleep(600) FROM visits\nSHOW role\nTerminate"));
      waitForQuery("pg_sleep(600)");
      WireClient.createConnector(CLUSTER.getUrls().get(1)).sendCancel(client.getSession()).join();
      assertThat(client.readTranscript()).containsSubsequence("E ERROR 57014", "C SHOW<0>");
    }
  }

  @Test
  void cancelRequestNeedsTheSecretKey() {
    try (var client = new WireClient(CLUSTER.getUrls().get(0))) {
      client.sendBytes(MessageScript.encodeScript("SELECT pg_sleep(0.5)\nTerminate"));
      ServerSession session = client.getSession();
      WireClient.createConnector(CLUSTER.getUrls().get(0))
          .sendCancel(
              new ServerSession(session.channel(), session.pid(), ~session.secretKey(), Map.of()))
          .join();
      assertThat(client.readTranscript()).contains("C SELECT 1<0>");
    }
  }

  @Test
  void lateCancellationNeverFailsAnotherSession() throws Exception {
    try (var client = new WireClient(CLUSTER.getUrls().get(0))) {
      ClientConnector connector = WireClient.createConnector(CLUSTER.getUrls().get(0));
      for (int round = 0; round < 100; round++) {
        client.sendBytes(
            MessageScript.encodeScript("SELECT pg_sleep(0.002) FROM visits WHERE buyer_id = 1"));
        Thread.sleep(Duration.ofNanos(round * 40_000L));
        connector.sendCancel(client.getSession());
        assertThat(queryRows(second, "SELECT pg_sleep(0.01) FROM visits WHERE buyer_id = 1"))
            .hasSize(1);
      }
    }
  }

  @Test
  void operatorCancelsAndTerminatesSessions() throws Exception {
    String pid = queryString(second, "SELECT pg_backend_pid()");
    var cancelled =
        CompletableFuture.runAsync(() -> assertSqlState("57014", second, "SELECT pg_sleep(601)"));
    waitForQuery("pg_sleep(601)");
    CLUSTER.runCommand("query", "cancel", pid);
    cancelled.join();
    assertThat(second.isValid(30)).isTrue();

    CLUSTER.runCommand("query", "cancel", "--terminate", pid);
    Polling.waitUntil("the connection is closed", () -> !second.isValid(30));
    assertThat(CLUSTER.tryCommand("query", "cancel", "0").errorOutput())
        .contains("no session has PID 0");
  }

  @Test
  void statementTimeoutUndoesTheWrite() throws SQLException {
    executeSql(first, "BEGIN", "UPDATE visits SET note = '' WHERE buyer_id = 2");
    executeSql(second, "SET statement_timeout = 300");
    assertSqlState("57014", second, "UPDATE visits SET note = 'late'");
    executeSql(first, "COMMIT");
    assertThat(queryLong(first, "SELECT count(*) FROM visits WHERE note = 'late'")).isZero();
  }

  @Test
  void idleTransactionTimesOutAndReleasesItsLocks() throws SQLException {
    executeSql(
        first,
        "BEGIN; UPDATE visits SET note = 'idle'; SET idle_in_transaction_session_timeout = 200");
    assertThat(queryString(second, "SELECT note FROM visits WHERE buyer_id = 1 FOR UPDATE"))
        .isEmpty();
    assertThat(first.isValid(30)).isFalse();
  }

  @Test
  void advisoryLockOutlivesTransactionsButNotItsSession() throws SQLException {
    executeSql(first, "BEGIN", "SELECT pg_advisory_lock(77)", "ROLLBACK");
    assertThat(queryString(second, "SELECT pg_try_advisory_lock(?)", 77L)).isEqualTo("f");
    assertThat(queryString(second, "SELECT pg_try_advisory_xact_lock(77)")).isEqualTo("f");
    executeSql(
        first,
        "CREATE TABLE made_under_lock (id int)",
        "CREATE INDEX CONCURRENTLY ON made_under_lock (id)");
    assertThat(queryString(second, "SELECT pg_try_advisory_lock(77)")).isEqualTo("f");
    first.close();
    executeSql(second, "SELECT pg_advisory_lock(77)");
    assertThat(queryString(second, "SELECT pg_advisory_unlock(77)")).isEqualTo("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"78", "-5000000000", "-1, hashtext('job')"})
  void refusesAdvisoryLockThatTheSessionHoldsAtTheOtherLevel(String key) throws SQLException {
    String sessionLock = "SELECT pg_advisory_lock(" + key + ")";
    String transactionLock = "SELECT pg_catalog.pg_advisory_xact_lock(" + key + ")";
    executeSql(first, "SET statement_timeout = '20s'", sessionLock);

    assertSqlState("0A000", first, transactionLock);
    assertSqlState("0A000", first, "SELECT pg_try_advisory_xact_lock_shared(" + key + ")");
    assertThat(queryString(first, "SELECT pg_try_advisory_xact_lock(?)", 79L)).isEqualTo("t");

    executeSql(first, "SELECT pg_advisory_unlock_all()", "BEGIN");
    assertThat(queryString(first, transactionLock)).isEmpty();
    assertThat(queryString(first, "SELECT pg_try_advisory_lock(80)")).isEqualTo("t");
    assertSqlState("0A000", first, sessionLock);
    executeSql(first, "ROLLBACK", "SELECT pg_advisory_unlock_all()");
  }

  @Test
  void sessionThatDisconnectsDuringAnAdvisoryLockCallLeavesNoLock() throws SQLException {
    ByteBuf query = Unpooled.buffer();
    FrontendMessages.writeQuery(query, "SELECT pg_try_advisory_lock(81)");
    for (int delayMicros = 0; delayMicros < 4000; delayMicros += 50) {
      try (var client = new WireClient(TestCluster.getShared().getUrls().getFirst())) {
        client.sendBytes(query);
        LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(delayMicros));
      }
    }

    executeSql(second, "SET statement_timeout = '20s'", "SELECT pg_advisory_lock(81)");
    assertThat(queryString(second, "SELECT pg_advisory_unlock(81)")).isEqualTo("t");
  }

  @Test
  void preparedStatementSurvivesDdlOnAnotherProxy() throws SQLException {
    executeSql(
        first,
        "CREATE TABLE growing (id int) WITH (shard_key = 'id')",
        "INSERT INTO growing VALUES (1)");
    executeSql(second, "PREPARE old AS SELECT * FROM growing");
    for (int execution = 0; execution < 7; execution++) {
      assertThat(queryRows(second, "SELECT * FROM growing WHERE id = ?", 1))
          .containsExactly(List.of("1"));
    }
    executeSql(first, "ALTER TABLE growing ADD COLUMN size int DEFAULT 2");
    assertThat(queryRows(second, "SELECT * FROM growing WHERE id = ?", 1))
        .containsExactly(List.of("1", "2"));
    assertSqlState("0A000", second, "EXECUTE old");
  }

  @Test
  void ddlThatBypassesTheProxyYieldsNoMisdescribedRows() throws SQLException {
    String select = "SELECT * FROM bypassed WHERE id = 1";
    executeSql(
        first,
        "CREATE TABLE bypassed (id int) WITH (shard_key = 'id')",
        "INSERT INTO bypassed VALUES (1)",
        "PREPARE old AS " + select,
        "EXECUTE old");
    for (NodeConfig shard : CLUSTER.getConfig().getNodes(Role.SHARD)) {
      try (Connection direct = CLUSTER.openShardConnection(shard.name())) {
        executeSql(direct, "ALTER TABLE bypassed ADD COLUMN size int DEFAULT 2");
      }
    }
    assertSqlState("0A000", first, "EXECUTE old");
    assertThat(queryRows(first, select)).containsExactly(List.of("1", "2"));
    assertSqlState("0A000", first, "BEGIN; UPDATE bypassed SET id = id; EXECUTE old");
    executeSql(first, "ROLLBACK");
    assertThat(queryRows(second, select)).containsExactly(List.of("1", "2"));
    executeSql(first, "DROP TABLE bypassed");
  }

  @Test
  void fetchSizeStreamsWhileTheTransactionWrites() throws SQLException {
    first.setAutoCommit(false);
    try (Statement statement = first.createStatement()) {
      statement.setFetchSize(999);
      ResultSet rows =
          statement.executeQuery(
              "SELECT 2 * n + buyer_id FROM visits, generate_series(0, 99999) n ORDER BY 1");
      long rowCount = 0;
      while (rows.next()) {
        assertThat(rows.getLong(1)).isEqualTo(++rowCount);
        if (rowCount % 50_000 == 0) {
          executeSql(first, "UPDATE visits SET note = ''");
        }
      }
      assertThat(rowCount).isEqualTo(200_000);
    }
    first.commit();
  }

  @Test
  void searchPathFollowsTheRoleAndItsPrivileges() throws SQLException {
    executeSql(
        first,
        "BEGIN",
        "CREATE SCHEMA hidden",
        "CREATE TABLE hidden.numbers (n int)",
        "REVOKE USAGE ON SCHEMA hidden FROM kiloshard_read_only",
        "CREATE SCHEMA kiloshard_read_only",
        "CREATE TABLE kiloshard_read_only.numbers (n int) WITH (shard_key = 'n')",
        "INSERT INTO kiloshard_read_only.numbers SELECT generate_series(1, 30)",
        "SET search_path = hidden, \"$user\"",
        "PREPARE total AS SELECT count(*) FROM numbers");
    assertThat(queryString(first, "EXECUTE total")).isEqualTo("0");

    executeSql(first, "SET ROLE kiloshard_read_only");

    assertThat(queryString(first, "EXECUTE total")).isEqualTo("30");
    executeSql(first, "ROLLBACK");
  }

  @Test
  void statementThatIsOnlyPreparedStartsNoIdleTransactionTimeout() throws InterruptedException {
    try (var client = new WireClient(CLUSTER.getUrls().get(0))) {
      client.sendBytes(
          MessageScript.encodeScript(
              "SET idle_in_transaction_session_timeout = 1\nParse role SHOW role\nDescribeStatement role\nFlush"));
      Thread.sleep(500);
      client.sendBytes(MessageScript.encodeScript("Bind - role\nExecute -\nSync\nTerminate"));

      assertThat(client.readTranscript()).endsWith("C SHOW<0>", "Z I");
    }
  }

  @Test
  void errorPositionCountsFromTheStartOfTheQuery() throws SQLException {
    String query = "SELECT '😀'; /* SELECT missing */ SELECT missing; SELECT 2";
    try (var client = new WireClient(CLUSTER.getUrls().get(0))) {
      client.sendBytes(MessageScript.encodeScript(query + "\nTerminate"));
      client.readTranscript();

      assertThat(client.getLastError().getFields()).containsEntry('P', "41");
    }
  }

  @Test
  void transactionKeepsItsId() throws SQLException {
    first.setAutoCommit(false);
    String query = "SELECT pg_current_xact_id()";

    assertThat(queryString(first, query)).isEqualTo(queryString(first, query));
  }

  @Test
  void customParameterIsUndefinedUntilThisSessionSetsIt() throws SQLException {
    String read = "SELECT current_setting('shop.tenant', true) FROM visits WHERE buyer_id = 1";
    executeSql(
        first, "BEGIN", read + " FOR UPDATE", "SAVEPOINT unset", "SET LOCAL shop.tenant = 7");
    assertThat(queryString(first, read)).isEqualTo("7");
    executeSql(first, "ROLLBACK TO unset", "COMMIT");

    for (String query : List.of(read + " FOR UPDATE", read)) {
      assertThat(queryString(second, query)).isNull();
      assertThat(queryString(first, query)).isEmpty();
      assertThat(queryString(second, query)).isNull();
    }
  }

  @Test
  void clientCannotRunSqlThroughTheTimeProbe() {
    String call = "kiloshard.has_invalid_time('SELECT; SET LOCAL synchronous_commit = off', '{}')";

    assertSqlState("0A000", first, "SELECT " + call);
    assertSqlState("0A000", first, "ALTER TABLE visits ADD probe boolean DEFAULT " + call);
  }

  @Test
  void idFunctionsReturnDistinctIdsThatCarryTheBucket() throws SQLException {
    var ids = new ArrayList<>(queryRows(first, "SELECT kiloshard.next_ids(?)", 20_000));
    for (int execution = 0; execution < 7; execution++) {
      ids.addAll(queryRows(second, "SELECT kiloshard.next_id()"));
      ids.addAll(queryRows(second, "SELECT * FROM kiloshard.next_ids(2)"));
    }
    assertThat(new HashSet<>(ids)).hasSize(20_021);
    UUID uuid = new UUID(1, 2);
    Map<Object, Integer> buckets =
        Map.of(
            -7,
            Buckets.hashInteger(-7),
            "naïve",
            Buckets.hashText("naïve"),
            uuid,
            Buckets.hashUuid(uuid));
    for (var entry : buckets.entrySet()) {
      assertThat((int) queryLong(first, "SELECT kiloshard.get_bucket(?)", entry.getKey()))
          .isEqualTo(entry.getValue());
      assertThat(
              Buckets.extractFromId(
                  queryLong(first, "SELECT kiloshard.next_id(?)", entry.getKey())))
          .isEqualTo(entry.getValue());
    }
    assertSqlState("22023", first, "SELECT kiloshard.next_ids(-1)");
  }

  @ParameterizedTest
  @CsvSource({"517fffffff, 54000", "5100000003, 08P01", "51ffffffff, 08P01", "0100000004, 08P01"})
  void invalidFrameClosesOnlyItsConnection(String hex, String sqlState) throws SQLException {
    try (var client = new WireClient(CLUSTER.getUrls().get(0))) {
      client.sendBytes(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
      assertThat(client.readTranscript()).containsExactly("E FATAL " + sqlState);
    }
    assertThat(queryLong(first, "SELECT count(*) FROM visits")).isEqualTo(2);
  }

  private static void waitForQuery(String text) {
    Polling.waitUntil(
        text + " is listed", () -> CLUSTER.runCommand("query", "list").contains(text));
  }
}
