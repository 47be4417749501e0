package io.kiloshard.agent.server;

import io.kiloshard.core.shard.TransactionId;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The transactions of a draining shard that wait for a lock on another shard. Its holder and the
 * waiters ahead of them may need the draining shard, and must not be refused meanwhile.
 */
final class BlockedTransactions {
  /** A poll takes a round of the event loop, so a slow machine's backlog does not look stalled. */
  private static final int STALL_POLL_COUNT = 25;

  private final Supplier<List<TransactionId>> waiterSource;
  private final UnaryOperator<List<TransactionId>> idleFilter;
  private List<TransactionId> blockedIds = List.of();
  private int minTransactionCount = Integer.MAX_VALUE;
  private int stalledPollCount;

  /**
   * @param waiterSource returns the lock waiters of all shards
   * @param idleFilter keeps the transactions that are open and idle on a draining shard
   */
  BlockedTransactions(
      Supplier<List<TransactionId>> waiterSource, UnaryOperator<List<TransactionId>> idleFilter) {
    this.waiterSource = waiterSource;
    this.idleFilter = idleFilter;
  }

  /** Records one poll of the drain, and returns whether a transaction is blocked. */
  boolean recordPoll(int transactionCount) {
    if (!blockedIds.isEmpty()) {
      blockedIds = idleFilter.apply(blockedIds);
      minTransactionCount = Integer.MAX_VALUE;
    } else if (transactionCount < minTransactionCount) {
      minTransactionCount = transactionCount;
      stalledPollCount = 0;
    } else if (++stalledPollCount % STALL_POLL_COUNT == 0) {
      blockedIds = idleFilter.apply(waiterSource.get());
    }
    return !blockedIds.isEmpty();
  }
}
