package io.kiloshard.agent.pacing;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.metrics.LatencyHistograms;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.LoadReport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The request metrics of one shard. The counters continue across runtimes. */
public final class ShardMetrics {
  public final Counter batches;
  public final Counter combinedReads;
  public final Counter isolatedStatements;
  public final Counter rejectedStatements;

  /** A histogram update costs about as much as the rest of a statement's metrics together. */
  private static final int LATENCY_SAMPLE_INTERVAL = 16;

  /**
   * This many cached pages or changes cost as much as a statement. See
   * journal/placement-by-load.md.
   */
  private static final int CACHE_REQUESTS_PER_STATEMENT = 4;

  private record WaitCounters(Counter count, Counter seconds) {}

  private final Map<WaitReason, WaitCounters> waitCounters = new EnumMap<>(WaitReason.class);
  private final Counter statements;
  private final Counter lateStatements;
  private final RecentLateShare recentLateShare = new RecentLateShare();
  private final Timer sampledLatency;
  private long latencyCount;
  private final long targetLatencyNanos;
  private final long[] countsByBucket = new long[Buckets.COUNT];
  private final ShardRuntime runtime;
  private final MeterRegistry registry;
  private final Tags tags;

  public ShardMetrics(ShardRuntime runtime) {
    this.runtime = runtime;
    registry = runtime.getAgent().getMeterRegistry();
    tags = Tags.of("shard", runtime.getInfo().name());
    statements = registry.counter("kiloshard.agent.statements", tags);
    lateStatements = registry.counter("kiloshard.agent.late.statements", tags);
    sampledLatency = LatencyHistograms.register("kiloshard.agent.sampled.latency", tags, registry);
    targetLatencyNanos =
        TimeUnit.MILLISECONDS.toNanos(
            runtime.getAgent().getConfig().getLong(Setting.MOVE_TARGET_LATENCY_MILLIS));
    batches = registry.counter("kiloshard.agent.batches", tags);
    combinedReads = registry.counter("kiloshard.agent.combined.reads", tags);
    isolatedStatements = registry.counter("kiloshard.agent.isolated.statements", tags);
    rejectedStatements = registry.counter("kiloshard.agent.rejected.statements", tags);
  }

  public void recordStatement(BucketSet buckets) {
    statements.increment();
    if (buckets.size() == 1) {
      countsByBucket[buckets.findNext(0)]++;
    }
  }

  /** Records a batched statement or a commit. Others can be slow because of their locks or size. */
  public void recordLatency(long latencyNanos) {
    if (latencyCount++ % LATENCY_SAMPLE_INTERVAL == 0) {
      sampledLatency.record(latencyNanos, TimeUnit.NANOSECONDS);
    }
    boolean isLate = latencyNanos > targetLatencyNanos;
    recentLateShare.recordStatement(isLate);
    if (isLate) {
      lateStatements.increment();
    }
  }

  /** Tests whether many of the recent statements were late. Any thread may call it. */
  public boolean isOverloaded() {
    return recentLateShare.isOverloaded();
  }

  public void addWaits(WaitReason reason, long waitCount, long durationNanos) {
    WaitCounters counters = waitCounters.computeIfAbsent(reason, this::createWaitCounters);
    counters.count().increment((double) waitCount);
    counters.seconds().increment(durationNanos / 1e9);
  }

  private WaitCounters createWaitCounters(WaitReason reason) {
    String name = reason.getLabel();
    return new WaitCounters(
        createCounter("waits", "reason", name), createCounter("wait.seconds", "reason", name));
  }

  public long getLateCount() {
    return (long) lateStatements.count();
  }

  public long getStatementCount() {
    return (long) statements.count();
  }

  /** Called outside the event loop, so the bucket counts may be slightly stale. */
  public LoadReport.ShardLoad getLoad() {
    Map<Integer, Long> counts = new HashMap<>();
    for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
      long count =
          countsByBucket[bucket]
              + runtime.getAgent().getCacheRequestCounts().get(bucket)
                  / CACHE_REQUESTS_PER_STATEMENT;
      if (count > 0) {
        counts.put(bucket, count);
      }
    }
    return new LoadReport.ShardLoad(
        getStatementCount(), counts, runtime.getService(CapacityProbe.class).getCapacity());
  }

  public Counter createCounter(String name, String tagName, String tagValue) {
    return registry.counter("kiloshard.agent." + name, tags.and(tagName, tagValue));
  }

  /** Registers a gauge until the runtime closes. {@code value} is read on an HTTP thread. */
  public void addGauge(String name, Supplier<Number> value) {
    Gauge gauge = Gauge.builder("kiloshard.agent." + name, value).tags(tags).register(registry);
    runtime.addCloseHook(() -> registry.remove(gauge));
  }
}
