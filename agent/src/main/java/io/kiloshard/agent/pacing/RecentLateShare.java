package io.kiloshard.agent.pacing;

/**
 * A moving average of the share of a shard's statements that exceed {@code
 * move_target_latency_millis}. One thread records, and any thread may read.
 */
final class RecentLateShare {
  /** The weight of a statement falls by a factor of e after this many later ones. */
  private static final int DECAY_STATEMENT_COUNT = 30_000;

  /** Slow machines had 30 to 88%, and healthy ones under 10%. See journal/move-throttle.md. */
  private static final double MIN_OVERLOAD_SHARE = 0.2;

  private double share;
  private volatile boolean isOverloaded;

  void recordStatement(boolean isLate) {
    share += ((isLate ? 1 : 0) - share) / DECAY_STATEMENT_COUNT;
    // Without this, the share would decay to a subnormal number, whose arithmetic is slow.
    share = Math.max(share, Float.MIN_NORMAL);
    boolean isAboveLimit = share >= MIN_OVERLOAD_SHARE;
    if (isOverloaded != isAboveLimit) {
      isOverloaded = isAboveLimit;
    }
  }

  boolean isOverloaded() {
    return isOverloaded;
  }
}
