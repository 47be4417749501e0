package io.kiloshard.agent.schema;

import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.SessionParameters;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Stores the defaults that must be equal on all shards in each one's database, since Kiloshard does
 * not write the configuration file of an attached server.
 */
public final class SessionDefaults {
  /**
   * The driver overrides some defaults in its own session. A shard of 593509b0 has only the file.
   */
  private static final String READ_SQL =
      """
      SELECT coalesce(
        (SELECT substr(entry, length(parameter_name) + 2) FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) entry
          WHERE datname = current_database() AND setrole = 0 AND lower(split_part(entry, '=', 1)) = parameter_name),
        (SELECT setting FROM pg_file_settings WHERE lower(name) = parameter_name AND applied ORDER BY seqno DESC LIMIT 1), '')
        FROM (SELECT ?::text) names (parameter_name)
      """;

  /** Lists the stored custom defaults, so that they can be told from the server owner's. */
  private static final String CUSTOM_NAMES_PARAMETER = "kiloshard.custom_defaults";

  private SessionDefaults() {}

  public static void storeDefaults(Connection connection, ClusterConfig config)
      throws SQLException {
    var custom = new TreeMap<>(SessionParameters.selectCustomDefaults(config));
    // The others apply to a whole server, or only to its logs and plans.
    Queries.queryColumn(
            connection, String.class, "SELECT lower(name) FROM pg_settings WHERE context <> 'user'")
        .forEach(custom::remove);
    var clauses = new ArrayList<String>();
    for (String name :
        Queries.queryColumn(
            connection,
            String.class,
            "SELECT string_to_table((" + READ_SQL + "), ',')",
            CUSTOM_NAMES_PARAMETER)) {
      clauses.add("RESET " + SqlText.quoteIdentifier(name));
    }
    clauses.add("RESET " + CUSTOM_NAMES_PARAMETER);
    if (!custom.isEmpty()) {
      custom.put(CUSTOM_NAMES_PARAMETER, String.join(",", custom.keySet()));
    }
    for (var defaults : List.of(SessionParameters.selectUniformDefaults(config), custom)) {
      defaults.forEach(
          (name, value) ->
              clauses.add(
                  "SET " + SqlText.quoteIdentifier(name) + " = " + SqlText.quoteLiteral(value)));
    }
    Queries.execute(
        connection,
        clauses.stream()
            .map(clause -> "ALTER DATABASE " + ClusterConfig.DATABASE_NAME + " " + clause)
            .collect(Collectors.joining(";")));
  }

  /** Returns the parameters whose default on this shard is not that of {@code config}. */
  public static List<String> listChangedNames(Connection connection, ClusterConfig config)
      throws SQLException {
    var names = new ArrayList<String>();
    for (var entry : SessionParameters.selectUniformDefaults(config).entrySet()) {
      if (!entry
          .getValue()
          .equals(Queries.queryValue(connection, String.class, READ_SQL, entry.getKey()))) {
        names.add(entry.getKey());
      }
    }
    return names;
  }
}
