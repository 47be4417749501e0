package io.kiloshard.tests.notify;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.error.SqlState;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Notifications between proxies. ProtocolConformanceTest has the rules within one session. */
class NotificationTest {
  private Connection sender;
  private Listener listener;

  @BeforeAll
  static void createTables() throws SQLException {
    try (Connection connection = TestCluster.getShared().openConnection()) {
      executeSql(
          connection,
          "CREATE SCHEMA notify_test",
          "SET search_path = notify_test",
          """
          CREATE FUNCTION announce_note() RETURNS trigger LANGUAGE plpgsql
          SECURITY DEFINER SET search_path = notify_test AS $$
          BEGIN
            BEGIN
              PERFORM pg_notify('notify_test', 'undone');
              RAISE division_by_zero;
            EXCEPTION WHEN OTHERS THEN NULL;
            END;
            IF TG_OP = 'DELETE' THEN NOTIFY Notify_Test, 'it''s deleted';
            ELSE PERFORM pg_catalog.pg_notify('notify_test', NEW.note); END IF;
            RETURN NULL;
          END $$""",
          "CREATE TABLE notify_parents (id bigint PRIMARY KEY) WITH (shard_key = 'id')",
          "CREATE TABLE notify_sharded (id bigint PRIMARY KEY, note text) WITH (shard_key = 'id')",
          "CREATE TABLE notify_unique (id bigint PRIMARY KEY, note text UNIQUE) WITH (shard_key = 'id')",
          "CREATE TABLE notify_reference (id bigint PRIMARY KEY, note text) WITH (reference = true)",
          "CREATE TABLE notify_home (id bigint PRIMARY KEY, note text)",
          "CREATE TABLE notify_deferred (id bigint PRIMARY KEY, note text) WITH (shard_key = 'id')",
          "CREATE TABLE notify_children (id bigint REFERENCES notify_parents ON DELETE CASCADE, note text) WITH (shard_key = 'id')",
          "CREATE TABLE notify_parts (id bigint, note text) PARTITION BY LIST (note) WITH (shard_key = 'id')",
          "CREATE TABLE notify_part PARTITION OF notify_parts DEFAULT",
          """
          CREATE FUNCTION insert_note(key bigint, content text) RETURNS void LANGUAGE sql
          AS 'INSERT INTO notify_test.notify_sharded (id, note) VALUES (key, content)'""",
          "CREATE CONSTRAINT TRIGGER announce AFTER INSERT ON notify_deferred INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION announce_note()");
      for (String table : List.of("sharded", "unique", "reference", "home", "children", "part")) {
        executeSql(
            connection,
            "CREATE TRIGGER announce AFTER INSERT OR UPDATE OR DELETE ON notify_%s FOR EACH ROW EXECUTE FUNCTION announce_note()"
                .formatted(table));
      }
    }
  }

  @AfterAll
  static void dropTables() throws SQLException {
    try (Connection connection = TestCluster.getShared().openConnection()) {
      executeSql(connection, "DROP SCHEMA notify_test CASCADE");
    }
  }

  @BeforeEach
  void openConnections() throws SQLException {
    sender = openSender(0);
    listener = Listener.open(TestCluster.getShared(), 1, "notify_test");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    sender.close();
    listener.close();
  }

  @Test
  void deliversOneSendersNotificationsInOrderWithItsProcessId() throws SQLException {
    executeSql(sender, "NOTIFY notify_test, 'first'");
    assertThat(listener.readNotifications().getFirst().getPID())
        .isEqualTo(Sql.queryLong(sender, "SELECT pg_backend_pid()"));

    List<String> payloads = listNumbers(0, 200);
    for (String payload : payloads) {
      Sql.queryString(sender, "SELECT pg_notify('notify_test', ?)", payload);
    }
    assertThat(readPayloads()).isEqualTo(payloads);
  }

  @Test
  void holdsNotificationsDuringTheListenersTransaction() throws SQLException {
    try (Listener witness = Listener.open(TestCluster.getShared(), 1, "notify_test")) {
      executeSql(listener.connection(), "BEGIN");
      executeSql(sender, "NOTIFY notify_test, 'held'");
      witness.readNotifications();
      executeSql(listener.connection(), "SELECT 1");
      assertThat(listener.connection().unwrap(PGConnection.class).getNotifications()).isEmpty();
      executeSql(listener.connection(), "ROLLBACK");
      assertThat(readPayloads()).containsExactly("held");
    }
  }

  @Test
  void triggersNotifyOnceForEachPlacement() throws Exception {
    for (String table : List.of("sharded", "unique", "reference", "home", "deferred", "parts")) {
      executeSql(sender, "INSERT INTO notify_%s VALUES (1, E'\"one\"\\né')".formatted(table));
      assertThat(readPayloads()).as(table).containsExactly("\"one\"\né");

      executeSql(
          sender,
          "INSERT INTO notify_%s SELECT n, n FROM generate_series(10, 29) n".formatted(table));
      Sql.copyText(sender, "COPY notify_%s FROM STDIN".formatted(table), "30\t30\n31\t31\n");
      assertThat(readPayloads()).as(table).containsExactlyInAnyOrderElementsOf(listNumbers(10, 32));
    }
    executeSql(sender, "DELETE FROM notify_sharded WHERE id < 32");
    assertThat(readPayloads()).containsExactly("it's deleted");
  }

