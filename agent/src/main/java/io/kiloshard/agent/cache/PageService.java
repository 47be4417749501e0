package io.kiloshard.agent.cache;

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
  private static final long READ_TIMEOUT_MILLIS = 2_000;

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

  public void readPage(PageSource source, ReadPage request, Consumer<ShardReply> replySink) {
    if (plans.size() == MAX_PLAN_COUNT) {
      plans.clear();
    }
    PagePlan plan =
        plans.computeIfAbsent(request.call().query(), query -> new PagePlan(query.sortKeys()));
    var read = new PageRead(cache, source, plan, request);
    CompletableFuture<ShardReply> page = read.readPage();
    if (!page.isDone()) {
      var timeout =
          loop.schedule(
              () -> page.complete(PageRead.DECLINED), READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      page.thenRun(() -> timeout.cancel(false));
    }
    page.thenAccept(
        reply -> {
          read.isAnswered = true;
          requestedShards.increment(request.group().getAssignments().size());
          shardQueries.increment(read.getQueryCount());
          replySink.accept(reply);
        });
  }
}
