package io.kiloshard.agent.schema;

import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.SessionParameters;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  /**
   * ALTER DATABASE rejects a parameter once its library has made it server-wide, even in RESET. An
   * invalid entry of this array only gives a warning, as it does in the configuration file.
   */
  private static final String REPLACE_ENTRIES_SQL =
      """
      UPDATE pg_db_role_setting
         SET setconfig = ARRAY(SELECT entry FROM unnest(setconfig) entry WHERE lower(split_part(entry, '=', 1)) <> ALL (?::text[])) || ?::text[]
       WHERE setrole = 0 AND setdatabase = (SELECT oid FROM pg_database WHERE datname = current_database())
      """;

  private SessionDefaults() {}

  public static void storeDefaults(Connection connection, ClusterConfig config)
      throws SQLException {
    Queries.execute(
        connection,
        SessionParameters.selectUniformDefaults(config).entrySet().stream()
            .map(
                entry ->
                    "ALTER DATABASE %s SET %s = %s"
                        .formatted(
                            ClusterConfig.DATABASE_NAME,
                            entry.getKey(),
                            SqlText.quoteLiteral(entry.getValue())))
            .collect(Collectors.joining(";")));
    storeCustomDefaults(connection, config);
  }

  private static void storeCustomDefaults(Connection connection, ClusterConfig config)
      throws SQLException {
    var defaults = new TreeMap<>(SessionParameters.selectCustomDefaults(config));
    // The others apply to a whole server, or only to its logs and plans.
    Queries.queryColumn(
            connection, String.class, "SELECT lower(name) FROM pg_settings WHERE context <> 'user'")
        .forEach(defaults::remove);
    // An entry that this major version lacks would give a warning at each login.
    Map<String, String> executionDefaults = SessionParameters.selectExecutionDefaults(config);
    executionDefaults
        .keySet()
        .retainAll(Queries.queryColumn(connection, String.class, "SELECT name FROM pg_settings"));
    defaults.putAll(executionDefaults);
    // The routing of a function assumes that no name means both a variable and a column.
    defaults.put(SessionParameters.VARIABLE_CONFLICT, "error");
    var replacedNames = new ArrayList<>(defaults.keySet());
    replacedNames.add(CUSTOM_NAMES_PARAMETER);
    replacedNames.addAll(
        List.of(
            Queries.queryValue(connection, String.class, READ_SQL, CUSTOM_NAMES_PARAMETER)
                .split(",")));
    defaults.put(CUSTOM_NAMES_PARAMETER, String.join(",", defaults.keySet()));
    Queries.execute(
        connection,
        REPLACE_ENTRIES_SQL,
        replacedNames.toArray(String[]::new),
        defaults.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue())
            .toArray(String[]::new));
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
