package io.kiloshard.proxy.session.setting;

import com.github.benmanes.caffeine.cache.Interner;
import io.kiloshard.core.config.SessionParameters;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.SessionSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An immutable assignment of a session's parameters, with what each statement derives from it. */
public final class SettingValues {
  private static final int MAX_OVERRIDE_COUNT = 256;
  private static final String INTERNAL_SCHEMA = "kiloshard";

  /** Sessions with equal settings share one instance, so that comparing them is a pointer test. */
  private static final Interner<SessionSettings> SHARD_SETTINGS = Interner.newWeakInterner();

  private final String user;
  private final Map<String, String> defaults;
  private final Map<String, String> overrides;
  private final SessionSettings readWriteSettings;
  private final SessionSettings readOnlySettings;
  private final List<String> searchPathInputs;
  private final String defaultIsolationLevel;
  private final boolean isReadOnlyByDefault;
  private final boolean isDeferrableByDefault;
  private final boolean readsFromStandby;
  private final long statementTimeoutMillis;
  private final long idleTransactionTimeoutMillis;
  private final long idleSessionTimeoutMillis;

  SettingValues(String user, Map<String, String> defaults, Map<String, String> overrides) {
    this.user = user;
    this.defaults = defaults;
    this.overrides = overrides;
    var shardValues = new HashMap<>(overrides);
    shardValues.keySet().removeIf(SettingPolicy::isHeldByProxy);
    if (suppressesWarnings()) {
      // Only a warning tells the agent that a commit stopped waiting for its standbys.
      shardValues.put(SettingPolicy.MESSAGE_LEVEL, "warning");
    }
    String role = getValue("role");
    if (INTERNAL_SCHEMA.equals(role.equals("none") ? user : role)) {
      // "$user" would resolve to the internal schema, which has the name of this role.
      shardValues.computeIfPresent(
          "search_path", (_, path) -> SettingSyntax.removeUserSchema(path));
    }
    readWriteSettings = SHARD_SETTINGS.intern(new SessionSettings(user, shardValues));
    readOnlySettings =
        SHARD_SETTINGS.intern(
            readWriteSettings.withValues(Map.of(SettingPolicy.DEFAULT_READ_ONLY, "on")));
    searchPathInputs = List.of(getValue("search_path"), getValue("role"));
    defaultIsolationLevel = getValue(SettingPolicy.DEFAULT_ISOLATION);
    isReadOnlyByDefault = getValue(SettingPolicy.DEFAULT_READ_ONLY).equals("on");
    isDeferrableByDefault = getValue(SettingPolicy.DEFAULT_DEFERRABLE).equals("on");
    readsFromStandby = getValue(SessionParameters.READ_FROM).equals("standby");
    statementTimeoutMillis = getMillis(SettingPolicy.STATEMENT_TIMEOUT);
    idleTransactionTimeoutMillis = getMillis(SettingPolicy.IDLE_TRANSACTION_TIMEOUT);
    idleSessionTimeoutMillis = getMillis(SettingPolicy.IDLE_SESSION_TIMEOUT);
  }

  /** Returns a copy with a validated {@code value}, or with the default if it is null. */
  SettingValues withValue(String name, @Nullable String value) {
    var newOverrides = new HashMap<>(overrides);
    if (value == null && isCustom(name)) {
      newOverrides.put(name, SessionSettings.DEFAULT_VALUE);
    } else if (value == null || value.equals(defaults.get(name))) {
      newOverrides.remove(name);
    } else {
      newOverrides.put(name, value);
    }
    if (newOverrides.size() > MAX_OVERRIDE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can set at most " + MAX_OVERRIDE_COUNT + " parameters");
    }
    return newOverrides.equals(overrides) ? this : new SettingValues(user, defaults, newOverrides);
  }

  /** Returns null if only a shard knows the value. */
  public @Nullable String findValue(String name) {
    String value = overrides.getOrDefault(name, defaults.get(name));
    return SessionSettings.DEFAULT_VALUE.equals(value) ? null : value;
  }

  /**
   * Returns a copy that also defines the custom parameters of {@code later}, as no rollback
   * undefines one.
   */
  SettingValues withDefinitionsOf(SettingValues later) {
    if (later.equals(this)) {
      return this;
    }
    var newOverrides = new HashMap<>(overrides);
    for (String name : later.overrides.keySet()) {
      if (isCustom(name)) {
        newOverrides.putIfAbsent(name, SessionSettings.DEFAULT_VALUE);
      }
    }
    return newOverrides.equals(overrides) ? this : new SettingValues(user, defaults, newOverrides);
  }

  /** Returns a parameter that the proxy holds or whose default it has loaded. */
  public String getValue(String name) {
    return Objects.requireNonNull(findValue(name), name);
  }

  public SessionSettings getShardSettings(boolean isReadOnly) {
    return isReadOnly ? readOnlySettings : readWriteSettings;
  }

  public String getUser() {
    return user;
  }

  public int getServerMajorVersion() {
    return Integer.parseInt(getValue("server_version_num")) / 10_000;
  }

  /** Returns the values that decide the effective search path. */
  public List<String> getSearchPathInputs() {
    return searchPathInputs;
  }

  public String getDefaultIsolationLevel() {
    return defaultIsolationLevel;
  }

  public boolean suppressesWarnings() {
    return "error".equals(findValue(SettingPolicy.MESSAGE_LEVEL));
  }

  public boolean isReadOnlyByDefault() {
    return isReadOnlyByDefault;
  }

  public boolean isDeferrableByDefault() {
    return isDeferrableByDefault;
  }

  public boolean readsFromStandby() {
    return readsFromStandby;
  }

  public long getStatementTimeoutMillis() {
    return statementTimeoutMillis;
  }

  public long getIdleTimeoutMillis(boolean isInTransaction) {
    return isInTransaction ? idleTransactionTimeoutMillis : idleSessionTimeoutMillis;
  }

  private static boolean isCustom(String name) {
    return name.contains(".") && !SettingPolicy.isHeldByProxy(name);
  }

  private long getMillis(String name) {
    return SettingSyntax.parseMillis(name, getValue(name));
  }
}
