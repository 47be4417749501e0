package io.kiloshard.proxy.transaction;

import io.kiloshard.core.shard.TableSet;
import java.util.concurrent.TimeUnit;

/**
 * What the earlier attempts at a READ COMMITTED statement have shown about its reads.
 *
 * @param hasSeveralRounds whether it reads again after its first replies
 * @param writes whether it writes in or between the validated steps
 * @param readsAfterWrite whether a write lies between two of those steps
 * @param heldWriteMillis if not 0, a step after a write cannot read an exported snapshot. Commits
 *     then stay held across each write that ends within this time
 * @param holdMillis how long its reads may take
 * @param briefHoldMillis if not 0, the shards hold commits for at most this long instead of
 *     exporting snapshots
 */
public record ReadPlan(
    TableSet tables,
    boolean hasSeveralRounds,
    boolean writes,
    boolean readsAfterWrite,
    int heldWriteMillis,
    int holdMillis,
    int briefHoldMillis) {
  public static final ReadPlan EMPTY = new ReadPlan(TableSet.EMPTY, false, false, false, 0, 0, 0);

  private static final long MIN_BRIEF_HOLD_MILLIS = 5;
  private static final long MAX_BRIEF_HOLD_MILLIS = 250;

  /**
   * Returns the plan for the statement's next executions. An exported snapshot costs several times
   * the CPU of a short read, which can share a batch if commits wait instead. They wait for a cut
   * anyway, so that is chosen if the read takes at most twice as long. See
   * journal/short-reads-on-cuts.md.
   */
  public ReadPlan adaptToDurations(long cutNanos, long readNanos) {
    long limitMillis =
        Math.max(MIN_BRIEF_HOLD_MILLIS, TimeUnit.NANOSECONDS.toMillis(2 * (cutNanos + readNanos)));
    boolean isBrief =
        !hasSeveralRounds
            && !writes
            && readNanos <= 2 * cutNanos
            && limitMillis <= MAX_BRIEF_HOLD_MILLIS;
    return new ReadPlan(
        tables,
        hasSeveralRounds,
        writes,
        readsAfterWrite,
        heldWriteMillis,
        holdMillis,
        isBrief ? (int) limitMillis : 0);
  }

  /** Whether its reads use exported snapshots, so that its first write can end the hold. */
  public boolean exportsHeldCut() {
    return readsAfterWrite && heldWriteMillis == 0;
  }

  public ReadPlan withTables(TableSet newTables) {
    return new ReadPlan(
        newTables,
        hasSeveralRounds,
        writes,
        readsAfterWrite,
        heldWriteMillis,
        holdMillis,
        briefHoldMillis);
  }

  public ReadPlan union(ReadPlan other) {
    return new ReadPlan(
        tables.union(other.tables),
        hasSeveralRounds || other.hasSeveralRounds,
        writes || other.writes,
        readsAfterWrite || other.readsAfterWrite,
        heldWriteMillis > 0 ? heldWriteMillis : other.heldWriteMillis,
        Math.max(holdMillis, other.holdMillis),
        0);
  }
}
