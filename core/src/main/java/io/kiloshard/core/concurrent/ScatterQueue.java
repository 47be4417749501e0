package io.kiloshard.core.concurrent;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Limits one event loop's concurrent reads for the page cache, so that a burst of them waits here
 * instead of overloading the shards. See journal/cache-refill.md. Confined to that loop.
 */
public final class ScatterQueue {
  /** The reads that all event loops of one role may have in progress. All may need one shard. */
  private static final int CLUSTER_LIMIT = 512;

  /** A slower read may wait for a lock of a queued one's transaction, or for a lost shard. */
  private static final long MAX_PERMIT_MILLIS = 500;

  private final EventLoop loop;
  private final IntSupplier clusterLoopCount;
  private final Queue<Runnable> waitingReads = new ArrayDeque<>();
  private int runningCount;

  public ScatterQueue(EventLoop loop, IntSupplier clusterLoopCount) {

    this.loop = loop;
    this.clusterLoopCount = clusterLoopCount;
  }

  public <T> CompletableFuture<T> runRead(Supplier<CompletableFuture<T>> read) {
    var permit = new CompletableFuture<Void>();
    CompletableFuture<T> result = permit.thenCompose(_ -> read.get());
    waitingReads.add(
        () -> {
          var released = new CompletableFuture<Void>();
          var timeout =
              loop.schedule(
                  () -> released.complete(null), MAX_PERMIT_MILLIS, TimeUnit.MILLISECONDS);
          result.whenComplete((_, _) -> released.complete(null));
          // A new task keeps a series of reads that fail at once from recursing.
          released.thenRunAsync(
              () -> {
                timeout.cancel(false);
                runningCount--;
                startReads();
              },
              loop);
          permit.complete(null);
        });
    startReads();
    return result;
  }

  private void startReads() {
    int limit = Math.ceilDiv(CLUSTER_LIMIT, Math.max(1, clusterLoopCount.getAsInt()));
    while (runningCount < limit && !waitingReads.isEmpty()) {
      runningCount++;
      waitingReads.remove().run();
    }
  }
}
