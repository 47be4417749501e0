package io.kiloshard.agent.server;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The timers of one {@link Drain}. A drain is <em>advancing</em> while a backlog of transactions
 * keeps shrinking, which takes seconds on a slow machine.
 */
final class DrainProgress {
  /**
   * An admitted transaction can depend on a refused one without being in {@link
   * BlockedTransactions}, so the limit advances. The interval doubles, or transactions that outlast
   * it would overlap forever.
   */
  private static final long LIMIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Fewer transactions are no backlog. */
  private static final int BACKLOG_TRANSACTION_COUNT = 16;

  private static final long MAX_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** With the timeout and the promotion, this stays below the 10 s for which a proxy retries. */
  private static final long MAX_EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final long deadlineNanos;
  private long nextLimitNanos;
  private long limitIntervalNanos = 2 * LIMIT_INTERVAL_NANOS;
  private boolean hasBacklog;
  private int lastCount;
  private int maxCount;
  private int minCount;
  private long decreaseNanos;

  DrainProgress(long nowNanos, Duration timeout) {
    deadlineNanos = nowNanos + timeout.toNanos();
    nextLimitNanos = nowNanos + LIMIT_INTERVAL_NANOS;
  }

  void recordCount(long nowNanos, int transactionCount) {
    lastCount = transactionCount;
    hasBacklog |= transactionCount >= BACKLOG_TRANSACTION_COUNT;
    // A count that only fluctuates soon sets no new record.
    if (transactionCount > maxCount) {
      maxCount = transactionCount;
      minCount = transactionCount;
      decreaseNanos = nowNanos;
    } else if (transactionCount < minCount) {
      minCount = transactionCount;
      decreaseNanos = nowNanos;
    }
  }

  int getTransactionCount() {
    return lastCount;
  }

  boolean isAdvancing(long nowNanos) {
    return hasBacklog && nowNanos - decreaseNanos < MAX_STALL_NANOS;
  }

  /** Returns whether the transactions that have been refused so far must now be admitted. */
  boolean advancesLimit(long nowNanos) {
    if (nowNanos - nextLimitNanos < 0 || isAdvancing(nowNanos)) {
      return false;
    }
    nextLimitNanos = nowNanos + limitIntervalNanos;
    limitIntervalNanos *= 2;
    maxCount = 0;
    return true;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= (isAdvancing(nowNanos) ? MAX_EXTENSION_NANOS : 0);
  }
}
