package io.kiloshard.proxy.session.setting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.DurationSyntax;
import io.kiloshard.core.config.SessionParameters;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Asks a shard for parameter defaults and for the canonical form of values. The answers are cached
 * for the process, so a login or SET normally makes no request. Thread-safe.
 */
public final class SettingResolver {
  /** The parameters that every supported PostgreSQL version reports. */
  public static final List<String> REPORTED_NAMES =
      List.of(
          "application_name",
          "client_encoding",
          "DateStyle",
          SettingPolicy.DEFAULT_READ_ONLY,
          "in_hot_standby",
          "integer_datetimes",
          "IntervalStyle",
          "is_superuser",
          "server_encoding",
          "server_version",
          "session_authorization",
          "standard_conforming_strings",
          "TimeZone");

  private static final int MAX_VALUE_LENGTH = 64 * 1024;
  private static final int MAX_CACHED_CHARACTERS = 256 * 1024;
  private static final ShardStatement READ_VALUE =
      ShardStatement.of(
              ShardStatement.Access.READ, "SELECT pg_catalog.current_setting($1)", TypeOids.TEXT)
          .withEffects(Effects.READS_SETTINGS);
  private static final String CANNOT_CHANGE_PARAMETER = "55P02";
  private static final ShardStatement READ_RESTRICTION =
      ShardStatement.of(
              ShardStatement.Access.READ,
              "SELECT context FROM pg_catalog.pg_settings WHERE pg_catalog.lower(name) = $1 AND context <> 'user'"
                  + " AND NOT (context = 'superuser' AND pg_catalog.has_parameter_privilege(name, 'SET'))",
              TypeOids.TEXT)
          .withEffects(Effects.READS_SETTINGS);
  private static final ShardCall READ_DEFAULTS =
      new ShardCall(
          ShardStatement.of(
                  ShardStatement.Access.READ,
                  "SELECT lower(name), current_setting(name) FROM string_to_table($1, ',') name",
                  TypeOids.TEXT)
              .withEffects(Effects.READS_SETTINGS),
          Parameters.ofText(
              String.join(",", REPORTED_NAMES)
                  + ",search_path,extra_float_digits,role,server_version_num"));

  private record Assignment(String user, String name, String value) {}

  /** {@code shardIds} are the members when {@code values} were read. */
  private record Defaults(List<Integer> shardIds, SettingValues values) {}

  private final Cache<Assignment, String> canonicalValues =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<Assignment, String>weigher(
              (key, value) -> key.name().length() + key.value().length() + value.length())
          .build();
  private final Map<String, String> proxyDefaults = new HashMap<>(SessionParameters.PROXY_DEFAULTS);
  private final Map<String, String> configuredDefaults;
  private final Map<String, Defaults> defaultsByUser = new ConcurrentHashMap<>();

  public SettingResolver(ClusterConfig config) {
    configuredDefaults = SessionParameters.selectForProxies(config);
    // An invalid value stops the proxy's start instead of failing every login.
    configuredDefaults.forEach(
        (name, value) ->
            SettingPolicy.normalizeValue(name, value, "", PostgresInstallation.MIN_MAJOR_VERSION));
    proxyDefaults.putAll(SessionParameters.FIXED_VALUES);
    proxyDefaults.put(
        SettingPolicy.STATEMENT_TIMEOUT,
        DurationSyntax.formatMillis(config.getLong(Setting.STATEMENT_TIMEOUT_MILLIS)));
    proxyDefaults.put(
        SettingPolicy.IDLE_TRANSACTION_TIMEOUT,
        DurationSyntax.formatMillis(config.getLong(Setting.IDLE_TRANSACTION_TIMEOUT_MILLIS)));
  }

  /** Returns the parameters that ParameterStatus messages report, in PostgreSQL's spelling. */
  public static List<String> listReportedNames(int serverMajorVersion) {
    return serverMajorVersion < 18
        ? REPORTED_NAMES
        : Stream.concat(REPORTED_NAMES.stream(), Stream.of("search_path")).toList();
  }

