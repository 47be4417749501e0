package io.kiloshard.agent.cache;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the listings that are being read from all their shards. When a cache has been emptied, its
 * misses then wait here instead of in the shards' queues, where they would delay all other
 * statements. Confined to the event loop.
 */
final class RefillLimiter {
  /** The refills that all caches together may have in one shard's queue. */
  static final int MAX_REFILLS_PER_SHARD = 128;

  /** A slower refill may wait for a lock, which must not delay the listings of other tables. */
  private static final long PERMIT_TIMEOUT_MILLIS = 50;

  private final EventLoop loop;
  private final Queue<CompletableFuture<Void>> waiters = new ArrayDeque<>();
  private int runningCount;

  RefillLimiter(EventLoop loop) {
    this.loop = loop;
  }

  /** Calls {@code refill} once fewer than {@code maxCount} others are running. */
  <T> CompletableFuture<T> runRefill(int maxCount, Supplier<CompletableFuture<T>> refill) {
    if (runningCount < maxCount) {
      runningCount++;
      return runWithPermit(refill);
    }
    var permit = new CompletableFuture<Void>();
    waiters.add(permit);
    return permit.thenCompose(_ -> runWithPermit(refill));
  }

  private <T> CompletableFuture<T> runWithPermit(Supplier<CompletableFuture<T>> refill) {
    CompletableFuture<T> result = CompletableFuture.allOf().thenCompose(_ -> refill.get());
    var timeout = loop.schedule(this::releasePermit, PERMIT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    result.whenComplete(
        (_, _) -> {
          if (timeout.cancel(false)) {
            releasePermit();
          }
        });
    return result;
  }

  /** A waiter may end at once, so it continues in another task. */
  private void releasePermit() {
    CompletableFuture<Void> waiter = waiters.poll();
    if (waiter == null) {
      runningCount--;
    } else {
      loop.execute(() -> waiter.complete(null));
    }
  }
}
