package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.Buckets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The partitions whose covering index lacks a committed change, and when others last did. Changes
 * of unknown partitions are {@link PendingWrites} of {@link #getIndexSlot}. Confined to the event
 * loop.
 */
final class IndexLags {
  private static final int END_SLOT_COUNT = 65_521;

  private final Ticker ticker;
  private final Map<Long, Integer> sourceCountsByPartition = new HashMap<>();
  private long @Nullable [] endNanos;

  IndexLags(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Returns the slot that stands for the covering indexes of a table. */
  static int getIndexSlot(int tableSlot) {
    return Invalidations.ALL_TABLES + 1 + tableSlot;
  }

  /** Returns the table's slot for an index's slot, and a negative number for any other. */
  static int getTableSlot(int indexSlot) {
    return indexSlot - getIndexSlot(0);
  }

  /**
   * Returns the hash under which a subscriber watches the index of all partitions that proxies
   * assign to the same bucket. It cannot know them in advance.
   */
  static long getWatchHash(int tableSlot, long partitionHash) {
    return Long.MIN_VALUE + (long) tableSlot * Buckets.COUNT + Buckets.hashInteger(partitionHash);
  }

  void beginLag(long partitionHash) {
    sourceCountsByPartition.merge(partitionHash, 1, Integer::sum);
  }

  void endLag(long partitionHash) {
    sourceCountsByPartition.computeIfPresent(
        partitionHash, (_, count) -> count == 1 ? null : count - 1);
    if (endNanos == null) {
      endNanos = new long[END_SLOT_COUNT];
      Arrays.fill(endNanos, ticker.nanoTime() - PendingWrites.MAX_AGE_NANOS);
    }
    endNanos[Math.floorMod(partitionHash, END_SLOT_COUNT)] = ticker.nanoTime();
  }

  /** Returns the time since the partition's last lag ended, or 0 during one. */
  long getAgeNanos(long partitionHash) {
    if (sourceCountsByPartition.containsKey(partitionHash)) {
      return 0;
    }
    return endNanos == null
        ? PendingWrites.MAX_AGE_NANOS
        : ticker.nanoTime() - endNanos[Math.floorMod(partitionHash, END_SLOT_COUNT)];
  }
}
