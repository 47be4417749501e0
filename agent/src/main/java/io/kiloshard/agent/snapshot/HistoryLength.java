package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.isolation.TimestampHistory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides how old a shard's oldest holder must be. PostgreSQL prunes no row version that a holder
 * can see, and each update of a row visits all of those. See
 * journal/repeatable-read-at-a-timestamp.md. Confined to the event loop.
 */
final class HistoryLength {
  static final long DEFAULT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A statement that arrives too late is repeated, whereas a transaction fails. */
  private static final long LEASED_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An older timestamp cannot be served anyway, because the shard has forgotten its commits. */
  private static final long MAX_READ_AGE_NANOS = TimestampHistory.RETENTION_NANOS;

  private static final int READ_AGE_FACTOR = 2;

  /** A read's age counts for one to two windows. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LongSupplier nanoClock;
  private long leaseEndNanos;
  private long windowStartNanos;
  private long maxReadAgeNanos;
  private long previousMaxReadAgeNanos;

  HistoryLength(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    leaseEndNanos = nanoClock.getAsLong();
    windowStartNanos = leaseEndNanos;
  }

  /** Records that a read has needed the history {@code ageNanos} after its timestamp. */
  void recordReadAge(long ageNanos) {
    if (ageNanos > DEFAULT_NANOS / READ_AGE_FACTOR && ageNanos <= MAX_READ_AGE_NANOS) {
      advanceWindow();
      maxReadAgeNanos = Math.max(maxReadAgeNanos, ageNanos);
    }
  }

  /**
   * Returns the length that the recent late reads need, or 0 without any. See
   * journal/cheap-page-fallbacks.md.
   */
  long getBacklogNanos() {
    advanceWindow();
    return Math.min(
        READ_AGE_FACTOR * Math.max(maxReadAgeNanos, previousMaxReadAgeNanos), MAX_READ_AGE_NANOS);
  }

  private void advanceWindow() {
    long elapsedNanos = nanoClock.getAsLong() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      previousMaxReadAgeNanos = elapsedNanos < 2 * WINDOW_NANOS ? maxReadAgeNanos : 0;
      maxReadAgeNanos = 0;
      windowStartNanos += elapsedNanos - elapsedNanos % WINDOW_NANOS;
    }
  }

  void renewLease() {
    leaseEndNanos = nanoClock.getAsLong() + LEASE_NANOS;
  }

  boolean isLeased() {
    return nanoClock.getAsLong() - leaseEndNanos < 0;
  }

  long getNanos() {
    return isLeased() ? LEASED_NANOS : DEFAULT_NANOS;
  }
}
