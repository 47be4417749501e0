package io.kiloshard.proxy.transport;

import io.kiloshard.core.concurrent.KeyedReadLimiter;
import io.kiloshard.core.concurrent.ReadLimiter;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Limits the concurrent page requests of one event loop. Confined to that loop. */
public final class PageLimits {
  private static final long FALLBACK_PERMIT_MILLIS = 500;

  /** Outlasts a slow shard's backlog, to which expired permits would add at a constant rate. */
  private static final long STATEMENT_PERMIT_MILLIS = 5_000;

  private final ClusterView view;
  private final ReadLimiter pageFallbacks;
  private final ReadLimiter pageProbes;
  private final KeyedReadLimiter<String> fallbacksBySql;
  private final KeyedReadLimiter<Integer> sharedPagesByBucket;

  PageLimits(EventLoop loop, ClusterView view) {
    this.view = view;
    pageFallbacks = new ReadLimiter(loop, FALLBACK_PERMIT_MILLIS);
    fallbacksBySql = new KeyedReadLimiter<>(loop, STATEMENT_PERMIT_MILLIS);
    sharedPagesByBucket = new KeyedReadLimiter<>(loop, FALLBACK_PERMIT_MILLIS);
    pageProbes = new ReadLimiter(loop, FALLBACK_PERMIT_MILLIS);
  }

  /**
   * The pages of one {@code sql} wait for each other for longer than other pages, because a lock or
   * a bad plan that delays one of them would delay the next too. {@code sql} is null in a
   * transaction, which may hold that lock.
   */
  public <T> CompletableFuture<T> runPageFallback(
      @Nullable String sql, Supplier<CompletableFuture<T>> read) {
    view.pageFallbackCount.increment();
    int maxCount = ReadLimiter.computeLoopLimit(view.proxyLoopCount);
    return sql == null
        ? pageFallbacks.runRead(maxCount, read)
        : fallbacksBySql.runRead(sql, maxCount, () -> pageFallbacks.runRead(maxCount, read));
  }

  /** A caching agent that has lost all its leases makes each page probe every shard. */
  public <T> CompletableFuture<T> runPageProbe(Supplier<CompletableFuture<T>> probe) {
    return pageProbes.runRead(computePageLimit(), probe);
  }

  /**
   * Keeps the queue for a busy listing in the proxies. In its agent, the queue would delay the
   * renewal of leases, and each lapse makes all queued pages start again.
   */
  public <T> CompletableFuture<T> runSharedPage(
      int cachingBucket, Supplier<CompletableFuture<T>> read) {
    return sharedPagesByBucket.runRead(cachingBucket, computePageLimit(), read);
  }

  /** Pages that wait for one slow shard must still keep up with their arrivals. */
  private int computePageLimit() {
    return 4 * ReadLimiter.computeLoopLimit(view.proxyLoopCount);
  }
}
