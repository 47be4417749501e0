package io.kiloshard.proxy.session.setting;

import static io.kiloshard.core.config.SessionParameters.FIXED_VALUES;
import static io.kiloshard.core.config.SessionParameters.PROXY_DEFAULTS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.config.DurationSyntax;
import io.kiloshard.core.config.SessionParameters;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which run-time parameters stay in the proxy, which reach shards, and which are fixed. */
public final class SettingPolicy {
  public static final String DEFAULT_ISOLATION = "default_transaction_isolation";
  public static final String DEFAULT_READ_ONLY = "default_transaction_read_only";
  public static final String DEFAULT_DEFERRABLE = "default_transaction_deferrable";
  public static final String MESSAGE_LEVEL = "client_min_messages";
  static final String STATEMENT_TIMEOUT = "statement_timeout";
  static final String IDLE_TRANSACTION_TIMEOUT = "idle_in_transaction_session_timeout";
  static final String IDLE_SESSION_TIMEOUT = "idle_session_timeout";

  private static final int MAX_APPLICATION_NAME_LENGTH = 63;

  // The limits of Linux.
  private static final int MAX_KEEPALIVE_SECONDS = 32_767;
  private static final int MAX_KEEPALIVE_COUNT = 127;

  private static final Set<String> ISOLATION_LEVELS =
      Set.of("read uncommitted", "read committed", "repeatable read", "serializable");

  /** Off gives dumps for a plain PostgreSQL, which does not know the placement options. */
  private static final String SHOW_PLACEMENT = "kiloshard.show_placement";

  private static final String INVALID_NAME = "42602";

  private SettingPolicy() {}

  /** Tests whether the proxy holds the parameter's value, so that no shard sees it. */
  public static boolean isHeldByProxy(String name) {
    return PROXY_DEFAULTS.containsKey(name)
        || FIXED_VALUES.containsKey(name)
        || name.equals("session_authorization");
  }

  /** Returns the value as SHOW prints it, or null if only a shard can validate it. */
  static @Nullable String normalizeValue(
      String name, String value, String user, int serverMajorVersion) {
    String fixedValue = name.equals("session_authorization") ? user : FIXED_VALUES.get(name);
    if (fixedValue != null) {
      if (!fixedValue.equals(value) && !fixedValue.equals(SettingSyntax.normalizeBoolean(value))) {
        throw SqlException.unsupported(
            "parameter \"" + name + "\" cannot be set to \"" + value + '"',
            "Leave it at \"" + fixedValue + "\".");
      }
      return fixedValue;
    }
    if (name.equals(SessionParameters.READ_FROM)) {
      return normalizeReadTarget(name, value);
    }
    if (name.equals(SHOW_PLACEMENT)) {
      return SettingSyntax.formatBoolean(SettingSyntax.parseBoolean(name, value));
    }
    // A backend accepts any such name until it loads PL/pgSQL, and then fails every statement.
    if (name.startsWith("plpgsql.")
        && !name.matches(
            "plpgsql\\.(print_strict_params|check_asserts|extra_(warnings|errors)|variable_conflict)")) {
      throw new SqlException(INVALID_NAME, "invalid configuration parameter name \"" + name + '"');
    }
    if (name.startsWith("kiloshard.")
        || name.equals("seed")
        || name.equals(SessionParameters.VARIABLE_CONFLICT)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"" + name + '"');
    }
    return switch (name) {
      case "application_name" -> normalizeApplicationName(value, serverMajorVersion);
      case "client_encoding" -> normalizeEncoding(value);
      case DEFAULT_ISOLATION -> normalizeIsolationLevel(name, value);
      case DEFAULT_READ_ONLY, DEFAULT_DEFERRABLE ->
          SettingSyntax.formatBoolean(SettingSyntax.parseBoolean(name, value));
      case STATEMENT_TIMEOUT,
          IDLE_TRANSACTION_TIMEOUT,
          IDLE_SESSION_TIMEOUT,
          "client_connection_check_interval" ->
          DurationSyntax.formatMillis(SettingSyntax.parseMillis(name, value));
      case "tcp_user_timeout" -> Long.toString(SettingSyntax.parseMillis(name, value));
      case "tcp_keepalives_idle", "tcp_keepalives_interval" ->
          Long.toString(SettingSyntax.parseDuration(name, value, "s", MAX_KEEPALIVE_SECONDS));
      case "tcp_keepalives_count" ->
          Integer.toString(SettingSyntax.parseInteger(name, value, MAX_KEEPALIVE_COUNT));
      // SET handles these itself, so they arrive here only from a login.
      case "transaction_isolation", "transaction_read_only", "transaction_deferrable" ->
          throw SqlException.unsupported(
              "parameter \"" + name + "\" cannot be set at login", "Set default_" + name + ".");
      default -> null;
    };
  }

  public static String normalizeIsolationLevel(String name, String value) {
    String level = value.toLowerCase(Locale.ROOT);
    if (!ISOLATION_LEVELS.contains(level)) {
      throw SettingSyntax.createInvalidValueError(name, value);
    }
    return level;
  }

  private static String normalizeReadTarget(String name, String value) {
    String target = value.toLowerCase(Locale.ROOT);
    if (!target.equals("primary") && !target.equals("standby")) {
      throw SettingSyntax.createInvalidValueError(name, value)
          .withHint("Available values: primary, standby.");
    }
    return target;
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
