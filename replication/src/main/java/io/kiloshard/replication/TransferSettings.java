package io.kiloshard.replication;

import io.kiloshard.core.move.ExactText;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** Makes the connections that transfer rows independent of each server's configuration. */
public final class TransferSettings {
  private static final String SET_SQL =
      ExactText.formatSetStatements()
          + """
          ;SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
          SET transform_null_equals = off; SET statement_timeout = 0; SET lock_timeout = 0;
          SET idle_session_timeout = 0; SET idle_in_transaction_session_timeout = 0;
          SET max_parallel_workers_per_gather = 0; SET jit = off; SET row_security = off;
          SET search_path = pg_catalog, pg_temp;
          SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0';
          """;

  /** The search path has the equality operators of extension types, which row conditions use. */
  private static final String ADD_EXTENSION_SCHEMAS_SQL =
      """
      SELECT set_config('search_path', string_agg(name, ',' ORDER BY name <> 'pg_catalog', name) || ',public', false)
        FROM pg_extension, concat(extnamespace::regnamespace) name;
      """;

  /**
   * The body of a function in an index or a constraint can rely on its application's search path.
   */
  private static final String ADD_ALL_SCHEMAS_SQL =
      """
      SELECT set_config('search_path', string_agg(quote_ident(nspname), ',' ORDER BY
               nspname <> 'pg_catalog', oid NOT IN (SELECT extnamespace FROM pg_extension), nspname <> 'public', nspname), false)
        FROM pg_namespace WHERE nspname !~ '^(pg_(toast|temp).*|information_schema|kiloshard(_claims)?)$';
      """;

  private TransferSettings() {}

  /** For a database outside the cluster. */
  public static void applySettings(Connection connection) throws SQLException {
    executeScript(connection, SET_SQL + ADD_EXTENSION_SCHEMAS_SQL);
  }

  /** Leaves the objects of clients out of the search path. */
  public static void applySuperuserSettings(Connection connection) throws SQLException {
    executeScript(connection, SET_SQL);
  }

  public static void applyMoverSettings(Connection connection) throws SQLException {
    executeScript(
        connection, SET_SQL + "SELECT kiloshard.grant_row_access();" + ADD_ALL_SCHEMAS_SQL);
  }

  private static void executeScript(Connection connection, String script) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(script);
    }
  }
}
