package io.kiloshard.agent.move;

import io.kiloshard.agent.schema.ShardRoles;
import io.kiloshard.core.move.ExactText;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** Makes the connections of a move independent of each server's configuration. */
public final class TransferSettings {
  /** The role keeps users' expressions from running as superuser. */
  static final String SET_OWNER_SQL = "SET SESSION AUTHORIZATION " + ShardRoles.OWNER_ROLE;

  /** The search path has the equality operators of extension types, which row conditions use. */
  private static final String SET_SQL =
      ExactText.formatSetStatements()
          + """
          ;SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
          SET transform_null_equals = off; SET statement_timeout = 0; SET lock_timeout = 0;
          SET idle_session_timeout = 0; SET idle_in_transaction_session_timeout = 0;
          SET max_parallel_workers_per_gather = 0; SET jit = off; SET row_security = off;
          SET search_path = pg_catalog;
          SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0';
          SELECT set_config('search_path', string_agg(name, ',' ORDER BY name) || ',public', false)
            FROM pg_extension, concat(extnamespace::regnamespace) name
          """;

  private TransferSettings() {}

  public static void applySettings(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(SET_SQL);
    }
  }
}
