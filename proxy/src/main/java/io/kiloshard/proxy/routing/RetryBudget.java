package io.kiloshard.proxy.routing;

import io.kiloshard.core.concurrent.Environment;
import java.util.concurrent.TimeUnit;

/** Counts the repetitions of one {@link StatementExecutor}, and has all limits on them. */
final class RetryBudget {
  private static final int MAX_STALE_CATALOG_COUNT = 20;

  /** Of read conflicts and deadlocks together, under one catalog. */
  private static final int MAX_CONFLICT_COUNT = 11;

  private static final int MAX_DEADLOCK_COUNT = 4;

  /** A cycle through a lock of an earlier statement outlasts every attempt, and must end soon. */
  private static final int MAX_DEADLOCK_COUNT_WITH_LOCKS = 1;

  /** After this many refusals and this long after the first, attempts use validation and cuts. */
  private static final int MIN_TIMESTAMP_REFUSAL_COUNT = 3;

  private static final long TIMESTAMP_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final boolean holdsEarlierLocks;
  private int staleCatalogCount;
  private int conflictCount;
  private int deadlockCount;
  private int timestampRefusalCount;
  private long firstRefusalNanos;
  private boolean allowsTimestampRead = true;

  /**
   * @param holdsEarlierLocks whether the transaction has written or locked before the first attempt
   */
  RetryBudget(boolean holdsEarlierLocks) {
    this.holdsEarlierLocks = holdsEarlierLocks;
  }

  /** Counts a rejected attempt, and returns whether another one is allowed. */
  boolean tryConsumeRetry(RetryReason reason) {
    return switch (reason) {
      case STALE_CATALOG -> {
        conflictCount = 0;
        deadlockCount = 0;
        yield ++staleCatalogCount <= MAX_STALE_CATALOG_COUNT;
      }
      case READ_CONFLICT -> ++conflictCount <= MAX_CONFLICT_COUNT;
      case TIMESTAMP_REFUSED -> {
        recordTimestampRefusal();
        yield true;
      }
      // The next cut has that table, and a statement has a finite number of tables.
      case TABLE_OUTSIDE_CUT -> true;
      case DEADLOCK ->
          ++deadlockCount
                  <= (holdsEarlierLocks ? MAX_DEADLOCK_COUNT_WITH_LOCKS : MAX_DEADLOCK_COUNT)
              && ++conflictCount <= MAX_CONFLICT_COUNT;
    };
  }

  boolean allowsTimestampRead() {
    return allowsTimestampRead;
  }

  /** Returns 0 after the first refusal, and then 2, 4, 8 and so on. */
  long computeTimestampBackoffMillis() {
    return timestampRefusalCount <= 1 ? 0 : 1L << (timestampRefusalCount - 1);
  }

  private void recordTimestampRefusal() {
    long nowNanos = Environment.getNanos();
    if (timestampRefusalCount++ == 0) {
      firstRefusalNanos = nowNanos;
    }
    allowsTimestampRead =
        timestampRefusalCount < MIN_TIMESTAMP_REFUSAL_COUNT
            || nowNanos - firstRefusalNanos < TIMESTAMP_RETRY_NANOS;
  }

  boolean holdsEarlierLocks() {
    return holdsEarlierLocks;
  }

  int getStaleCatalogCount() {
    return staleCatalogCount;
  }

  int getDeadlockCount() {
    return deadlockCount;
  }
}
