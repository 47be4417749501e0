package io.kiloshard.agent.schema;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.SessionParameters;
import io.kiloshard.core.postgres.Queries;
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

  /** The parameters of extensions and applications that the whole server sets. */
  private static final String SERVER_NAMES_SQL =
      """
      SELECT DISTINCT lower(name)
        FROM (SELECT name FROM pg_file_settings WHERE applied
               UNION ALL
              SELECT split_part(entry, '=', 1) FROM pg_db_role_setting, unnest(setconfig) entry
               WHERE setrole = 0 AND setdatabase = 0) server_settings
       WHERE name LIKE '%.%' ORDER BY 1
      """;

  /** SQLSTATE of LOAD for an extension without a library of its name. */
  private static final String UNDEFINED_FILE = "58P01";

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
    for (String name : loadUnconfiguredParameters(connection, config)) {
      Queries.queryColumn(
              connection,
              String.class,
              "SELECT coalesce(boot_val, '') FROM pg_settings WHERE lower(name) = ?",
              name)
          .forEach(value -> defaults.put(name, value));
    }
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

  /**
   * Returns the parameters that the server sets, that {@code config} lacks, and whose built-in
   * default is unknown. They would apply on this shard alone.
   */
  public static List<String> listUnknownParameters(Connection connection, ClusterConfig config)
      throws SQLException {
    List<String> names = loadUnconfiguredParameters(connection, config);
    names.removeAll(
        Queries.queryColumn(connection, String.class, "SELECT lower(name) FROM pg_settings"));
    return names;
  }

  /**
   * Returns the custom parameters that the server sets and {@code config} lacks, after loading the
   * libraries that define them. It loads only trusted extensions, since others can end the session.
   */
  private static List<String> loadUnconfiguredParameters(
      Connection connection, ClusterConfig config) throws SQLException {
    var names = new ArrayList<>(Queries.queryColumn(connection, String.class, SERVER_NAMES_SQL));
    names.removeAll(SessionParameters.selectCustomDefaults(config).keySet());
    names.remove(SessionParameters.VARIABLE_CONFLICT);
    if (names.isEmpty()) {
      return names;
    }
    for (String extension :
        Queries.queryColumn(
            connection,
            String.class,
            "SELECT DISTINCT name::text FROM pg_available_extension_versions WHERE trusted")) {
      if (names.stream().anyMatch(name -> name.startsWith(extension + '.'))) {
        try {
          Queries.execute(connection, "LOAD " + SqlText.quoteLiteral("$libdir/" + extension));
        } catch (SQLException error) {
          if (!UNDEFINED_FILE.equals(error.getSQLState())) {
            throw error;
          }
        }
      }
    }
    return names;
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
