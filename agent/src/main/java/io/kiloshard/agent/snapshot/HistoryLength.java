package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ShardCall;
import java.util.Arrays;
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

  private static final long MIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long READ_AGE_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A shard key with this many commits since the newest holder began shortens the history. */
  private static final int HOT_KEY_COMMIT_COUNT = 48;

  private static final int KEY_SLOT_COUNT = 1024;

  private final int[] commitCountsBySlot = new int[KEY_SLOT_COUNT];
  private boolean hasHotKey;
  private long leaseEndNanos = Environment.getNanos();
  private long maxReadAgeNanos;
  private long maxReadAgeEndNanos = leaseEndNanos;

  void renewLease() {
    leaseEndNanos = Environment.getNanos() + LEASE_NANOS;
  }

  boolean isLeased() {
    return Environment.getNanos() - leaseEndNanos < 0;
  }

  /** {@code ageNanos} is the age of the timestamp of a read that needs a snapshot. */
  void recordReadAge(long ageNanos) {
    if (ageNanos >= getMaxReadAgeNanos()) {
      maxReadAgeNanos = Math.min(ageNanos, DEFAULT_NANOS);
      maxReadAgeEndNanos = Environment.getNanos() + READ_AGE_MEMORY_NANOS;
    }
  }

  /** Returns whether a key is hot. */
  boolean recordCommit(WriteSet writes) {
    for (Footprint rows : writes.listFootprints()) {
      if (rows.keyHash() != ShardCall.ANY_KEY) {
        int slot = Math.floorMod(Long.hashCode(rows.keyHash()), KEY_SLOT_COUNT);
        hasHotKey |= ++commitCountsBySlot[slot] >= HOT_KEY_COMMIT_COUNT;
      }
    }
    return hasHotKey;
  }

  void recordNewHolder() {
    Arrays.fill(commitCountsBySlot, 0);
    hasHotKey = false;
  }

  long getNanos() {
    if (isLeased()) {
      return LEASED_NANOS;
    }
    return hasHotKey
        ? Math.clamp(2 * getMaxReadAgeNanos(), MIN_NANOS, DEFAULT_NANOS)
        : DEFAULT_NANOS;
  }

  private long getMaxReadAgeNanos() {
    return Environment.getNanos() - maxReadAgeEndNanos < 0 ? maxReadAgeNanos : 0;
  }
}
