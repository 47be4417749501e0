package io.kiloshard.agent.cache;

import io.kiloshard.core.shard.ChangeBatch.PendingWrite;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When one subscription's leases were last interrupted, and when its batches last reported a write
 * to each partition. All times are values of {@link ChangeSubscriber#getClock}. Partitions share
 * slots by hash, which only makes a time later. Confined to the event loop.
 */
final class PublisherHistory {
  private static final int PARTITION_SLOT_COUNT = 1021;

  private final long[] partitionWriteTimes = new long[PARTITION_SLOT_COUNT];

  /** When each overdue commit or table lock that is still pending was first reported. */
  private final Map<Long, Long> markTimesByWriteId = new HashMap<>();

  /** The last write whose partitions are unknown. */
  private long anyWriteTime;

  /** The last arrival of a batch that renewed an expired lease, or granted a first one. */
  long lapseTime;

  /** The last report of a revocation, by a witness or a batch. */
  long revocationTime;

  /** A null {@code partitionHash} stands for all partitions. */
  void recordWrite(@Nullable Long partitionHash, long time) {
    if (partitionHash == null) {
      anyWriteTime = time;
    } else {
      partitionWriteTimes[Math.floorMod(partitionHash, PARTITION_SLOT_COUNT)] = time;
    }
  }

  /**
   * An overdue commit or a table lock is only a mark. Its changes, if any, are reported by its end.
   * Any other pending write counts as a write, since a lagging partition's commit has no change.
   */
  void recordPendingWrite(PendingWrite write, long time) {
    if (write.partitionHash() == null && !write.spansShards()) {
      markTimesByWriteId.put(write.id(), time);
    } else {
      recordWrite(write.partitionHash(), time);
    }
  }

  void endPendingWrite(long writeId) {
    markTimesByWriteId.remove(writeId);
  }

  /** Tests for a pending mark that was reported after {@code startTime}, and by {@code endTime}. */
  boolean hasMarkBetween(long startTime, long endTime) {
    return markTimesByWriteId.values().stream()
        .anyMatch(time -> time > startTime && time <= endTime);
  }

  boolean hasWriteAfter(long partitionHash, long time) {
    return anyWriteTime > time
        || partitionWriteTimes[Math.floorMod(partitionHash, PARTITION_SLOT_COUNT)] > time;
  }

  /** Tests whether writes may have stopped waiting for the subscriber since {@code time}. */
  boolean isInterruptedAfter(long time) {
    return lapseTime > time || revocationTime > time;
  }
}
