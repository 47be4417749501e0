package io.kiloshard.controller.placement;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.ShardCapacity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The measured load of each bucket and the capacity of each shard.
 *
 * @param statementCounts for each bucket, its recent single-bucket statements. A scatter costs each
 *     shard the same wherever the buckets are
 * @param seconds the time in which those statements arrived
 * @param reports by shard ID, for the shards that have been measured
 */
public record ClusterLoad(
    double[] statementCounts, double seconds, Map<Integer, ShardCapacity> reports) {
  public static final ClusterLoad NONE = new ClusterLoad(new double[Buckets.COUNT], 0, Map.of());

  private static final int MIN_SAMPLE_COUNT = 9;

  /** Equal machines differ by less than this factor in their median probe time. */
  private static final double HOST_NOISE = 1.2;

  /** A single shard has fewer samples than its host, and shares CPU cores with its neighbours. */
  private static final double SHARD_NOISE = 2.5;

  double getTotalCount() {
    return Arrays.stream(statementCounts).sum();
  }

  ClusterLoad withoutSpeeds() {
    var changed = new HashMap<>(reports);
    changed.replaceAll(
        (_, report) ->
            new ShardCapacity(
                report.cpuCount(),
                List.of(),
                report.dataBytes(),
                report.volume(),
                report.xidAge(),
                report.multixactAge()));
    return new ClusterLoad(statementCounts, seconds, changed);
  }

  public double computeRate(BucketSet buckets) {
    return seconds == 0
        ? 0
        : buckets.stream().mapToDouble(bucket -> statementCounts[bucket]).sum() / seconds;
  }

  /** Returns each shard's share of its host's CPUs times their speed, scaled to a mean of 1. */
  public Map<Integer, Double> computeCapacities(RoutingTable table) {
    Map<String, List<ShardInfo>> shardsByHost =
        table.shards().stream()
            .filter(shard -> reports.containsKey(shard.id()))
            .collect(Collectors.groupingBy(ClusterLoad::getHost));
    double clusterMicros = computeQuantileMicros(table.shards(), 0.5, 1);
    Map<Integer, Double> capacities = new HashMap<>();
    for (List<ShardInfo> shards : shardsByHost.values()) {
      double hostMicros = computeQuantileMicros(shards, 0.5, clusterMicros);
      for (ShardInfo shard : shards) {
        double speed =
            ignoreNoise(clusterMicros / hostMicros, HOST_NOISE)
                * ignoreNoise(hostMicros / estimateShardMicros(shard, hostMicros), SHARD_NOISE);
        capacities.put(
            shard.id(),
            speed * Objects.requireNonNull(reports.get(shard.id())).cpuCount() / shards.size());
      }
    }
    double mean = capacities.values().stream().mapToDouble(value -> value).average().orElse(1);
    capacities.replaceAll((_, capacity) -> capacity / mean);
    table.shards().forEach(shard -> capacities.putIfAbsent(shard.id(), 1.0));
    return capacities;
  }

  /** Returns each shard's load for its capacity. The cluster's is 1, or 0 without any load. */
  public Map<Integer, Double> computeRelativeLoads(RoutingTable table) {
    double meanCount = getTotalCount() / table.shards().size();
    Map<Integer, Double> loads = new HashMap<>();
    table.shards().forEach(shard -> loads.put(shard.id(), 0.0));
    if (meanCount >= 1) {
      for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
        loads.merge(table.owners()[bucket], statementCounts[bucket] / meanCount, Double::sum);
      }
      computeCapacities(table)
          .forEach((id, capacity) -> loads.merge(id, capacity, (load, divisor) -> load / divisor));
    }
    return loads;
  }

  public static String getHost(ShardInfo shard) {
    return shard.getPrimaryNode().address().host();
  }

  /** Preemption splits the samples in two groups, and either can hold an equal shard's median. */
  private double estimateShardMicros(ShardInfo shard, double hostMicros) {
    return Math.clamp(
        hostMicros,
        computeQuantileMicros(List.of(shard), 0.2, hostMicros),
        computeQuantileMicros(List.of(shard), 0.8, hostMicros));
  }

  private double computeQuantileMicros(List<ShardInfo> shards, double quantile, double fallback) {
    var samples = new ArrayList<Integer>();
    for (ShardInfo shard : shards) {
      ShardCapacity report = reports.get(shard.id());
      samples.addAll(report == null ? List.of() : report.probeMicros());
    }
    samples.sort(null);
    return samples.size() < MIN_SAMPLE_COUNT
        ? fallback
        : samples.get((int) (samples.size() * quantile));
  }

  private static double ignoreNoise(double ratio, double maxNoise) {
    return Math.max(ratio, 1 / ratio) < maxNoise ? 1 : ratio;
  }
}
