package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TemporarySchemaNames;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.session.setting.SettingValues;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The schemas in which a session's unqualified names are looked up. A shard computes them, because
 * {@code $user} follows SET ROLE, and a schema on which the role lacks USAGE is skipped.
 */
final class SearchPath {
  /** Skipping the only schema makes a shard reject the name, so that case needs no request. */
  private static final Pattern SINGLE_SCHEMA = Pattern.compile("[a-z_][a-z0-9_]{0,62}");

  private static final ShardCall LIST_SCHEMAS =
      ShardCall.ofCatalogRead("SELECT pg_catalog.unnest(pg_catalog.current_schemas(false))");

  private static final int MAX_SHARED_RESULT_COUNT = 1024;

  private record Key(String user, List<String> inputs) {}

  /**
   * Otherwise every session would query a shard after each schema change. Weak keys compare
   * catalogs by identity.
   */
  private static final Cache<Catalog, Map<Key, List<String>>> SCHEMAS_BY_CATALOG =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  private List<String> schemas = List.of();
  private @Nullable Catalog resolvedCatalog;
  private List<String> resolvedInputs = List.of();

  /** Returns the result of the last {@link #resolveSchemas}. */
  List<String> getSchemas() {
    return schemas;
  }

  // Catalogs that two transactions staged may be equal although their privileges differ.
  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent(Catalog catalog, SettingValues settings) {
    return resolvedCatalog == catalog && resolvedInputs.equals(settings.getSearchPathInputs());
  }

  /** With {@code hasTemporarySchemas}, a shard would select those in place of a missing schema. */
  CompletableFuture<Void> resolveSchemas(
      ShardGateway gateway, SettingValues settings, boolean hasTemporarySchemas) {
    Catalog catalog = gateway.getPlanningCatalog();
    if (isCurrent(catalog, settings)) {
      return CompletableFuture.allOf();
    }
    String value = settings.getValue("search_path");
    CompletableFuture<List<String>> names =
        !hasTemporarySchemas && SINGLE_SCHEMA.matcher(value).matches()
            ? CompletableFuture.completedFuture(List.of(value))
            : loadSchemas(gateway, catalog, settings);
    return names.thenAccept(
        resolved -> {
          schemas = resolved;
          resolvedCatalog = catalog;
          resolvedInputs = settings.getSearchPathInputs();
        });
  }

  private static CompletableFuture<List<String>> loadSchemas(
      ShardGateway gateway, Catalog catalog, SettingValues settings) {
    Map<Key, List<String>> results =
        SCHEMAS_BY_CATALOG.get(catalog, _ -> new ConcurrentHashMap<>());
    var key = new Key(settings.getShardSettings(false).getUser(), settings.getSearchPathInputs());
    List<String> shared = results.get(key);
    if (shared != null) {
      return CompletableFuture.completedFuture(shared);
    }
    return querySchemas(gateway)
        .thenApply(
            resolved -> {
              if (results.size() < MAX_SHARED_RESULT_COUNT) {
                results.put(key, resolved);
              }
              return resolved;
            });
  }

  private static CompletableFuture<List<String>> querySchemas(ShardGateway gateway) {
    // The query must see the transaction's own DDL, but must not take its snapshot.
    return (gateway.hasStagedCatalog() ? gateway : gateway.withoutTransaction())
        .executeOnAnyShard(LIST_SCHEMAS)
        .exceptionally(
            failure -> {
              SqlException error = SqlException.from(failure);
              // current_schemas creates the temporary schema if that comes first.
              throw error.hasSqlState(SqlState.INSUFFICIENT_PRIVILEGE)
                  ? SqlException.unsupported(
                      "a search_path that starts with pg_temp is not supported",
                      "Remove pg_temp from search_path, or list it last.")
                  : error;
            })
        .thenCompose(result -> Results.collectRows(result, Integer.MAX_VALUE))
        .thenApply(
            result ->
                result.rows().decodeRows().stream()
                    .map(row -> new String(row[0], UTF_8))
                    // Sessions share the result.
                    .filter(schema -> !TemporarySchemaNames.isTemporary(schema))
                    .toList());
  }
}
