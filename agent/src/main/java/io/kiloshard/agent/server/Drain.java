package io.kiloshard.agent.server;

import io.kiloshard.agent.runtime.ShardRuntime;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Brings shards to a state in which stopping them fails no statement. The proxies retry what a
 * draining shard refuses.
 */
public final class Drain {
  /** Longer than the recovery of an orphaned transaction. */
  public static final Duration TIMEOUT = Duration.ofSeconds(4);

  /** An admitted transaction can wait for a refused one on another shard, so the limit advances. */
  private static final long LIMIT_INTERVAL_MILLIS = 500;

  private static final long POLL_INTERVAL_MILLIS = 2;

  private final List<ShardRuntime> shards;

  public Drain(List<ShardRuntime> shards) {
    this.shards = shards;
  }

  /** Returns whether the shards became idle within {@link #TIMEOUT}. They then admit nothing. */
  public boolean waitUntilIdle() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    // An open transaction may still need any of the shards, so only later ones are refused.
    long limitMillis = 0;
    while (!testAll(
        executor -> !executor.hasTransactions(), executor -> executor.setDraining(true))) {
      long nowMillis = System.currentTimeMillis();
      if (Math.abs(nowMillis - limitMillis) >= LIMIT_INTERVAL_MILLIS) {
        limitMillis = nowMillis;
        testAll(_ -> true, executor -> executor.setMaxStartMillis(nowMillis));
      }
      if (!sleepUnlessExpired(deadlineNanos)) {
        return false;
      }
    }
    while (!testAll(ShardExecutor::isIdle, _ -> {})) {
      if (!sleepUnlessExpired(deadlineNanos)) {
        return false;
      }
    }
    return true;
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
                executor.setMaxStartMillis(Long.MAX_VALUE);
              });
    }
  }

  /** If all open shards meet {@code condition}, runs {@code action} on them in the same task. */
  private boolean testAll(Predicate<ShardExecutor> condition, Consumer<ShardExecutor> action) {
    List<ShardRuntime> openShards = shards.stream().filter(ShardRuntime::isOpen).toList();
    List<ShardExecutor> executors =
        openShards.stream().map(shard -> shard.getService(ShardExecutor.class)).toList();
    return openShards.isEmpty()
        || openShards
            .getFirst()
            .getEventLoop()
            .submit(
                () -> {
                  boolean isMet = executors.stream().allMatch(condition);
                  if (isMet) {
                    executors.forEach(action);
                  }
                  return isMet;
                })
            .syncUninterruptibly()
            .getNow();
  }

  private static boolean sleepUnlessExpired(long deadlineNanos) throws InterruptedException {
    Thread.sleep(POLL_INTERVAL_MILLIS);
    return System.nanoTime() - deadlineNanos < 0;
  }
}
