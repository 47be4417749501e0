package io.kiloshard.agent.server;

import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Detects that a transaction of a draining shard waits for a lock on another shard, whose holder
 * the drain has probably refused. Those queued behind that transaction would be blocked in turn, so
 * the drain admits cross-shard transactions until all that were open have ended.
 */
final class BlockedTransactions {
  /** A poll takes a round of the event loop, so a slow machine's backlog does not look stalled. */
  private static final int STALL_POLL_COUNT = 25;

  private final BooleanSupplier hasBlockedTransaction;
  private final LongPredicate hasTransactionBefore;
  private boolean isBlocked;
  private long detectionNanos;
  private int minTransactionCount = Integer.MAX_VALUE;
  private int stalledPollCount;

  BlockedTransactions(BooleanSupplier hasBlockedTransaction, LongPredicate hasTransactionBefore) {
    this.hasBlockedTransaction = hasBlockedTransaction;
    this.hasTransactionBefore = hasTransactionBefore;
  }

  /** Records one poll of the drain, and returns whether to admit cross-shard transactions. */
  boolean recordPoll(long nowNanos, int transactionCount) {
    if (isBlocked) {
      isBlocked = hasTransactionBefore.test(detectionNanos);
      minTransactionCount = Integer.MAX_VALUE;
    } else if (transactionCount < minTransactionCount) {
      minTransactionCount = transactionCount;
      stalledPollCount = 0;
    } else if (++stalledPollCount % STALL_POLL_COUNT == 0) {
      isBlocked = hasBlockedTransaction.getAsBoolean();
      detectionNanos = nowNanos;
    }
    return isBlocked;
  }
}
