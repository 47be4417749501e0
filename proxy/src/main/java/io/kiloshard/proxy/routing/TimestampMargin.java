package io.kiloshard.proxy.routing;

import io.kiloshard.core.clock.ClusterClock;
import java.util.concurrent.TimeUnit;

/**
 * How far ahead of its own clock one event loop chooses the timestamp of a read, so that the first
 * call arrives before that time. A margin that is too large only delays the read, and one that is
 * too small repeats it, so the margin rises at once and falls slowly.
 */
final class TimestampMargin {
  private static final long MIN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Agents refuse a timestamp that is a whole width ahead of their own clock. */
  private static final long MAX_NANOS = ClusterClock.MAX_WIDTH_NANOS / 2;

  private static final int DECAY_DIVISOR = 32;

  private long nanos = 2 * MIN_NANOS;

  long getNanos() {
    return nanos;
  }

  /** {@code delayNanos} is the margin that a read would have needed. */
  void recordDelay(long delayNanos) {
    nanos =
        Math.clamp(
            Math.max(nanos - nanos / DECAY_DIVISOR, delayNanos + delayNanos / 2),
            MIN_NANOS,
            MAX_NANOS);
  }
}
