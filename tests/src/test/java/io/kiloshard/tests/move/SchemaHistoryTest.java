package io.kiloshard.tests.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.tests.harness.Sql;
import io.kiloshard.tests.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new shard accepts a schema and rows that could not be created in the same way today. */
class SchemaHistoryTest {
  @Test
  void shardJoinsAfterNotValidConstraintsDefaultPrivilegesAndARemovedUser() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder()
            .withShards(1)
            .withAgents(1)
            .withProxies(1)
            .withUser("former", "password", AccessLevel.READ_ONLY)
            .start()) {
      try (Connection connection = cluster.openConnection()) {
        Sql.executeSql(
            connection,
            "CREATE DOMAIN amount AS int",
            "CREATE TABLE stock (id int PRIMARY KEY, quantity amount) WITH (shard_key = 'id')",
            "CREATE TABLE units (id int PRIMARY KEY) WITH (reference = true)",
            "INSERT INTO stock SELECT -n, -n FROM generate_series(1, 100) n",
            "INSERT INTO units VALUES (-1)",
            "ALTER TABLE stock ADD CONSTRAINT positive CHECK (id > 0) NOT VALID",
            "COMMENT ON CONSTRAINT positive ON stock IS 'kept'",
            "ALTER TABLE units ADD CHECK (id > 0) NOT VALID",
            "ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID",
            "CREATE SEQUENCE numbers",
            "SELECT setval('numbers', 150)",
            "ALTER SEQUENCE numbers MINVALUE 100 START 100",
            "SET app.tenant = 'first'",
            "CREATE TABLE notes (id int)",
            "ALTER TABLE notes ADD tenant text DEFAULT current_setting('app.tenant')",
            "GRANT INSERT ON stock TO former",
            "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM kiloshard_read_only",
            "CREATE SCHEMA published",
            "ALTER DEFAULT PRIVILEGES IN SCHEMA published GRANT SELECT ON TABLES TO kiloshard_read_only");
        createTablesWithDefaultPrivileges(connection, "before_join");
        assertDefaultPrivileges(connection, "before_join");
      }
      ClusterConfig config = cluster.getConfig();
      ConfigFile.writeConfig(
          cluster.getConfigFile(),
          new ClusterConfig(
              config.version(),
              config.secret(),
              config.dataDirectory(),
              config.tls(),
              List.of(cluster.getUser()),
              config.settings(),
              config.postgresql(),
              config.nodes()));
      cluster.killNode("agent-0");
      cluster.waitUntilReady();

      cluster.runCommand("shard", "add");
      cluster.runCommand("shard", "remove", "shard-0");

      try (Connection connection = cluster.openConnection()) {
        assertThat(Sql.queryLong(connection, "SELECT count(*) FROM stock, units")).isEqualTo(100);
        assertThat(
                Sql.queryString(
                    connection,
                    "SELECT obj_description(oid) FROM pg_constraint WHERE conname = 'positive' AND NOT convalidated"))
            .isEqualTo("kept");
        assertThat(Sql.queryLong(connection, "SELECT nextval('numbers')")).isEqualTo(151);
        Sql.assertSqlState("23514", connection, "INSERT INTO stock VALUES (0, 1)");
        Sql.assertSqlState("23514", connection, "INSERT INTO stock VALUES (1, 0)");
        Sql.assertSqlState("23514", connection, "INSERT INTO units VALUES (0)");
        createTablesWithDefaultPrivileges(connection, "after_join");
        assertDefaultPrivileges(connection, "before_join");
        assertDefaultPrivileges(connection, "after_join");
      }
    }
  }

  private static void createTablesWithDefaultPrivileges(Connection connection, String name)
      throws SQLException {
    for (String schema : List.of("public", "published")) {
      Sql.executeSql(
          connection,
          "CREATE TABLE %s.%s (id int) WITH (shard_key = 'id')".formatted(schema, name));
    }
  }

  private static void assertDefaultPrivileges(Connection connection, String name)
      throws SQLException {
    Sql.executeSql(connection, "SET ROLE kiloshard_read_only");
    Sql.assertSqlState("42501", connection, "TABLE public." + name);
    assertThat(Sql.queryRows(connection, "TABLE published." + name)).isEmpty();
    Sql.executeSql(connection, "RESET ROLE");
  }
}
