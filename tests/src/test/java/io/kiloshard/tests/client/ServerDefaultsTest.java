package io.kiloshard.tests.client;

import static io.kiloshard.tests.harness.Sql.assertSqlState;
import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryLong;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.agent.schema.SessionDefaults;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Section {@code postgresql} of the configuration sets defaults for clients, not for shared
 * backends.
 */
class ServerDefaultsTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .withRedundantControlNodes()
            .withShards(2)
            .withAgents(1)
            .withProxies(1)
            .withPostgresParameter("Default_Transaction_Isolation", "repeatable read")
            .withPostgresParameter("statement_timeout", "1min")
            .withPostgresParameter("lock_timeout", "1h")
            .withPostgresParameter("client_min_messages", "error")
            .withPostgresParameter("search_path", "public, shop")
            .withPostgresParameter("shop.currency", "EUR")
            .start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void defaultIsolationAppliesToTheFirstTransaction() throws SQLException {
    try (Connection reader = cluster.openConnection();
        Connection writer = cluster.openConnection()) {
      executeSql(
          writer,
          "CREATE TABLE stock (id int, quantity int) WITH (shard_key = 'id')",
          "INSERT INTO stock VALUES (1, 5)");
      executeSql(reader, "BEGIN", "SELECT * FROM stock WHERE id = 1");
      executeSql(writer, "UPDATE stock SET quantity = 4 WHERE id = 1");

      assertThat(queryLong(reader, "SELECT quantity FROM stock WHERE id = 1")).isEqualTo(5);
    }
  }

  @Test
  void changedTimeZoneReachesEveryShardAtOnce() throws Exception {
    // As on a server that was attached under the former configuration.
    try (Connection shard = cluster.openShardConnection("shard-1")) {
      executeSql(shard, "ALTER DATABASE kiloshard SET timezone = 'UTC'");
    }
    ConfigFile.writeConfig(
        cluster.getConfigFile(),
        cluster.getConfig().withOverrides(Map.of(), Map.of("timezone", "Asia/Tokyo")));

    String refusal = cluster.tryCommand("restart").errorOutput();
    cluster.runCommand("down");
    cluster.runCommand("up");

    try (Connection connection = cluster.openConnection()) {
      executeSql(
          connection,
          "SET timezone = 'Asia/Tokyo'",
          "CREATE TABLE visits (id int, start timestamp) WITH (shard_key = 'id')",
          "INSERT INTO visits SELECT n, '2027-01-01 12:00' FROM generate_series(1, 20) n");
      assertThat(
              queryLong(
                  connection,
                  "SELECT count(*) FROM visits WHERE start = '2027-01-01 03:00Z'::timestamptz"))
          .isEqualTo(20);
    }
    assertThat(refusal).contains("[timezone]", "'down'");
  }

  @Test
  void sessionsOverrideAndResetTheDefaults() throws SQLException {
    try (Connection connection = openWithOptions("-c default_transaction_isolation=serializable")) {
      executeSql(connection, "SET statement_timeout = 0");
      assertThat(queryString(connection, "SHOW statement_timeout")).isEqualTo("0");
      executeSql(connection, "RESET ALL");

      assertThat(queryString(connection, "SHOW statement_timeout")).isEqualTo("1min");
      assertThat(queryString(connection, "SHOW client_min_messages")).isEqualTo("error");
      assertThat(queryString(connection, "SHOW transaction_isolation")).isEqualTo("serializable");
    }
  }

  @Test
  void configuredSearchPathApplies() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      executeSql(connection, "CREATE SCHEMA shop", "CREATE TABLE shop.carts (id int)", "RESET ALL");

      assertThat(queryLong(connection, "SELECT count(*) FROM carts")).isZero();
    }
  }

  @Test
  void customDefaultDoesNotDependOnTheConfigurationFileOfAServer() throws Exception {
    assertThat(
            cluster.queryShards(
                "SELECT 'shop.currency=EUR' = ANY (setconfig) FROM pg_db_role_setting WHERE setrole = 0"))
        .containsOnly(List.of("t"));
    try (Connection shard = cluster.openShardConnection("shard-0")) {
      SessionDefaults.storeDefaults(
          shard, cluster.getConfig().withOverrides(Map.of(), Map.of("shop.region", "north")));
      SessionDefaults.storeDefaults(shard, cluster.getConfig());

      assertThat(queryString(shard, "SELECT setconfig FROM pg_db_role_setting WHERE setrole = 0"))
          .contains("shop.currency=EUR")
          .doesNotContain("shop.region");
    }
  }

  @Test
  void serverCannotResolveTheAmbiguousNamesOfAFunction() throws Exception {
    try (Connection shard = cluster.openShardConnection("shard-0")) {
      executeSql(
          shard, "LOAD 'plpgsql'", "ALTER SYSTEM SET plpgsql.variable_conflict = use_column");
      executeSql(shard, "SELECT pg_reload_conf()");
      try (Connection later = cluster.openShardConnection("shard-0")) {
        assertThat(queryString(later, "SHOW plpgsql.variable_conflict")).isEqualTo("error");
      } finally {
        executeSql(
            shard, "ALTER SYSTEM RESET plpgsql.variable_conflict", "SELECT pg_reload_conf()");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "backslash_quote, off, safe_encoding",
    "check_function_bodies, off, on",
    "client_min_messages, error, notice",
    "exit_on_error, on, off",
    "gin_fuzzy_search_limit, 1, 0",
    "lock_timeout, 1ms, 1h",
    "session_replication_role, replica, origin"
  })
  void serverCannotChangeADefaultThatAffectsResults(
      String name, String serverValue, String expectedValue) throws Exception {
    try (Connection shard = cluster.openShardConnection("shard-0")) {
      // This precedes the configuration file, and needs no reload.
      executeSql(shard, "ALTER ROLE ALL SET %s = '%s'".formatted(name, serverValue));
      try (Connection later = cluster.openShardConnection("shard-0")) {
        assertThat(queryString(later, "SHOW " + name)).isEqualTo(expectedValue);
      } finally {
        executeSql(shard, "ALTER ROLE ALL RESET " + name);
      }
    }
  }

  @Test
  void storedDefaultCanBecomeServerWide() throws Exception {
    try (Connection shard = cluster.openShardConnection("shard-1")) {
      ClusterConfig config = cluster.getConfig();
      SessionDefaults.storeDefaults(
          shard, config.withOverrides(Map.of(), Map.of("pg_stat_statements.max", "200")));
      executeSql(shard, "ALTER SYSTEM SET shared_preload_libraries = pg_stat_statements");
    }
    cluster.stopNode("shard-1");
    cluster.startNode("shard-1");

    Polling.waitUntil(
        "the agent has removed the entry",
        () -> {
          try (Connection shard = cluster.openShardConnection("shard-1")) {
            return !queryString(shard, "SELECT setconfig FROM pg_db_role_setting WHERE setrole = 0")
                .contains("pg_stat_statements");
          } catch (SQLException notStarted) {
            return false;
          }
        });
    cluster.waitUntilReady();
  }

  @Test
  void shardsKeepNeutralDefaults() throws SQLException {
    assertThat(
            cluster.queryShards(
                "SELECT current_setting('transaction_isolation'), current_setting('statement_timeout')"))
        .containsOnly(List.of("read committed", "0"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-c transaction_isolation=serializable", "-c array_nulls=off"})
  void refusesLoginOptionThatWouldBeIgnored(String options) {
    assertThatThrownBy(() -> openWithOptions(options))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("0A000"));
  }

  @Test
  void deferrableTransactionWaitsForASafeSnapshot() throws SQLException {
    try (Connection reader = cluster.openConnection();
        Connection writer = cluster.openConnection()) {
      executeSql(
          writer,
          "CREATE TABLE ledger (id int)",
          "BEGIN ISOLATION LEVEL SERIALIZABLE",
          "INSERT INTO ledger VALUES (1)");
      executeSql(
          reader,
          "SET statement_timeout = 500",
          "BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE");

      assertSqlState("57014", reader, "SELECT count(*) FROM ledger");
    }
  }

  @Test
  void sessionAuthorizationResetsTheRole() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      String initialUser = queryString(connection, "SELECT current_user");
      executeSql(connection, "SET ROLE kiloshard_read_only", "RESET SESSION AUTHORIZATION");

      assertThat(queryString(connection, "SELECT current_user")).isEqualTo(initialUser);
    }
  }

  private static Connection openWithOptions(String options) throws SQLException {
    var properties = new Properties();
    properties.setProperty("options", options);
    return cluster.openConnection(0, properties);
  }
}
