package io.kiloshard.sql.planner;

import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.ShardQuery;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a distributed plan. It runs on every owner of its buckets if it has a bucket
 * filter, and otherwise on one shard.
 *
 * @param merge null unless the step is a query that is scattered
 * @param isLookup see {@link io.kiloshard.sql.plan.ScatterNode#isLookup}
 * @param partitioning null unless the step instead runs once for each partition of its inputs
 */
record Step(
    ShardQuery query,
    @Nullable Merge merge,
    boolean isLookup,
    @Nullable Partitioning partitioning) {
  ShardStatement statement() {
    return query.statement();
  }

  boolean isScatter() {
    return statement().filteredSql() != null || partitioning != null;
  }

  Step withMerge(Merge newMerge) {
    return new Step(query, newMerge, isLookup, partitioning);
  }

  Step withQuery(ShardQuery newQuery) {
    return new Step(newQuery, merge, isLookup, partitioning);
  }

  Step withPartitioning(Partitioning newPartitioning) {
    return new Step(query, merge, isLookup, newPartitioning);
  }

  /** Marks a step that returns rows of {@code table} alone, if an equality selects them. */
  Step asLookupOf(Source table) {
    return new Step(
        query,
        merge,
        TableFetcher.estimateSelectivity(table) == TableFetcher.Selectivity.EQUALITY,
        partitioning);
  }
}
