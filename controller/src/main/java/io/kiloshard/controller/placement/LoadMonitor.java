package io.kiloshard.controller.placement;

import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.shard.LoadReport.ShardLoad;
import io.kiloshard.core.shard.ShardCapacity;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Turns the shards' counters into a {@link ClusterLoad}. Every controller has one, so a new leader
 * has the history too. Thread-safe.
 */
public final class LoadMonitor {
  public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

  /** The weight of a statement falls by a factor of e in this time. */
  private static final double DECAY_SECONDS = 60;

  private final ClusterState state;
  private final AgentClient agents;
  private Map<Integer, ShardLoad> lastReports = Map.of();
  private long lastSampleNanos = System.nanoTime();
  private volatile ClusterLoad load = ClusterLoad.NONE;

  public LoadMonitor(ClusterState state, AgentClient agents) {
    this.state = state;
    this.agents = agents;
  }

  public ClusterLoad getLoad() {
    return load;
  }

  /** Asks the agents, and returns the load that includes their answers. */
  public synchronized ClusterLoad sampleLoad() {
    state
        .getCachedTable()
        .ifPresent(
            table -> {
              Map<Integer, ShardLoad> reports = agents.fetchLoad(table);
              long nowNanos = System.nanoTime();
              load =
                  addSample(load, table, lastReports, reports, (nowNanos - lastSampleNanos) / 1e9);
              lastReports = reports;
              lastSampleNanos = nowNanos;
            });
    return load;
  }

  /** A shard that is silent or has restarted is taken to have had its buckets' earlier rates. */
  static ClusterLoad addSample(
      ClusterLoad load,
      RoutingTable table,
      Map<Integer, ShardLoad> previous,
      Map<Integer, ShardLoad> current,
      double seconds) {
    double decay = Math.exp(-seconds / DECAY_SECONDS);
    double[] counts = load.statementCounts().clone();
    for (int bucket = 0; bucket < counts.length; bucket++) {
      int ownerId = table.owners()[bucket];
      ShardLoad before = previous.get(ownerId);
      ShardLoad after = current.get(ownerId);
      double increase =
          before == null || after == null ? -1 : after.getCount(bucket) - before.getCount(bucket);
      counts[bucket] =
          counts[bucket] * decay
              + (increase >= 0
                  ? increase
                  : counts[bucket] * seconds / Math.max(load.seconds(), seconds));
    }
    Map<Integer, ShardCapacity> capacities = new HashMap<>(load.reports());
    current.forEach((shardId, report) -> capacities.put(shardId, report.capacity()));
    capacities.keySet().removeIf(shardId -> table.findShard(shardId).isEmpty());
    return new ClusterLoad(counts, load.seconds() * decay + seconds, capacities);
  }
}
