package io.kiloshard.proxy.transport;

import java.util.concurrent.TimeUnit;

/**
 * Limits the work in progress at a resource whose queueing delay stays high. There is no limit
 * until then, and none again once nothing is rejected. See journal/overload.md. Not thread-safe.
 */
final class ConcurrencyLimiter {
  /** Fewer concurrent statements than this are slow because they are large, as in a bulk load. */
  static final int MIN_LIMIT = 64;

  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A pause of any length makes only one or two samples slow. */
  private static final int MIN_SLOW_SAMPLE_COUNT = 3;

  /** Until a JVM has compiled the request path, a backlog says little about its capacity. */
  private static final long COLD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long WARM_START_COUNT = 10_000;

  private int limit = UNLIMITED;
  private int peakActiveCount;
  private long startCount;

  /** Whether the backlog of the first statements has drained. */
  private boolean isWarm;

  private boolean hasBeenSlow;
  private long lastSlowSampleNanos;
  private int slowSampleCount;
  private long firstSlowSampleNanos;
  private boolean hasRejected;
  private long lastOverloadNanos;

  /** Returns whether new work may join the {@code activeCount} in progress. */
  boolean permitsStart(int activeCount) {
    hasRejected |= activeCount >= limit;
    return activeCount < limit;
  }

  void recordStart(int activeCount) {
    peakActiveCount = Math.max(peakActiveCount, activeCount);
    startCount++;
  }

  void recordDelay(long delayNanos, long nowNanos) {
    if (hasRejected) {
      lastOverloadNanos = nowNanos;
    }
    isWarm |=
        startCount >= WARM_START_COUNT
            && (!hasBeenSlow || nowNanos - delayNanos - lastSlowSampleNanos > INTERVAL_NANOS);
    if (delayNanos > MAX_DELAY_NANOS) {
      hasBeenSlow = true;
      lastSlowSampleNanos = nowNanos;
      lowerLimit(delayNanos, nowNanos);
    } else {
      slowSampleCount = 0;
      if (nowNanos - lastOverloadNanos > INTERVAL_NANOS) {
        limit = UNLIMITED;
      } else if (hasRejected) {
        limit += limit / 16;
      }
    }
    hasRejected = false;
    // Admissions come in bursts, so one sample may have seen none.
    peakActiveCount -= Math.ceilDiv(peakActiveCount, 8);
  }

  private void lowerLimit(long delayNanos, long nowNanos) {
    if (slowSampleCount++ == 0) {
      firstSlowSampleNanos = nowNanos;
    }
    long intervalNanos = isWarm ? INTERVAL_NANOS : COLD_INTERVAL_NANOS;
    if (limit != UNLIMITED
        || (slowSampleCount >= MIN_SLOW_SAMPLE_COUNT
            && nowNanos - firstSlowSampleNanos > intervalNanos)) {
      double factor = (double) MAX_DELAY_NANOS / delayNanos;
      limit = Math.max(MIN_LIMIT, (int) (Math.min(limit, peakActiveCount) * factor));
      lastOverloadNanos = nowNanos;
    }
  }
}
