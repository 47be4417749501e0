package io.kiloshard.agent.cache;

/**
 * Where a write's commit lies among the other commits of its shard, whose ends the agent can
 * observe in any order.
 *
 * @param startNanos the event loop's time at or before which the commit began
 * @param cacheTime no write that was recorded by this value of the cache's clock has changed the
 *     same rows later
 * @param timestamp that of an autocommit write, or {@link #NO_TIMESTAMP}
 */
record CommitOrder(long startNanos, long cacheTime, long timestamp) {
  static final long NO_TIMESTAMP = 0;

  /**
   * Tests whether this write follows an already recorded one, if they have a row in common. The
   * writes of one batch share a timestamp, and are recorded in the order of their execution.
   */
  boolean followsTimestamp(long recordedTimestamp) {
    return recordedTimestamp != NO_TIMESTAMP && recordedTimestamp <= timestamp;
  }
}
