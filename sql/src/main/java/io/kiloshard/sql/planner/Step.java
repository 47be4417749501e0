package io.kiloshard.sql.planner;

import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.BucketConstraint;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a distributed plan. It runs on every owner of {@code buckets} if it has a bucket
 * filter, and otherwise on one shard.
 *
 * @param usedParameters the zero-based indexes of the parameters in its text; others are sent as
 *     NULL
 * @param merge null unless the step is a query that is scattered
 */
record Step(
    ShardStatement statement,
    BitSet usedParameters,
    BucketConstraint buckets,
    @Nullable Merge merge) {
  boolean isScatter() {
    return statement.filteredSql() != null;
  }

  Step withMerge(Merge newMerge) {
    return new Step(statement, usedParameters, buckets, newMerge);
  }
}
