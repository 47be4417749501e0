package io.kiloshard.agent.execution;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.function.Supplier;

/** The request metrics of one shard. The counters continue across runtimes. */
final class ShardMetrics {
  final Counter statements;
  final Counter batches;
  final Counter isolatedStatements;
  final Counter rejectedStatements;

  private final ShardRuntime runtime;
  private final MeterRegistry registry;
  private final Tags tags;

  ShardMetrics(ShardRuntime runtime) {
    this.runtime = runtime;
    registry = runtime.getAgent().getMeterRegistry();
    tags = Tags.of("shard", runtime.getInfo().name());
    statements = registry.counter("kiloshard.agent.statements", tags);
    batches = registry.counter("kiloshard.agent.batches", tags);
    isolatedStatements = registry.counter("kiloshard.agent.isolated.statements", tags);
    rejectedStatements = registry.counter("kiloshard.agent.rejected.statements", tags);
  }

  /** Registers a gauge until the runtime closes. {@code value} is read on an HTTP thread. */
  void addGauge(String name, Supplier<Number> value) {
    Gauge gauge = Gauge.builder("kiloshard.agent." + name, value).tags(tags).register(registry);
    runtime.addCloseHook(() -> registry.remove(gauge));
  }
}
