package io.kiloshard.controller.move;

import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.move.BucketReport;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Derives the scheduler's next actions from one observation of the cluster. It performs no I/O. */
record MoveRound(RoutingTable table, MovePlan plan, Map<Integer, BucketReport> reports) {

  record ShardPair(int sourceId, int targetId) {}

  /** Returns the plan's entries that are complete, or whose target is no longer active. */
  Map<Integer, Integer> findObsoleteMoves() {
    Map<Integer, Integer> obsoleteTargets = new HashMap<>(plan.targetsByBucket());
    obsoleteTargets
        .entrySet()
        .removeIf(move -> isActive(move.getValue()) && !isComplete(move.getKey(), move.getValue()));
    return obsoleteTargets;
  }

  /** Returns the shards that run an attempt which the plan does not ask for. */
  Set<Integer> findSourcesToCancel() {
    Set<Integer> sourceIds = new HashSet<>();
    reports.forEach(
        (sourceId, report) -> {
          for (BucketReport.Progress attempt : report.moves()) {
            if (report.owned().stream()
                .map(BucketOwner::bucket)
                .filter(attempt.buckets()::contains)
                .anyMatch(
                    bucket -> plan.paused() || !plan.hasMove(bucket, attempt.targetShardId()))) {
              sourceIds.add(sourceId);
            }
          }
        });
    return sourceIds;
  }

  /**
   * Returns the buckets to request for each pair: running pairs, and up to {@code maxNewPairCount}
   * new ones while neither shard takes part in {@code maxPairsPerShard}. The busiest sources come
   * first.
   */
  Map<ShardPair, BucketSet> selectAttempts(
      int maxPairsPerShard, int maxNewPairCount, Map<Integer, Double> loadsByShard) {
    if (plan.paused()) {
      return Map.of();
    }
    Set<ShardPair> runningPairs = new HashSet<>();
    reports.forEach(
        (sourceId, report) ->
            report
                .moves()
                .forEach(
                    attempt -> runningPairs.add(new ShardPair(sourceId, attempt.targetShardId()))));
    int oldPairCount = runningPairs.size();
    Map<ShardPair, BucketSet> selected = new LinkedHashMap<>();
    groupPendingBuckets(loadsByShard)
        .forEach(
            (pair, buckets) -> {
              if (runningPairs.contains(pair)
                  || runningPairs.size() - oldPairCount < maxNewPairCount
                      && Math.max(
                              countPairs(runningPairs, pair.sourceId()),
                              countPairs(runningPairs, pair.targetId()))
                          < maxPairsPerShard) {
                runningPairs.add(pair);
                selected.put(pair, buckets);
              }
            });
    return selected;
  }

  boolean isRunning(ShardPair pair, BucketSet buckets, int maxRowsPerSecond) {
    BucketReport report = reports.get(pair.sourceId());
    return report != null
        && report.moves().stream()
            .anyMatch(
                attempt ->
                    attempt.targetShardId() == pair.targetId()
                        && attempt.buckets().containsAll(buckets)
                        && attempt.maxRowsPerSecond() == maxRowsPerSecond);
  }

  private Map<ShardPair, BucketSet> groupPendingBuckets(Map<Integer, Double> loadsByShard) {
    Set<Integer> cancelledSourceIds = findSourcesToCancel();
    Map<ShardPair, BucketSet> bucketsByPair = new LinkedHashMap<>();
    Map<Integer, Integer> targets =
        new TreeMap<>(
            Comparator.<Integer>comparingDouble(
                    bucket -> -loadsByShard.getOrDefault(table.owners()[bucket], 0.0))
                .thenComparing(Comparator.naturalOrder()));
    targets.putAll(plan.targetsByBucket());
    targets.forEach(
        (bucket, targetId) -> {
          int sourceId = table.owners()[bucket];
          if (sourceId != targetId
              && isActive(targetId)
              && reports.containsKey(sourceId)
              && reports.containsKey(targetId)
              && !cancelledSourceIds.contains(sourceId)) {
            bucketsByPair.merge(
                new ShardPair(sourceId, targetId), BucketSet.of(bucket), BucketSet::union);
          }
        });
    return bucketsByPair;
  }

  private boolean isActive(int shardId) {
    return table
        .findShard(shardId)
        .filter(shard -> shard.state() == ShardInfo.State.ACTIVE)
        .isPresent();
  }

  private boolean isComplete(int bucket, int targetId) {
    BucketReport report = reports.get(targetId);
    return report != null
        && report.owned().contains(table.getOwner(bucket))
        && report.moves().stream().noneMatch(attempt -> attempt.buckets().contains(bucket));
  }

  private static long countPairs(Set<ShardPair> pairs, int shardId) {
    return pairs.stream()
        .filter(pair -> pair.sourceId() == shardId || pair.targetId() == shardId)
        .count();
  }
}
