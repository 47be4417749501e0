package io.kiloshard.proxy.transaction;

import io.kiloshard.core.shard.TableSet;

/**
 * What the earlier attempts at a READ COMMITTED statement have shown about its reads.
 *
 * @param hasSeveralRounds whether it reads again after its first replies
 * @param writes whether it selects rows for writing on several shards
 * @param holdMillis how long its reads may take
 */
public record ReadPlan(TableSet tables, boolean hasSeveralRounds, boolean writes, int holdMillis) {
  public static final ReadPlan EMPTY = new ReadPlan(TableSet.EMPTY, false, false, 0);

  public ReadPlan union(ReadPlan other) {
    return new ReadPlan(
        tables.union(other.tables),
        hasSeveralRounds || other.hasSeveralRounds,
        writes || other.writes,
        Math.max(holdMillis, other.holdMillis));
  }
}
