package io.kiloshard.sql.plan;

import io.kiloshard.sql.analysis.BucketConstraint;
import org.jspecify.annotations.Nullable;

/**
 * Runs a statement on the one shard that has its bucket, and passes its rows through unchanged.
 *
 * @param singleKey the shard key value of all sharded rows that it touches, if there is one
 * @param invalidation null for a step of a distributed plan
 * @param readsNoState whether it needs neither a table nor the transaction
 */
public record RouteNode(
    ShardQuery query,
    BucketConstraint.@Nullable Key singleKey,
    @Nullable Invalidation invalidation,
    boolean readsNoState)
    implements PlanNode {}
