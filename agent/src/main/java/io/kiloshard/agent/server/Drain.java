package io.kiloshard.agent.server;

import io.kiloshard.agent.runtime.LockWaiters;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.transaction.TransactionTable;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.TransactionId;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings shards to a state in which stopping them fails no statement. The proxies retry what a
 * draining shard refuses.
 */
public final class Drain {
  private static final Logger LOG = LoggerFactory.getLogger(Drain.class);

  /** Longer than the recovery of an orphaned transaction. */
  public static final Duration TIMEOUT = Duration.ofSeconds(4);

  /** After {@link #TIMEOUT}, only the work that a lock's holder has kept admitted remains. */
  private static final Duration SESSION_LOCK_TIMEOUT = Duration.ofSeconds(1);

  /** Longer than a transaction waits in the backlog of a slow machine. */
  private static final Duration OLD_TRANSACTION_AGE = Duration.ofSeconds(10);

  private static final long POLL_INTERVAL_MILLIS = 2;

  private final List<ShardRuntime> shards;

  public Drain(List<ShardRuntime> shards) {
    this.shards = shards;
  }

  /** Returns whether the shards became idle within {@link #TIMEOUT}. They then admit nothing. */
  public boolean waitUntilIdle() throws InterruptedException {
    boolean isIdle = waitUntilIdle(TIMEOUT, /* ignoresSessionLocks= */ false);
    if (!isIdle) {
      updateAll(Drain::logRequests);
    }
    return isIdle;
  }

  private static void logRequests(ShardExecutor executor) {
    LOG.info(
        "{} did not drain; its requests by wait reason are {}",
        executor.getRuntime().getInfo().name(),
        executor.getResources().requests().findRequests(_ -> true).stream()
            .collect(
                Collectors.groupingBy(
                    request -> Objects.toString(request.getWaitReason(), "NONE"),
                    TreeMap::new,
                    Collectors.counting())));
  }

  /**
   * As {@link #waitUntilIdle}, but session-level advisory locks that outlast {@link #TIMEOUT} are
   * ignored, because an application can hold one for its whole life. Stopping the shards ends them.
   */
  public boolean waitUntilIdleExceptSessionLocks() throws InterruptedException {
    return waitUntilIdle()
        || (hasSessionLock()
            && waitUntilIdle(SESSION_LOCK_TIMEOUT, /* ignoresSessionLocks= */ true));
  }

  /** Whether a transaction, its snapshot or a session-level lock is likely to outlast a drain. */
  public boolean hasOldTransaction() {
    return hasTransactionBefore(Environment.getNanos() - OLD_TRANSACTION_AGE.toNanos());
  }

  public boolean hasSessionLock() {
    return !testAll(executor -> !executor.hasSessionLock());
  }

  private boolean waitUntilIdle(Duration timeout, boolean ignoresSessionLocks)
      throws InterruptedException {
    var progress = new DrainProgress(Environment.getNanos(), timeout);
    // An open transaction may still need any of the shards, so only later ones are refused.
    long startMillis = Environment.getEpochMillis();
    updateAll(
        executor -> {
          executor.snapshots.setDraining(true);
          executor.setMaxStartMillis(startMillis);
        });
    var blocked = new BlockedTransactions(this::hasBlockedTransaction, this::hasTransactionBefore);
    while (!tryStartDraining(ignoresSessionLocks)) {
      if (!sleepUnlessExpired(progress)) {
        return false;
      }
      // A session-level lock counts as a transaction that never ends.
      if (!ignoresSessionLocks
              && blocked.recordPoll(Environment.getNanos(), progress.getTransactionCount())
          || progress.advancesLimit(Environment.getNanos())) {
        long nowMillis = Environment.getEpochMillis();
        updateAll(executor -> executor.setMaxStartMillis(nowMillis));
      }
    }
    while (!testAll(executor -> executor.isIdle(ignoresSessionLocks))) {
      if (!sleepUnlessExpired(progress)) {
        return false;
      }
    }
    return true;
  }

  /** A lock waiter that is idle on one of the shards waits on another shard. */
  private boolean hasBlockedTransaction() {
    List<TransactionId> waiterIds =
        shards.getFirst().getService(LockWaiters.class).fetchWaiterIds();
    return !testAll(
        executor ->
            waiterIds.stream()
                .noneMatch(executor.getRuntime().getService(TransactionTable.class)::isIdle));
  }

  private boolean hasTransactionBefore(long limitNanos) {
    return !testAll(executor -> !executor.hasTransactionBefore(limitNanos));
  }

  /** Admits all requests again. May be called on the event loop. */
  public void cancel() {
    for (ShardRuntime shard : shards) {
      ShardExecutor executor = shard.getService(ShardExecutor.class);
      shard
          .getEventLoop()
          .execute(
              () -> {
                executor.setDraining(false);
                executor.snapshots.setDraining(false);
                executor.setMaxStartMillis(Long.MAX_VALUE);
              });
    }
  }

  /** The shards have different event loops, so a transaction can begin between the two tests. */
  private boolean tryStartDraining(boolean ignoresSessionLocks) {
    Predicate<ShardExecutor> hasNoTransaction =
        executor ->
            !executor.hasTransactions(ignoresSessionLocks)
                && !executor.snapshots.mayHaveTransaction();
    if (!testAll(hasNoTransaction)) {
      return false;
    }
    updateAll(executor -> executor.setDraining(true));
    if (testAll(hasNoTransaction)) {
      return true;
    }
    updateAll(executor -> executor.setDraining(false));
    return false;
  }

  private void updateAll(Consumer<ShardExecutor> action) {
    testAll(
        executor -> {
          action.accept(executor);
          return true;
        });
  }

  /** Evaluates {@code condition} for the open shards, in one task on each of their loops. */
  private boolean testAll(Predicate<ShardExecutor> condition) {
    Map<EventLoop, List<ShardExecutor>> executorsByLoop =
        shards.stream()
            .filter(ShardRuntime::isOpen)
            .collect(
                Collectors.groupingBy(
                    ShardRuntime::getEventLoop,
                    Collectors.mapping(
                        shard -> shard.getService(ShardExecutor.class), Collectors.toList())));
    return executorsByLoop.entrySet().stream()
        .map(entry -> entry.getKey().submit(() -> entry.getValue().stream().allMatch(condition)))
        .toList()
        .stream()
        .allMatch(result -> result.syncUninterruptibly().getNow());
  }

  private boolean sleepUnlessExpired(DrainProgress progress) throws InterruptedException {
    Thread.sleep(POLL_INTERVAL_MILLIS);
    var transactionCount = new AtomicInteger();
    boolean isAdvancing = progress.isAdvancing(Environment.getNanos());
    updateAll(
        executor -> {
          executor.returnBacklog(isAdvancing);
          transactionCount.addAndGet(executor.countTransactions());
        });
    progress.recordCount(Environment.getNanos(), transactionCount.get());
    return !progress.isExpired(Environment.getNanos());
  }
}
