package io.kiloshard.agent.snapshot;

import io.kiloshard.core.concurrent.Environment;
import java.util.concurrent.TimeUnit;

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
  private long leaseEndNanos = Environment.getNanos();

  void renewLease() {
    leaseEndNanos = Environment.getNanos() + LEASE_NANOS;
  }

  boolean isLeased() {
    return Environment.getNanos() - leaseEndNanos < 0;
  }

  long getNanos() {
    return isLeased() ? LEASED_NANOS : DEFAULT_NANOS;
  }
}
