package io.kiloshard.proxy.routing;

import io.kiloshard.core.clock.ClusterClock;
import java.util.concurrent.TimeUnit;

/**
 * How far ahead of the proxy's clock the timestamp of one statement lies, so that its first call
 * arrives before that time. A margin that is too large only delays the read, and one that is too
 * small repeats it, so the margin rises at once and falls slowly.
 */
public final class TimestampMargin {
  /** Agents admit a timestamp this far ahead without a delay. */
  private static final long INITIAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Agents refuse a timestamp that is a whole width ahead of their own clock. */
  private static final long MAX_NANOS = ClusterClock.MAX_WIDTH_NANOS / 2;

  private static final long HEADROOM_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final int DECAY_DIVISOR = 16;

  private long nanos = INITIAL_NANOS;

  public long getNanos() {
    return nanos;
  }

  /** {@code delayNanos} is the margin that a read would have needed. */
  public void recordDelay(long delayNanos) {
    recordUnusedMargin();
    nanos = Math.clamp(delayNanos + delayNanos / 4 + HEADROOM_NANOS, nanos, MAX_NANOS);
  }

  /** Records a read whose rows had no commit above its timestamp. */
  void recordUnusedMargin() {
    nanos -= nanos / DECAY_DIVISOR;
  }
}
