package io.kiloshard.proxy.transport;

import io.kiloshard.core.concurrent.Environment;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The deadline and the backoff of one call that shards have not executed yet, as after a redirect.
 */
public final class RetryState {
  /** Longer than a failover, so that clients do not notice one. */
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** What remains at least after the first refusal, which can follow a long wait for a row. */
  private static final long MIN_RETRY_NANOS = TIMEOUT_NANOS / 2;

  /** Leaves time within the promised 2 s for a cutover that is past its commit point. */
  private static final long HOLD_BUDGET_MILLIS = 1200;

  private static final long MAX_BACKOFF_MILLIS = 60;

  private final long startNanos = Environment.getNanos();
  private long deadlineNanos = startNanos + TIMEOUT_NANOS;
  private long backoffMillis;
  private boolean retried;
  private @Nullable Set<Integer> redirectingShardIds;

  public int getHoldBudgetMillis() {
    long elapsedMillis =
        retried ? TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - startNanos) : 0;
    return (int) Math.max(0, HOLD_BUDGET_MILLIS - elapsedMillis);
  }

  /** Records a failed attempt, and returns whether another one is allowed. */
  public boolean allowRetry() {
    long nowNanos = Environment.getNanos();
    if (!retried && deadlineNanos - nowNanos < MIN_RETRY_NANOS) {
      deadlineNanos = nowNanos + MIN_RETRY_NANOS;
    }
    retried = true;
    return nowNanos - deadlineNanos < 0;
  }

  /** Gives the new owner a full timeout. Only a shard's first redirect counts, to bound a loop. */
  public void recordRedirect(int shardId) {
    if (redirectingShardIds == null) {
      redirectingShardIds = new HashSet<>();
    }
    if (redirectingShardIds.add(shardId)) {
      resetTimeout();
    }
  }

  public void resetTimeout() {
    deadlineNanos = Environment.getNanos() + TIMEOUT_NANOS;
  }

  public long increaseBackoffMillis() {
    backoffMillis = Math.min(MAX_BACKOFF_MILLIS, backoffMillis * 3 / 2 + 1);
    return backoffMillis;
  }
}
