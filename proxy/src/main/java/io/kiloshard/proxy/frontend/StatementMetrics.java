package io.kiloshard.proxy.frontend;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.metrics.LatencyHistograms;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.proxy.activity.StatementTable;
import io.kiloshard.proxy.activity.StatementTotals;
import io.kiloshard.proxy.routing.StatementStatistics;
import io.kiloshard.proxy.session.Session;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records statement latency and errors, and logs slow statements. Thread-safe. */
final class StatementMetrics {
  private static final Logger SLOW_QUERY_LOG = LoggerFactory.getLogger("slow-query");
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  final ScatterProfiler scatterProfiler = new ScatterProfiler();

  private final MeterRegistry registry;
  private final Timer latency;
  private final Map<EventLoop, StatementTable> tablesByLoop = new ConcurrentHashMap<>();
  private final long slowThresholdNanos;
  private volatile long nextLogNanos = Environment.getNanos();

  StatementMetrics(MeterRegistry registry, long slowThresholdMillis) {
    this.registry = registry;
    slowThresholdNanos = TimeUnit.MILLISECONDS.toNanos(slowThresholdMillis);
    latency = LatencyHistograms.register("kiloshard.proxy.statement", Tags.empty(), registry);
  }

  void recordStatement(Session session, String sql, long startNanos, long endNanos) {
    long durationNanos = endNanos - startNanos;
    latency.record(durationNanos, TimeUnit.NANOSECONDS);
    scatterProfiler.recordStatement(session, sql, durationNanos);
    // The rate limit keeps a stalled shard from blocking the event loops on log output.
    if (durationNanos >= slowThresholdNanos && endNanos - nextLogNanos >= 0) {
      nextLogNanos = endNanos + LOG_INTERVAL_NANOS;
      StatementStatistics statistics = session.getGateway().getStatistics();
      String index = ScatterProfiler.suggestIndex(session, sql);
      SLOW_QUERY_LOG.warn(
          "duration_ms={} user={} shards={} rows_from_shards={}{} statement={}",
          TimeUnit.NANOSECONDS.toMillis(durationNanos),
          session.getSettings().getUser(),
          statistics.getShardCount(),
          statistics.getRowCount(),
          index == null ? "" : " suggested_index=[" + index + "]",
          LiteralMask.maskLiterals(sql));
    }
  }

  StatementTable getTable(EventLoop loop) {
    return tablesByLoop.computeIfAbsent(loop, _ -> new StatementTable());
  }

  /** Blocks the caller. */
  StatementTotals.Listing listTotals() {
    var parts = new ArrayList<List<StatementTotals>>();
    tablesByLoop.forEach(
        (loop, table) -> parts.add(CompletableFuture.supplyAsync(table::copyTotals, loop).join()));
    return new StatementTotals.Listing(StatementTable.mergeTotals(parts));
  }

  /** Blocks the caller. */
  Empty resetTotals() {
    tablesByLoop.forEach(
        (loop, table) -> CompletableFuture.runAsync(table::resetTotals, loop).join());
    return new Empty();
  }

  void recordError(SqlException error) {
    registry.counter("kiloshard.proxy.errors", "sqlstate", error.getSqlState()).increment();
  }
}
