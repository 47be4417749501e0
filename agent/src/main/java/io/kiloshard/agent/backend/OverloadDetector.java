package io.kiloshard.agent.backend;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.cpu.CompilerActivity;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Recognizes a queue that stays long although work completes. A burst, a cold JVM or a stalled
 * shard is not overload: those requests should wait, for instance for a failover. See
 * journal/overload.md.
 */
public final class OverloadDetector {
  private static final int LONG_QUEUE_LENGTH = 256;
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The queue that a short stall leaves behind drains within this time. */
  private static final long GRACE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final LongPredicate isCompiling;
  private long lastShortQueueNanos;
  private long lastRejectionNanos;
  private long lastCompletionNanos;
  private long backlogStartNanos;

  public OverloadDetector(long nowNanos) {
    this(nowNanos, _ -> false);
  }

  /** {@code isCompiling} gets the current time. */
  OverloadDetector(long nowNanos, LongPredicate isCompiling) {
    this.isCompiling = isCompiling;
    lastCompletionNanos = nowNanos;
    backlogStartNanos = nowNanos;
    lastShortQueueNanos = nowNanos;
    lastRejectionNanos = nowNanos - GRACE_PERIOD_NANOS;
  }

  /** Creates a detector whose grace period begins once this JVM has compiled the request path. */
  public static OverloadDetector createForProcess() {
    return new OverloadDetector(Environment.getNanos(), new CompilerActivity()::isBusy);
  }

  public void recordCompletion(int queueLength, long nowNanos) {
    if (queueLength < LONG_QUEUE_LENGTH / 4 || nowNanos - lastCompletionNanos > INTERVAL_NANOS) {
      backlogStartNanos = nowNanos;
      lastShortQueueNanos = nowNanos;
    }
    lastCompletionNanos = nowNanos;
  }

  /** Whether to reject a new statement, given how long the oldest queued one has waited. */
  public boolean isOverloaded(int queueLength, long oldestDelayNanos) {
    if (queueLength < LONG_QUEUE_LENGTH
        || oldestDelayNanos <= MAX_DELAY_NANOS
        || (lastCompletionNanos - lastRejectionNanos >= GRACE_PERIOD_NANOS
            && isCompiling.test(lastCompletionNanos))) {
      lastShortQueueNanos = lastCompletionNanos;
      return false;
    }
    // Rejections shorten the queue, which must not start another grace period.
    boolean isOverloaded =
        lastCompletionNanos - lastShortQueueNanos > GRACE_PERIOD_NANOS
            || (lastCompletionNanos - lastRejectionNanos < GRACE_PERIOD_NANOS
                && lastCompletionNanos - backlogStartNanos > INTERVAL_NANOS);
    if (isOverloaded) {
      lastRejectionNanos = lastCompletionNanos;
    }
    return isOverloaded;
  }
}
