package io.kiloshard.agent.cache;

import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Answers page requests over all shards of an agent. Confined to the event loop. */
public final class PageService {
  private static final int MAX_PLAN_COUNT = 1024;

  private final PageCache cache;
  private final Map<PageQuery, PagePlan> plans = new HashMap<>();
  private final Counter requestedShards;
  private final Counter shardQueries;

  public PageService(long maxCacheBytes, MeterRegistry registry, String metricPrefix) {
    cache = new PageCache(maxCacheBytes);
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
    read.readPage()
        .thenAccept(
            reply -> {
              requestedShards.increment(request.group().getAssignments().size());
              shardQueries.increment(read.getQueryCount());
              replySink.accept(reply);
            });
  }
}
