package io.kiloshard.agent.cache;

import java.util.concurrent.TimeUnit;

/**
 * A timeout of three times the longest recent duration, within bounds. It is for waits whose expiry
 * causes shard queries. On a slow machine, a fixed timeout would expire in ordinary operation, and
 * add the most queries where they cost the most. See journal/stable-page-overload.md.
 */
final class AdaptiveTimeout {
  private static final int DURATION_FACTOR = 3;
  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final long minNanos;
  private final long maxNanos;
  private long peakNanos;
  private long peakEndNanos;

  AdaptiveTimeout(long minMillis, long maxMillis) {
    minNanos = TimeUnit.MILLISECONDS.toNanos(minMillis);
    maxNanos = TimeUnit.MILLISECONDS.toNanos(maxMillis);
  }

  void recordDuration(long startNanos, long nowNanos) {
    long neededNanos = Math.min(DURATION_FACTOR * (nowNanos - startNanos), maxNanos);
    if (neededNanos >= computeTimeoutNanos(nowNanos)) {
      peakNanos = neededNanos;
      peakEndNanos = nowNanos;
    }
  }

  long computeTimeoutNanos(long nowNanos) {
    long halvingCount = Math.clamp((nowNanos - peakEndNanos) / HALF_LIFE_NANOS, 0, Long.SIZE - 1);
    return Math.max(peakNanos >> halvingCount, minNanos);
  }
}
