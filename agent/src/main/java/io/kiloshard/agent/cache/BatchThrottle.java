package io.kiloshard.agent.cache;

import java.util.concurrent.TimeUnit;

/**
 * The least time between two batches of one publisher, for which a subscriber asks. A batch costs
 * two packets however many changes it has, so the agent of a busy listing gets fewer and larger
 * ones. See journal/page-cache-at-full-size.md.
 */
final class BatchThrottle {
  static final int MAX_BATCHES_PER_SECOND = 5_000;

  /** A write waits for up to this long in addition, so the rate may still exceed its limit. */
  static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

  /** Lets an interval of 0 grow by a factor. */
  private static final long OFFSET_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private long intervalNanos;
  private long windowStartNanos;
  private int batchCount;

  BatchThrottle(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Counts one batch, and returns the interval for the poll that follows it. */
  long recordBatch(long nowNanos) {
    batchCount++;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double factor = batchCount * 1e9 / elapsedNanos / MAX_BATCHES_PER_SECOND;
      long scaledNanos = (long) ((intervalNanos + OFFSET_NANOS) * factor);
      intervalNanos = Math.clamp(scaledNanos - OFFSET_NANOS, 0, MAX_INTERVAL_NANOS);
      windowStartNanos = nowNanos;
      batchCount = 0;
    }
    return intervalNanos;
  }
}
