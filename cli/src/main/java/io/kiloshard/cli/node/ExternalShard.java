package io.kiloshard.cli.node;

import static io.kiloshard.core.config.ClusterConfig.DATABASE_NAME;
import static io.kiloshard.core.config.ClusterConfig.SUPERUSER_NAME;

import io.kiloshard.agent.schema.SessionDefaults;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.postgres.ShardLocales;
import io.kiloshard.core.routing.Address;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Checks and prepares a PostgreSQL server that the operator runs. */
public final class ExternalShard {
  /** Returns one row for each unmet requirement. */
  private static final String VIOLATIONS_QUERY =
      """
      SELECT format('%s is %s, but must be %s', name, actual, expected)
      FROM (VALUES ('fsync', 'on'), ('synchronous_commit', 'on'), ('full_page_writes', 'on'),
                   ('wal_level', 'logical'), ('server_encoding', 'UTF8'), ('in_hot_standby', 'off'),
                   ('data_sync_retry', 'off'), ('ignore_checksum_failure', 'off'),
                   ('ignore_invalid_pages', 'off'), ('zero_damaged_pages', 'off'))
             AS required (name, expected), current_setting(name) AS actual
      WHERE actual <> expected
      UNION ALL
      SELECT format('%s is %s, but must be at least %s', name, actual, minimum)
      FROM (VALUES ('server_version_num', ?), ('max_connections', ?), ('max_prepared_transactions', ?),
                   ('max_wal_senders', 10), ('max_replication_slots', 10))
             AS required (name, minimum), current_setting(name) AS actual
      WHERE actual::integer < minimum
      UNION ALL
      SELECT format('the database must be empty, but contains %s', min(oid::regclass::text))
      FROM pg_class
      WHERE relnamespace::regnamespace::text !~ '^(pg_|information_schema$)' HAVING count(*) > 0
      UNION ALL
      SELECT format('role %s must not exist', rolname) FROM pg_roles
      WHERE rolname IN ('kiloshard', 'kiloshard_application', 'kiloshard_read_only', 'kiloshard_import')
         OR rolname = ANY (?)
      UNION ALL
      SELECT 'max_slot_wal_keep_size is -1, but must be a limit' FROM pg_settings
      WHERE name = 'max_slot_wal_keep_size' AND setting = '-1'
        AND (source <> 'default' OR EXISTS (SELECT FROM pg_replication_slots))
      """;

  private ExternalShard() {}

  /**
   * Logs in as the server's superuser {@code user}, checks the server, gives it the other shards'
   * session defaults and limit of retained WAL, and creates the role that agents log in as.
   *
   * @throws IllegalArgumentException listing every unmet requirement
   */
  public static void prepareServer(
      ClusterConfig config, Address address, String user, @Nullable String password)
      throws SQLException {
    String url = "jdbc:postgresql://" + address + "/" + DATABASE_NAME;
    Properties properties = config.createSuperuserProperties();
    properties.setProperty("user", user);
    // Without a password, pgjdbc reads the password file.
    properties.compute("password", (_, _) -> password);
    try (Connection connection = DriverManager.getConnection(url, properties);
        Statement statement = connection.createStatement()) {
      List<String> violations = findViolations(connection, config);
      for (String name : SessionDefaults.listUnknownParameters(connection, config)) {
        violations.add(name + " is set, but must be unset or be in section postgresql too");
      }
      DatabaseLocale locale = DatabaseLocale.readLocale(connection);
      ShardLocales.findClusterLocale(config, List.of())
          .filter(required -> !required.equals(locale))
          .ifPresent(
              required ->
                  violations.add(
                      "the database has %s, but must have %s".formatted(locale, required)));
      if (!violations.isEmpty()) {
        throw new IllegalArgumentException(
            "cannot attach " + address + ": " + String.join("; ", violations));
      }
      limitWalRetention(statement);
      SessionDefaults.storeDefaults(connection, config);
      statement.execute(
          "DO $$ BEGIN CREATE ROLE "
              + SUPERUSER_NAME
              + "; EXCEPTION WHEN duplicate_object THEN END $$");
      statement.execute("ALTER ROLE " + SUPERUSER_NAME + " LOGIN SUPERUSER REPLICATION");
      connection
          .unwrap(PGConnection.class)
          .alterUserPassword(
              SUPERUSER_NAME,
              config.deriveShardPassword(SUPERUSER_NAME).toCharArray(),
              "scram-sha-256");
    }
  }

  /** Without a limit, the slot of a failing archive or a stalled move would fill the disk. */
  private static void limitWalRetention(Statement statement) throws SQLException {
    try (ResultSet row =
        statement.executeQuery("SELECT WHERE current_setting('max_slot_wal_keep_size') = '-1'")) {
      if (!row.next()) {
        return;
      }
    }
    statement.execute(
        "ALTER SYSTEM SET max_slot_wal_keep_size = '"
            + PostgresSizing.MIN_SLOT_WAL_MEGABYTES
            + "MB'");
    statement.execute("SELECT pg_reload_conf()");
  }

  private static List<String> findViolations(Connection connection, ClusterConfig config)
      throws SQLException {
    int maxConnections = config.getInt(Setting.SHARD_MAX_CONNECTIONS);
    try (PreparedStatement statement = connection.prepareStatement(VIOLATIONS_QUERY)) {
      statement.setInt(1, PostgresInstallation.MIN_MAJOR_VERSION * 10_000);
      statement.setInt(2, maxConnections);
      statement.setInt(3, maxConnections);
      statement.setObject(4, config.users().stream().map(UserConfig::name).toArray(String[]::new));
      List<String> violations = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          violations.add(result.getString(1));
        }
      }
      return violations;
    }
  }
}