  /**
   * Returns the values with which a session of {@code user} starts. They are read again after a
   * change of the members, because a major upgrade changes {@code server_version}.
   */
  public CompletableFuture<SettingValues> loadDefaults(ShardGateway gateway, String user) {
    List<Integer> shardIds = gateway.getCatalog().shardIds();
    Defaults loaded = defaultsByUser.get(user);
    if (loaded == null) {
      return readDefaults(gateway, user, shardIds);
    }
    return loaded.shardIds().equals(shardIds)
        ? completedFuture(loaded.values())
        : readDefaults(gateway, user, shardIds).exceptionally(_ -> loaded.values());
  }

  private CompletableFuture<SettingValues> readDefaults(
      ShardGateway gateway, String user, List<Integer> shardIds) {
    return gateway
        .executeOnAnyShard(READ_DEFAULTS)
        .thenApply(
            result -> {
              var values = new HashMap<>(proxyDefaults);
              for (byte[][] row : result.rows().decodeRows()) {
                values.putIfAbsent(new String(row[0], UTF_8), new String(row[1], UTF_8));
              }
              values.put("session_authorization", user);
              var defaults = new SettingValues(user, values, Map.of());
              defaultsByUser.put(user, new Defaults(shardIds, defaults));
              return defaults;
            });
  }

  /** Returns a login's {@code parameters}, after the server defaults that no shard applies. */
  public Map<String, String> addConfiguredDefaults(Map<String, String> parameters) {
    var merged = new LinkedHashMap<>(configuredDefaults);
    merged.putAll(parameters);
    return merged;
  }

  /** Reads a parameter from a shard, under the gateway's settings. */
  public static CompletableFuture<String> readValue(ShardGateway gateway, String name) {
    return gateway
        .executeOnAnyShard(new ShardCall(READ_VALUE, Parameters.ofText(name)))
        .thenApply(result -> new String(result.rows().decodeRows().getFirst()[0], UTF_8));
  }

  /** Fails as RESET does for an unknown parameter, or for one that the user cannot change. */
  static CompletableFuture<?> checkReset(ShardGateway gateway, String name) {
    return readValue(gateway, name)
        .thenCompose(
            _ ->
                gateway.executeOnAnyShard(new ShardCall(READ_RESTRICTION, Parameters.ofText(name))))
        .thenAccept(
            result -> {
              if (result.rows().rowCount() > 0) {
                throw new String(result.rows().decodeRows().getFirst()[0], UTF_8)
                        .equals("superuser")
                    ? new SqlException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "permission denied to set parameter \"" + name + '"')
                    : new SqlException(
                        CANNOT_CHANGE_PARAMETER,
                        "parameter \"" + name + "\" cannot be changed now");
              }
            });
  }

  /** Validates {@code value} and returns it as SHOW prints it. */
  CompletableFuture<String> resolveValue(
      ShardGateway gateway, SettingValues current, String name, String value) {
    if (name.length() + value.length() > MAX_VALUE_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a parameter and its value exceed " + MAX_VALUE_LENGTH + " characters");
    }
    String normalized =
        SettingPolicy.normalizeValue(
            name, value, current.getUser(), current.getServerMajorVersion());
    if (normalized != null) {
      return completedFuture(normalized);
    }
    String completeValue =
        name.equals("datestyle")
            ? SettingSyntax.completeDateStyle(value, current.getValue(name))
            : value;
    var assignment = new Assignment(current.getUser(), name, completeValue);
    String cached = canonicalValues.getIfPresent(assignment);
    if (cached != null) {
      return completedFuture(cached);
    }
    return readValue(gateway.withoutTransaction().withSettings(Map.of(name, completeValue)), name)
        .thenApply(
            canonical -> {
              canonicalValues.put(assignment, canonical);
              return canonical;
            });
  }
}
