package io.kiloshard.core.concurrent;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds one event loop's concurrent reads for a page cache. When a cache has been emptied, its
 * misses then wait here instead of in the shards' queues, where they would delay all other
 * statements. Confined to the event loop.
 */
public final class ReadLimiter {
  /** The reads that all event loops of one role may have in progress. All may need one shard. */
  private static final int CLUSTER_LIMIT = 512;

  private final long permitTimeoutMillis;
  private final EventLoop loop;
  private final Queue<CompletableFuture<Void>> waiters = new ArrayDeque<>();
  private int runningCount;

  /** A read that outlasts {@code permitTimeoutMillis} may wait for a lock, and no longer counts. */
  public ReadLimiter(EventLoop loop, long permitTimeoutMillis) {
    this.permitTimeoutMillis = permitTimeoutMillis;
    this.loop = loop;
  }

  /** Returns the share of the cluster's limit for each of {@code loopCount} event loops. */
  public static int computeLoopLimit(int loopCount) {
    return Math.ceilDiv(CLUSTER_LIMIT, Math.max(1, loopCount));
  }

  /** Calls {@code read} once fewer than {@code maxCount} others are running. */
  public <T> CompletableFuture<T> runRead(int maxCount, Supplier<CompletableFuture<T>> read) {
    if (runningCount < maxCount) {
      runningCount++;
      return runWithPermit(read);
    }
    var permit = new CompletableFuture<Void>();
    waiters.add(permit);
    return permit.thenCompose(_ -> runWithPermit(read));
  }

  private <T> CompletableFuture<T> runWithPermit(Supplier<CompletableFuture<T>> read) {
    CompletableFuture<T> result = CompletableFuture.allOf().thenCompose(_ -> read.get());
    var timeout = loop.schedule(this::releasePermit, permitTimeoutMillis, TimeUnit.MILLISECONDS);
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
