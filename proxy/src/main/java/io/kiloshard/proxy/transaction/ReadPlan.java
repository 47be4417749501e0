package io.kiloshard.proxy.transaction;

import io.kiloshard.core.shard.TableSet;

/**
 * What the earlier attempts at a READ COMMITTED statement have shown about its reads.
 *
 * @param hasSeveralRounds whether it reads again after its first replies
 * @param writes whether it writes in or between the validated steps
 * @param readsAfterWrite whether a write lies between two of those steps
 * @param heldWriteMillis if not 0, a step after a write cannot read an exported snapshot. Commits
 *     then stay held across each write that ends within this time
 * @param holdMillis how long its reads may take
 */
public record ReadPlan(
    TableSet tables,
    boolean hasSeveralRounds,
    boolean writes,
    boolean readsAfterWrite,
    int heldWriteMillis,
    int holdMillis) {
  public static final ReadPlan EMPTY = new ReadPlan(TableSet.EMPTY, false, false, false, 0, 0);

  /** Whether its reads use exported snapshots, so that its first write can end the hold. */
  public boolean exportsHeldCut() {
    return readsAfterWrite && heldWriteMillis == 0;
  }

  public ReadPlan withTables(TableSet newTables) {
    return new ReadPlan(
        newTables, hasSeveralRounds, writes, readsAfterWrite, heldWriteMillis, holdMillis);
  }

  public ReadPlan union(ReadPlan other) {
    return new ReadPlan(
        tables.union(other.tables),
        hasSeveralRounds || other.hasSeveralRounds,
        writes || other.writes,
        readsAfterWrite || other.readsAfterWrite,
        heldWriteMillis > 0 ? heldWriteMillis : other.heldWriteMillis,
        Math.max(holdMillis, other.holdMillis));
  }
}