  @Test
  void triggersNotifyThroughCascadesAndFunctions() throws SQLException {
    executeSql(
        sender,
        "INSERT INTO notify_parents VALUES (1)",
        "INSERT INTO notify_children VALUES (1, 'child')",
        "DELETE FROM notify_parents WHERE id = 1",
        "SELECT insert_note(100, 'called')");
    assertThat(readPayloads()).containsExactly("child", "it's deleted", "called");
  }

  @Test
  void triggersNotifyWhenAViewCallsAWritingFunction() throws SQLException {
    executeSql(
        sender,
        "CREATE FUNCTION insert_home_note() RETURNS bigint LANGUAGE sql AS $$ INSERT INTO notify_test.notify_home (id, note) VALUES (100, 'viewed') RETURNING id $$",
        "CREATE VIEW calling_view AS SELECT insert_home_note() AS id",
        "CREATE VIEW outer_view AS SELECT id FROM calling_view",
        "SELECT id FROM outer_view");
    assertThat(readPayloads()).containsExactly("viewed");
  }

  @Test
  void triggersFollowTheOrderOfStatementsAndSavepoints() throws SQLException {
    executeSql(sender, "BEGIN", "INSERT INTO notify_deferred VALUES (200, 'deferred')");
    for (int index = 0; index < 20; index += 2) {
      executeSql(
          sender,
          "INSERT INTO notify_sharded VALUES (%d, '%d')".formatted(200 + index, index),
          "SAVEPOINT s",
          "INSERT INTO notify_sharded VALUES (%d, 'rolled back')".formatted(201 + index),
          "NOTIFY notify_test, 'rolled back'",
          "ROLLBACK TO s",
          "NOTIFY notify_test, '%d'".formatted(index + 1));
    }
    executeSql(sender, "COMMIT");
    var expected = new ArrayList<>(listNumbers(0, 20));
    expected.add("deferred");
    assertThat(readPayloads()).isEqualTo(expected);

    executeSql(
        sender,
        "INSERT INTO notify_sharded VALUES (250, 'a'); INSERT INTO notify_sharded VALUES (251, 'b')");
    assertThat(readPayloads()).containsExactly("a", "b");
  }

  @Test
  void failedStatementsNotifyNobody() throws SQLException {
    assertSqlState(
        SqlState.UNIQUE_VIOLATION,
        sender,
        "INSERT INTO notify_sharded SELECT 300 + n % 20, n FROM generate_series(0, 20) n");
    assertSqlState(
        SqlState.INVALID_PARAMETER_VALUE,
        sender,
        "INSERT INTO notify_sharded VALUES (300, repeat('x', 8000))");
    assertSqlState(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        sender,
        "INSERT INTO notify_home SELECT 1000 + n, repeat('x', 7900) || n FROM generate_series(1, 2200) n");
    executeSql(
        sender,
        "CREATE FUNCTION announce_text(note text) RETURNS void LANGUAGE sql AS $$ SELECT pg_notify('notify_test', note) $$");
    assertSqlState(SqlState.FEATURE_NOT_SUPPORTED, sender, "SELECT announce_text('refused')");
    assertThat(readPayloads()).isEmpty();
    assertThat(Sql.queryLong(sender, "SELECT count(*) FROM notify_home WHERE id > 1000")).isZero();
  }

  @Test
  void writeThatBypassesTheProxiesFailsInsteadOfLosingItsNotification() throws SQLException {
    try (Connection shard = TestCluster.getShared().openShardConnection("shard-0")) {
      executeSql(shard, "BEGIN");
      assertSqlState("P0004", shard, "INSERT INTO notify_test.notify_sharded VALUES (350, 'a')");
    }
  }

  @Test
  void updatesOfOneRowArriveInCommitOrderAndAreVisible() throws Exception {
    executeSql(sender, "INSERT INTO notify_sharded VALUES (400, '0')");
    assertThat(readPayloads()).containsExactly("0");
    var writers = new ArrayList<FutureTask<Void>>();
    for (int index = 0; index < 4; index++) {
      int proxyIndex = index % 2;
      writers.add(new FutureTask<>(() -> incrementNote(proxyIndex, 25)));
      Thread.startVirtualThread(writers.getLast());
    }
    var payloads = new ArrayList<String>();
    while (payloads.size() < 100) {
      listener.readNotifications().forEach(received -> payloads.add(received.getParameter()));
      assertThat(
              Sql.queryLong(
                  listener.connection(),
                  "SELECT note::bigint FROM notify_test.notify_sharded WHERE id = 400"))
          .isGreaterThanOrEqualTo(payloads.size());
    }
    for (FutureTask<Void> writer : writers) {
      writer.get();
    }
    assertThat(payloads).isEqualTo(listNumbers(1, 101));
  }

  private static Void incrementNote(int proxyIndex, int count) throws SQLException {
    try (Connection connection = openSender(proxyIndex)) {
      for (int index = 0; index < count; index++) {
        executeSql(connection, "UPDATE notify_sharded SET note = note::bigint + 1 WHERE id = 400");
      }
    }
    return null;
  }

  private static Connection openSender(int proxyIndex) throws SQLException {
    Connection connection = TestCluster.getShared().openConnection(proxyIndex);
    executeSql(connection, "SET search_path = notify_test");
    return connection;
  }

  private List<String> readPayloads() throws SQLException {
    executeSql(sender, "NOTIFY notify_test, '" + Listener.END + "'");
    return listener.readUntilEnd();
  }

  private static List<String> listNumbers(int start, int end) {
    return IntStream.range(start, end).mapToObj(Integer::toString).toList();
  }
}
