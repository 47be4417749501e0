package io.kiloshard.proxy.transport;

import io.kiloshard.core.concurrent.ReadLimiter;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits the concurrent page requests of one event loop. Confined to that loop. */
public final class PageLimits {
  private static final long FALLBACK_PERMIT_MILLIS = 500;

  private final EventLoop loop;
  private final ClusterView view;
  private final ReadLimiter pageFallbacks;
  private final ReadLimiter pageProbes;
  private final Map<Integer, ReadLimiter> sharedPagesByBucket = new HashMap<>();

  PageLimits(EventLoop loop, ClusterView view) {
    this.loop = loop;
    this.view = view;
    pageFallbacks = new ReadLimiter(loop, FALLBACK_PERMIT_MILLIS);
    pageProbes = new ReadLimiter(loop, FALLBACK_PERMIT_MILLIS);
  }

  public <T> CompletableFuture<T> runPageFallback(Supplier<CompletableFuture<T>> read) {
    view.pageFallbackCount.increment();
    return pageFallbacks.runRead(ReadLimiter.computeLoopLimit(view.proxyLoopCount), read);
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
    return sharedPagesByBucket
        .computeIfAbsent(cachingBucket, _ -> new ReadLimiter(loop, FALLBACK_PERMIT_MILLIS))
        .runRead(computePageLimit(), read);
  }

  /** Pages that wait for one slow shard must still keep up with their arrivals. */
  private int computePageLimit() {
    return 4 * ReadLimiter.computeLoopLimit(view.proxyLoopCount);
  }
}
