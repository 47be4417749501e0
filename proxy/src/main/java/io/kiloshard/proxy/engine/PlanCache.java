package io.kiloshard.proxy.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.sql.analysis.PlanDependencies;
import io.kiloshard.sql.plan.Plan;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The planned statements of one proxy, by text, parameter types and schema. Thread-safe. */
final class PlanCache {
  /** A plan's memory grows with its text, so a long statement counts as several entries. */
  private static final int CHARACTERS_PER_ENTRY = 64;

  /** A longer statement is seldom repeated, and would evict many others. */
  static final int MAX_SQL_LENGTH = 32 << 10;

  /**
   * The catalog is compared by identity: uncommitted catalogs can share a version number.
   * Descriptions have the home shard's OIDs.
   */
  record Key(
      Catalog catalog, int homeShardId, List<String> searchPath, String sql, int[] parameterTypes) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key
          && catalog == key.catalog
          && homeShardId == key.homeShardId
          && sql.equals(key.sql)
          && Arrays.equals(parameterTypes, key.parameterTypes)
          && searchPath.equals(key.searchPath);
    }

    @Override
    public int hashCode() {
      return sql.hashCode() * 31 + Long.hashCode(catalog.version());
    }
  }

  /** {@code expiryNanos} is null unless another shard than the home shard may have described it. */
  record Entry(
      Plan plan, PlannedQuery query, PlanDependencies dependencies, @Nullable Long expiryNanos) {}

  private final Cache<Key, Entry> plans;

  PlanCache(int maxEntryCount) {
    plans =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxEntryCount)
            .weigher((Key key, Entry _) -> 1 + key.sql().length() / CHARACTERS_PER_ENTRY)
            .build();
  }

  static Key createKey(QueryContext context, String sql, int[] parameterTypes) {
    return new Key(
        context.getGateway().getPlanningCatalog(),
        context.getGateway().getHomeShardId(),
        context.getSearchPath(),
        sql,
        parameterTypes);
  }

  @Nullable Entry findPlan(Key key) {
    Entry entry = plans.getIfPresent(key);
    return entry != null
            && entry.expiryNanos != null
            && Environment.getNanos() - entry.expiryNanos > 0
        ? null
        : entry;
  }

  /** Also adopts a plan for one of {@code earlierCatalogs} that no later change can affect. */
  @Nullable Entry findPlan(Key key, List<Catalog> earlierCatalogs) {
    Entry current = findPlan(key);
    if (current != null) {
      return current;
    }
    for (Catalog earlier : earlierCatalogs) {
      Entry entry =
          findPlan(
              new Key(
                  earlier, key.homeShardId(), key.searchPath(), key.sql(), key.parameterTypes()));
      if (entry != null) {
        if (Arrays.stream(key.parameterTypes()).anyMatch(TypeOids::isUserDefined)
            || entry.dependencies().mayBeAffected(earlier, key.catalog())) {
          return null;
        }
        storePlan(key, entry);
        return entry;
      }
    }
    return null;
  }

  void storePlan(Key key, Entry plan) {
    plans.put(key, plan);
  }
}
