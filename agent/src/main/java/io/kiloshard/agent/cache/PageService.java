package io.kiloshard.agent.cache;

import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Answers page requests over all shards of an agent. Confined to the event loop. */
public final class PageService {
  private static final int MAX_PLAN_COUNT = 1024;

  /**
   * A slower page may wait for a lock, which only the client's own statement shows to the deadlock
   * detector.
   */
  static final long READ_TIMEOUT_MILLIS = 2_000;

  private final EventLoop loop;
  private final PageCache cache;
  private final Map<PageQuery, PagePlan> plans = new HashMap<>();
  private final Counter requestedShards;
  private final Counter shardQueries;

  public PageService(
      EventLoop loop, long maxCacheBytes, MeterRegistry registry, String metricPrefix) {
    this.loop = loop;
    cache = new PageCache(loop, maxCacheBytes);
    requestedShards = registry.counter(metricPrefix + ".requested.shards");
    shardQueries = registry.counter(metricPrefix + ".shard.queries");
    registry.gauge(metricPrefix + ".cache.bytes", cache, PageCache::getByteCount);
  }

  public PageCache getCache() {
    return cache;
  }

  /**
   * Applies the written rows to the listing of a request that must wait. A busy listing would
   * otherwise be evicted as unread during one shard's outage.
   */
  void retainListing(ReadPage request) {
    PageCall.Lookup lookup = request.call().lookup();
    if (lookup != null) {
      cache.findListing(lookup, Listing.Key.of(request), getPlan(request).getComparator());
    }
  }

  private PagePlan getPlan(ReadPage request) {
    if (plans.size() == MAX_PLAN_COUNT) {
      plans.clear();
    }
    return plans.computeIfAbsent(request.call().query(), query -> new PagePlan(query.sortKeys()));
  }

  public void readPage(PageSource source, ReadPage request, Consumer<ShardReply> replySink) {
    var read = new PageRead(cache, source, getPlan(request), request);
    CompletableFuture<ShardReply> page = read.readPage();
    if (!page.isDone()) {
      var timeout =
          loop.schedule(
              () -> page.complete(read.createTimeoutReply()),
              READ_TIMEOUT_MILLIS,
              TimeUnit.MILLISECONDS);
      page.thenRun(() -> timeout.cancel(false));
    }
    page.thenAccept(
        reply -> {
          read.markAnswered();
          requestedShards.increment(request.group().getAssignments().size());
          shardQueries.increment(read.getQueryCount());
          replySink.accept(reply);
        });
  }
}
