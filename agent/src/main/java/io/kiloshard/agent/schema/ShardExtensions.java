package io.kiloshard.agent.schema;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Installs the configured extensions, which only a superuser can create, in schema public. */
public final class ShardExtensions {
  private static final Logger LOG = LoggerFactory.getLogger(ShardExtensions.class);

  /** An installation script could call the objects that users have put into its schema. */
  private static final String STAGING_SCHEMA = "kiloshard_staging";

  /** Why the extension cannot be installed. The parameter is its name. */
  private static final String SELECT_OBSTACLES =
      """
      WITH RECURSIVE available AS (
        SELECT v.* FROM pg_available_extension_versions v JOIN pg_available_extensions e
            ON (e.name, e.default_version) = (v.name, v.version)
      ), required(name, is_listed) AS (
        SELECT ?::name COLLATE "C", true
         UNION SELECT unnest(requires), false FROM required JOIN available USING (name)
      )
      SELECT name || reason FROM required LEFT JOIN available USING (name) LEFT JOIN pg_extension ON extname = name,
             LATERAL (SELECT CASE
               WHEN version IS NULL THEN ' is not available in this installation of PostgreSQL'
               WHEN is_listed AND (trusted OR NOT superuser) THEN ' is trusted; use CREATE EXTENSION instead'
               WHEN extowner <> current_user::regrole THEN ' was created by a user'
               WHEN extowner IS NULL AND NOT relocatable THEN ' cannot be moved to schema public' END) obstacle(reason)
       WHERE reason IS NOT NULL
      """;

  /**
   * The proxies know the functions of extensions only by name, and take an unknown one for a
   * deterministic scalar function. No move copies the rows of an extension's table.
   */
  private static final String SELECT_UNSUPPORTED_OBJECTS =
      """
      SELECT format('the %%s function %%s is not supported across shards',
                    CASE WHEN prokind IN ('a', 'w') THEN 'aggregate or window'
                         WHEN proretset THEN 'set-returning' ELSE 'volatile' END, proname)
        FROM pg_proc
       WHERE pronamespace = '%1$s'::regnamespace AND has_function_privilege('public', oid, 'EXECUTE')
         AND (prokind IN ('a', 'w') OR proretset OR provolatile = 'v')
         AND 'internal'::regtype <> ALL (proargtypes)
       UNION ALL
      SELECT format('the table %%s would have other rows on each shard', relname)
        FROM pg_class WHERE relnamespace = '%1$s'::regnamespace AND relkind IN ('r', 'p')
      """
          .formatted(STAGING_SCHEMA);

  private ShardExtensions() {}

  /** Installs each of {@code names} that the shard lacks, or logs why it cannot. */
  public static void installExtensions(Connection connection, String shardName, List<String> names)
      throws SQLException {
    for (String name : names) {
      if (Queries.queryValue(
          connection,
          Boolean.class,
          "SELECT EXISTS (SELECT FROM pg_extension WHERE extname = ?)",
          name)) {
        continue;
      }
      connection.setAutoCommit(false);
      try {
        installExtension(connection, name);
        connection.commit();
        LOG.info("Installed the extension {} on {}", name, shardName);
      } catch (SQLException e) {
        connection.rollback();
        LOG.error("Cannot install the extension {} on {}: {}", name, shardName, e.getMessage());
      }
      connection.setAutoCommit(true);
    }
  }

  private static void installExtension(Connection connection, String name) throws SQLException {
    // A prepared transaction can hold a lock until the shard serves.
    Queries.execute(connection, "SET LOCAL lock_timeout = '1s'");
    refuseFirst(Queries.queryColumn(connection, String.class, SELECT_OBSTACLES, name));
    Queries.execute(connection, "CREATE SCHEMA " + STAGING_SCHEMA);
    Queries.execute(
        connection,
        "CREATE EXTENSION %s SCHEMA %s CASCADE"
            .formatted(SqlText.quoteIdentifier(name), STAGING_SCHEMA));
    refuseFirst(Queries.queryColumn(connection, String.class, SELECT_UNSUPPORTED_OBJECTS));
    for (String created :
        Queries.queryColumn(
            connection,
            String.class,
            "SELECT quote_ident(extname) FROM pg_extension WHERE extnamespace = ?::regnamespace",
            STAGING_SCHEMA)) {
      Queries.execute(connection, "ALTER EXTENSION " + created + " SET SCHEMA public");
    }
    Queries.execute(connection, "DROP SCHEMA " + STAGING_SCHEMA);
  }

  private static void refuseFirst(List<String> reasons) throws SQLException {
    if (!reasons.isEmpty()) {
      throw new SQLException(reasons.getFirst(), SqlState.FEATURE_NOT_SUPPORTED);
    }
  }
}
