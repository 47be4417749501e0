package io.kiloshard.agent.index;

/**
 * Spreads the index feed's work for the shards of one agent over time. Done at once, it would take
 * all CPUs from the clients. Slots follow the wall clock, so that all senders use the same one for
 * a shard. See journal/global-index.md.
 */
final class FeedSlots {
  private static final long SLOT_MILLIS = 3;
  private static final int MAX_SLOT_COUNT = 64;

  private FeedSlots() {}

  /** Returns the start of a shard's slot within a cycle. */
  static long computeOffsetMillis(int shardId, int localShardCount) {
    return shardId * SLOT_MILLIS % computeCycleMillis(localShardCount);
  }

  /** Returns the time until a shard's next slot that is at least one slot away. */
  static long computeDelayMillis(int shardId, int localShardCount, long nowMillis) {
    return SLOT_MILLIS
        + Math.floorMod(
            computeOffsetMillis(shardId, localShardCount) - nowMillis - SLOT_MILLIS,
            computeCycleMillis(localShardCount));
  }

  private static long computeCycleMillis(int localShardCount) {
    return SLOT_MILLIS * Math.clamp(localShardCount, 1, MAX_SLOT_COUNT);
  }
}
