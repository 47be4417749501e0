package io.kiloshard.agent.cache;

import java.util.concurrent.TimeUnit;

/**
 * How long a subscriber asks publishers to wait before they revoke its leases. A revocation repeats
 * a busy listing's pages, so one that always acknowledges late would never finish them.
 */
final class RevocationBackoff {
  private static final long INITIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long timeoutNanos;
  private long increaseNanos;

  RevocationBackoff(long nowNanos) {
    increaseNanos = nowNanos;
  }

  long computeTimeoutNanos(long nowNanos) {
    return timeoutNanos >> Math.min((nowNanos - increaseNanos) / HALF_LIFE_NANOS, Long.SIZE - 1);
  }

  /** Doubles the timeout, unless that has happened since the failed attempt began. */
  void increaseTimeout(long attemptNanos, long nowNanos) {
    if (attemptNanos - increaseNanos >= 0) {
      timeoutNanos =
          Math.clamp(
              2 * computeTimeoutNanos(nowNanos), INITIAL_NANOS, Subscription.LEASE_TIMEOUT_NANOS);
      increaseNanos = nowNanos;
    }
  }
}
