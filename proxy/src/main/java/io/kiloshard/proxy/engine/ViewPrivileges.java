package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Remembers which roles may read all of a view and of its expansion. Thread-safe. */
final class ViewPrivileges {
  private record Key(String user, @Nullable String role, TableName view) {}

  /** GRANT and REVOKE create a new catalog. Weak keys compare catalogs by identity. */
  private final Cache<Catalog, Map<Key, Boolean>> verdictsByCatalog =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  CompletableFuture<Boolean> canExpandView(QueryContext context, TableName view) {
    Map<Key, Boolean> verdicts =
        verdictsByCatalog.get(
            context.getGateway().getPlanningCatalog(), _ -> new ConcurrentHashMap<>());
    SessionSettings settings = context.getSettings();
    var key = new Key(settings.getUser(), settings.getValues().get("role"), view);
    Boolean cached = verdicts.get(key);
    if (cached != null) {
      return completedFuture(cached);
    }
    return context
        .getDetachedGateway()
        .executeOnAnyShard(
            ShardCall.ofCatalogRead("SELECT 1 WHERE kiloshard.can_expand_view($1)", view.toSql()))
        .thenApply(
            result -> {
              boolean isAllowed = result.rows().rowCount() > 0;
              verdicts.put(key, isAllowed);
              return isAllowed;
            });
  }
}
