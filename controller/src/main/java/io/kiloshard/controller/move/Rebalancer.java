package io.kiloshard.controller.move;

import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Plans the fewest bucket moves that even out the active shards' bucket counts. */
public final class Rebalancer {
  private Rebalancer() {}

  /** Returns the target of each bucket that must move after the moves of {@code plan}. */
  public static Map<Integer, Integer> planRebalance(RoutingTable table, MovePlan plan) {
    int[] owners = plan.computeFinalOwners(table);
    Map<Integer, Integer> bucketCounts = countActiveBuckets(table, owners);
    // The fullest shards keep the remainder, since each such bucket is one move less.
    List<Integer> shardIds =
        bucketCounts.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(Map.Entry::getKey)
            .toList();
    Map<Integer, Integer> quotas = new TreeMap<>();
    for (int index = 0; index < shardIds.size(); index++) {
      quotas.put(shardIds.get(index), Math.ceilDiv(Buckets.COUNT - index, shardIds.size()));
    }
    return assignBuckets(owners, quotas);
  }

  /** Like {@link #planRebalance}, but moves only the buckets of shards that are not active. */
  static Map<Integer, Integer> planDrain(RoutingTable table, MovePlan plan) {
    int[] owners = plan.computeFinalOwners(table);
    Map<Integer, Integer> quotas = countActiveBuckets(table, owners);
    for (int owner : owners) {
      if (!quotas.containsKey(owner)) {
        quotas.merge(
            Collections.min(quotas.entrySet(), Map.Entry.comparingByValue()).getKey(),
            1,
            Integer::sum);
      }
    }
    return assignBuckets(owners, quotas);
  }

  private static Map<Integer, Integer> countActiveBuckets(RoutingTable table, int[] owners) {
    Map<Integer, Integer> bucketCounts = new TreeMap<>();
    ClusterState.listShards(table, ShardInfo.State.ACTIVE)
        .forEach(shard -> bucketCounts.put(shard.id(), 0));
    for (int owner : owners) {
      bucketCounts.computeIfPresent(owner, (_, count) -> count + 1);
    }
    return bucketCounts;
  }

  /** Each shard keeps its lowest buckets, so bucket 0 and its unsharded tables move last. */
  private static Map<Integer, Integer> assignBuckets(int[] owners, Map<Integer, Integer> quotas) {
    Map<Integer, Integer> deficits = new TreeMap<>(quotas);
    List<Integer> surplusBuckets = new ArrayList<>();
    for (int bucket = 0; bucket < owners.length; bucket++) {
      if (deficits.getOrDefault(owners[bucket], 0) > 0) {
        deficits.merge(owners[bucket], -1, Integer::sum);
      } else {
        surplusBuckets.add(bucket);
      }
    }
    // Every pair of source and target costs a table scan, so a source's buckets stay together.
    Iterator<Integer> buckets =
        surplusBuckets.stream()
            .sorted(Comparator.comparingInt(bucket -> owners[bucket]))
            .iterator();
    Map<Integer, Integer> targets = new TreeMap<>();
    deficits.forEach(
        (shardId, deficit) -> {
          for (int index = 0; index < deficit; index++) {
            targets.put(buckets.next(), shardId);
          }
        });
    return targets;
  }
}
