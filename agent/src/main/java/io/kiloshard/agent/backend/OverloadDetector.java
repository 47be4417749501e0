package io.kiloshard.agent.backend;

import java.util.concurrent.TimeUnit;

/**
 * Recognizes a queue that stays long although work completes. A burst or a stalled shard is not
 * overload: those requests should wait, for instance for a failover. See journal/overload.md.
 */
public final class OverloadDetector {
  private static final int LONG_QUEUE_LENGTH = 256;
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long lastCompletionNanos;
  private long backlogStartNanos;

  public OverloadDetector(long nowNanos) {
    lastCompletionNanos = nowNanos;
    backlogStartNanos = nowNanos;
  }

  public void recordCompletion(int queueLength, long nowNanos) {
    if (queueLength < LONG_QUEUE_LENGTH / 4 || nowNanos - lastCompletionNanos > INTERVAL_NANOS) {
      backlogStartNanos = nowNanos;
    }
    lastCompletionNanos = nowNanos;
  }

  /** Whether to reject a new statement, given how long the oldest queued one has waited. */
  public boolean isOverloaded(int queueLength, long oldestDelayNanos) {
    return queueLength >= LONG_QUEUE_LENGTH
        && oldestDelayNanos > MAX_DELAY_NANOS
        && lastCompletionNanos - backlogStartNanos > INTERVAL_NANOS;
  }
}
