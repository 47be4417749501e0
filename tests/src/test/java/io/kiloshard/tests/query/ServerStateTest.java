package io.kiloshard.tests.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * System views and functions describe the whole database or the client's session, or are refused.
 */
class ServerStateTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final Connection connection = cluster.openConnection();

  ServerStateTest() throws SQLException {}

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE pg_stats",
        "TABLE pg_stat_progress_vacuum",
        "TABLE pg_stat_xact_user_tables",
        "TABLE pg_prepared_statements",
        "TABLE pg_prepared_xacts",
        "TABLE pg_cursors",
        "SELECT * FROM pg_lock_status()",
        "SELECT pg_safe_snapshot_blocking_pids(1)",
        "SELECT txid_current_if_assigned()",
        "SELECT pg_stat_get_live_tuples(1259)",
        "SELECT * FROM pg_logical_slot_get_changes('slot', NULL, NULL)",
        "SELECT inet_server_port()",
        "SELECT age(datfrozenxid) FROM pg_database",
        "CREATE VIEW lock_list AS SELECT mode FROM pg_locks",
        "CREATE SEQUENCE cached_numbers CACHE 20"
      })
  void refusesStateOfOneServer(String sql) {
    Sql.assertSqlState("0A000", connection, sql);
  }

  @Test
  void settingsViewShowsTheSession() throws SQLException {
    var properties = new Properties();
    properties.setProperty("ApplicationName", "billing");
    properties.setProperty("options", "-c work_mem=7MB");
    try (Connection session = cluster.openConnection(0, properties)) {
      Sql.executeSql(session, "SET statement_timeout = '2min'", "SET application_name = 'reports'");
      assertThat(
              Sql.queryRows(
                  session,
                  "SELECT setting, source FROM pg_settings WHERE name IN ('application_name', 'lock_timeout', 'statement_timeout') ORDER BY name"))
          .containsExactly(
              List.of("reports", "session"), List.of("0", "default"), List.of("120000", "session"));
      assertThat(
              Sql.queryRows(
                  session,
                  "SELECT setting, reset_val, source FROM pg_catalog.pg_settings WHERE name = ?",
                  "work_mem"))
          .containsExactly(List.of("7168", "7168", "client"));
    }
  }

  @Test
  void cursorLookupFindsTheCursorsOfTheSession() throws SQLException {
    String lookup = "SELECT 1 FROM pg_catalog.pg_cursors WHERE name = 'numbers'";
    Sql.executeSql(connection, "BEGIN", "DECLARE numbers CURSOR FOR SELECT 1");
    assertThat(Sql.queryRows(connection, lookup)).hasSize(1);
    Sql.executeSql(connection, "CLOSE numbers");
    assertThat(Sql.queryRows(connection, lookup)).isEmpty();
  }

  @Test
  void rowsOnAllShardsGetOneTransactionId() throws SQLException {
    // The counters of new shards are equal, so this advances that of the home shard.
    for (int count = 0; count < 20; count++) {
      Sql.executeSql(connection, "SELECT pg_current_xact_id()");
    }
    Sql.executeSql(
        connection,
        "BEGIN",
        "CREATE TABLE outbox (id int, writer xid8 DEFAULT pg_current_xact_id()) WITH (shard_key = 'id')",
        "INSERT INTO outbox (id) SELECT generate_series(1, 50)");
    String transactionId = Sql.queryString(connection, "SELECT pg_current_xact_id()");
    assertThat(Sql.queryRows(connection, "SELECT writer FROM outbox"))
        .hasSize(50)
        .containsOnly(List.of(transactionId));
  }

  @Test
  void executeRejectsAnArgumentThatNeedsAnExplicitCast() throws SQLException {
    Sql.executeSql(connection, "PREPARE echo(int) AS SELECT $1");
    assertThat(Sql.queryLong(connection, "EXECUTE echo(1.6)")).isEqualTo(2);
    Sql.assertSqlState("42804", connection, "EXECUTE echo('1'::text)");
    Sql.assertSqlState("42804", connection, "EXECUTE echo(true)");
  }
}
