package io.kiloshard.core.config;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The PostgreSQL parameters that a backend shared by many clients cannot take from one of them. */
public final class SessionParameters {
  /** With "standby", queries run on standbys where they can. */
  public static final String READ_FROM = "kiloshard.read_from";

  public static final String VARIABLE_CONFLICT = "plpgsql.variable_conflict";

  /**
   * Parameters that describe a client's connection, with their defaults. The proxy applies them.
   */
  public static final Map<String, String> PROXY_DEFAULTS =
      Map.ofEntries(
          Map.entry("application_name", ""),
          Map.entry("client_encoding", "UTF8"),
          Map.entry("default_transaction_isolation", "read committed"),
          Map.entry("default_transaction_read_only", "off"),
          Map.entry("default_transaction_deferrable", "off"),
          Map.entry("statement_timeout", "0"),
          Map.entry("idle_in_transaction_session_timeout", "0"),
          Map.entry("idle_session_timeout", "0"),
          Map.entry("client_connection_check_interval", "0"),
          Map.entry("tcp_keepalives_count", "0"),
          Map.entry("tcp_keepalives_idle", "0"),
          Map.entry("tcp_keepalives_interval", "0"),
          Map.entry("tcp_user_timeout", "0"),
          Map.entry(READ_FROM, "primary"));

  /** Any other value would weaken durability, change how SQL is read, or end a shared backend. */
  public static final Map<String, String> FIXED_VALUES =
      Map.of(
          "synchronous_commit", "on",
          "standard_conforming_strings", "on",
          "array_nulls", "on",
          "transform_null_equals", "off",
          "transaction_timeout", "0",
          "exit_on_error", "off");

  /**
   * The defaults that decide what a statement means or prints, and so must be equal on all shards.
   */
  private static final Map<String, String> UNIFORM_DEFAULTS =
      Map.ofEntries(
          Map.entry("array_nulls", "on"),
          Map.entry("bytea_output", "hex"),
          Map.entry("datestyle", "ISO, MDY"),
          Map.entry("default_text_search_config", "pg_catalog.english"),
          Map.entry("default_transaction_isolation", "read committed"),
          Map.entry("default_transaction_read_only", "off"),
          Map.entry("extra_float_digits", "1"),
          Map.entry("idle_in_transaction_session_timeout", "0"),
          Map.entry("idle_session_timeout", "0"),
          Map.entry("intervalstyle", "postgres"),
          Map.entry("lc_messages", "C"),
          Map.entry("lc_monetary", "C"),
          Map.entry("lc_numeric", "C"),
          Map.entry("lc_time", "C"),
          Map.entry("quote_all_identifiers", "off"),
          Map.entry("standard_conforming_strings", "on"),
          Map.entry("statement_timeout", "0"),
          Map.entry("timezone", "UTC"),
          Map.entry("timezone_abbreviations", "Default"),
          Map.entry("transform_null_equals", "off"),
          Map.entry("xmlbinary", "base64"),
          Map.entry("xmloption", "content"));

  /**
   * PostgreSQL's defaults of the parameters that can omit rows, skip checks or fail a statement.
   * Unlike {@link #UNIFORM_DEFAULTS}, a rolling restart can change them, and some major versions
   * lack some of them.
   */
  private static final Map<String, String> EXECUTION_DEFAULTS =
      Map.of(
          "backslash_quote", "safe_encoding",
          "check_function_bodies", "on",
          "client_min_messages", "notice",
          "default_transaction_deferrable", "off",
          "exit_on_error", "off",
          "gin_fuzzy_search_limit", "0",
          "lock_timeout", "0",
          "restrict_nonsystem_relation_kind", "",
          "session_replication_role", "origin",
          "transaction_timeout", "0");

  private SessionParameters() {}

  /** Returns the session defaults of every shard, with the configuration's overrides. */
  public static Map<String, String> selectUniformDefaults(ClusterConfig config) {
    var defaults = new TreeMap<>(UNIFORM_DEFAULTS);
    selectForShards(config).forEach(defaults::replace);
    return defaults;
  }

  /** Returns {@link #EXECUTION_DEFAULTS}, with the overrides of {@code config}. */
  public static Map<String, String> selectExecutionDefaults(ClusterConfig config) {
    var defaults = new TreeMap<>(EXECUTION_DEFAULTS);
    selectForShards(config).forEach(defaults::replace);
    return defaults;
  }

  /** Returns the configured parameters of extensions and applications. */
  public static Map<String, String> selectCustomDefaults(ClusterConfig config) {
    Map<String, String> selected = selectForShards(config);
    selected.keySet().removeIf(name -> !name.contains("."));
    return selected;
  }

  /** Returns the entries of section {@code postgresql} that a proxy applies at each login. */
  public static Map<String, String> selectForProxies(ClusterConfig config) {
    return selectParameters(config, true);
  }

  /** Returns the other entries, which belong in each shard's configuration. */
  public static Map<String, String> selectForShards(ClusterConfig config) {
    return selectParameters(config, false);
  }

  private static Map<String, String> selectParameters(ClusterConfig config, boolean forProxies) {
    var selected = new TreeMap<String, String>();
    config
        .postgresql()
        .forEach((name, value) -> selected.put(name.toLowerCase(Locale.ROOT), value));
    selected.keySet().removeIf(name -> isAppliedAtLogin(name) != forProxies);
    return selected;
  }

  /**
   * An agent depends on its backends' warnings, so no shard may suppress them by default. Each
   * database has its own search path, which precedes the configuration file's.
   */
  private static boolean isAppliedAtLogin(String name) {
    return PROXY_DEFAULTS.containsKey(name)
        || FIXED_VALUES.containsKey(name)
        || name.equals("client_min_messages")
        || name.equals("search_path");
  }
}
