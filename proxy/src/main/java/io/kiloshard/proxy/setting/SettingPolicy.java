package io.kiloshard.proxy.setting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which run-time parameters stay in the proxy, which reach shards, and which are fixed. */
public final class SettingPolicy {
  public static final String DEFAULT_ISOLATION = "default_transaction_isolation";
  public static final String DEFAULT_READ_ONLY = "default_transaction_read_only";
  public static final String MESSAGE_LEVEL = "client_min_messages";
  static final String STATEMENT_TIMEOUT = "statement_timeout";
  static final String IDLE_TRANSACTION_TIMEOUT = "idle_in_transaction_session_timeout";
  static final String IDLE_SESSION_TIMEOUT = "idle_session_timeout";

  private static final int MAX_APPLICATION_NAME_LENGTH = 63;

  /**
   * Parameters that describe the client's connection. On a shared backend they would hit others.
   */
  public static final Map<String, String> PROXY_DEFAULTS =
      Map.ofEntries(
          Map.entry("application_name", ""),
          Map.entry("client_encoding", "UTF8"),
          Map.entry(DEFAULT_ISOLATION, "read committed"),
          Map.entry(DEFAULT_READ_ONLY, "off"),
          Map.entry("default_transaction_deferrable", "off"),
          Map.entry(STATEMENT_TIMEOUT, "0"),
          Map.entry(IDLE_TRANSACTION_TIMEOUT, "0"),
          Map.entry(IDLE_SESSION_TIMEOUT, "0"),
          Map.entry("client_connection_check_interval", "0"),
          Map.entry("tcp_keepalives_count", "0"),
          Map.entry("tcp_keepalives_idle", "0"),
          Map.entry("tcp_keepalives_interval", "0"),
          Map.entry("tcp_user_timeout", "0"));

  /** Any other value would weaken durability, change how SQL is read, or end a shared backend. */
  static final Map<String, String> FIXED_VALUES =
      Map.of(
          "synchronous_commit", "on",
          "standard_conforming_strings", "on",
          "array_nulls", "on",
          "transform_null_equals", "off",
          "transaction_deferrable", "off",
          "transaction_timeout", "0",
          "exit_on_error", "off");

  private static final Set<String> ISOLATION_LEVELS =
      Set.of("read uncommitted", "read committed", "repeatable read", "serializable");

  private SettingPolicy() {}

  /** Tests whether the proxy holds the parameter's value, so that no shard sees it. */
  public static boolean isHeldByProxy(String name) {
    return PROXY_DEFAULTS.containsKey(name)
        || FIXED_VALUES.containsKey(name)
        || name.equals("session_authorization");
  }

  /** Returns the value as SHOW prints it, or null if only a shard can validate it. */
  static @Nullable String normalizeValue(String name, String value, SettingValues current) {
    String fixedValue =
        name.equals("session_authorization") ? current.getUser() : FIXED_VALUES.get(name);
    if (fixedValue != null) {
      if (!fixedValue.equals(value) && !fixedValue.equals(SettingSyntax.normalizeBoolean(value))) {
        throw SqlException.unsupported(
            "parameter \"" + name + "\" cannot be set to \"" + value + '"',
            "Leave it at \"" + fixedValue + "\".");
      }
      return fixedValue;
    }
    if (name.startsWith("kiloshard.") || name.equals("seed")) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"" + name + '"');
    }
    return switch (name) {
      case "application_name" -> normalizeApplicationName(value, current.getServerMajorVersion());
      case "client_encoding" -> normalizeEncoding(value);
      case DEFAULT_ISOLATION -> normalizeIsolationLevel(name, value);
      case DEFAULT_READ_ONLY, "default_transaction_deferrable" ->
          SettingSyntax.formatBoolean(SettingSyntax.parseBoolean(name, value));
      case STATEMENT_TIMEOUT, IDLE_TRANSACTION_TIMEOUT, IDLE_SESSION_TIMEOUT ->
          SettingSyntax.formatMillis(SettingSyntax.parseMillis(name, value));
      default -> isHeldByProxy(name) ? value : null;
    };
  }

  public static String normalizeIsolationLevel(String name, String value) {
    String level = value.toLowerCase(Locale.ROOT);
    if (!ISOLATION_LEVELS.contains(level)) {
      throw SettingSyntax.createInvalidValueError(name, value);
    }
    return level;
  }

  /** Truncates at a character boundary, and replaces each byte outside printable ASCII. */
  private static String normalizeApplicationName(String value, int serverMajorVersion) {
    ByteBuffer bytes = ByteBuffer.allocate(MAX_APPLICATION_NAME_LENGTH);
    UTF_8.newEncoder().encode(CharBuffer.wrap(value), bytes, true);
    var name = new StringBuilder();
    for (int index = 0; index < bytes.position(); index++) {
      byte code = bytes.get(index);
      if (code >= ' ' && code <= '~') {
        name.append((char) code);
      } else {
        name.append(serverMajorVersion < 16 ? "?" : "\\x%02x".formatted(code));
      }
    }
    return name.toString();
  }

  private static String normalizeEncoding(String value) {
    return switch (value.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "")) {
      case "utf8", "unicode" -> "UTF8";
      // SQL_ASCII asks for no conversion, so the bytes are UTF-8 too.
      case "sqlascii" -> "SQL_ASCII";
      default ->
          throw SqlException.unsupported(
              "client_encoding \"" + value + "\" is not supported", "Use UTF8.");
    };
  }
}
