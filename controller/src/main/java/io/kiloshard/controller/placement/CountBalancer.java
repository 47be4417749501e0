package io.kiloshard.controller.placement;

import static java.util.Objects.requireNonNull;

import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.routing.RoutingTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Plans the fewest bucket moves that even out the active shards' bucket counts. Among such plans it
 * prefers moves within an agent, which use no network and leave the agent's cached pages valid.
 */
final class CountBalancer {
  private final int[] owners;
  private final int[] balancedBuckets;
  private final Set<Integer> pinnedBuckets;
  private final Map<Integer, String> agentNames = new HashMap<>();
  private final Map<Integer, Integer> bucketCounts = new HashMap<>();

  /** The bucket count that each active shard has after the moves. */
  private final Map<Integer, Integer> quotas = new TreeMap<>();

  private CountBalancer(RoutingTable table, MovePlan plan) {
    owners = plan.computeFinalOwners(table);
    balancedBuckets = plan.listBalancedBuckets(table);
    pinnedBuckets = plan.pinnedBuckets();
    table.shards().forEach(shard -> agentNames.put(shard.id(), shard.getPrimaryNode().agentName()));
    for (int bucket : balancedBuckets) {
      bucketCounts.merge(owners[bucket], 1, Integer::sum);
    }
    for (int shardId : plan.listBalancedShardIds(table)) {
      quotas.put(shardId, getBucketCount(shardId));
    }
  }

  /** Returns the target of each bucket that must move after the moves of {@code plan}. */
  static Map<Integer, Integer> planRebalance(RoutingTable table, MovePlan plan) {
    var balancer = new CountBalancer(table, plan);
    balancer.quotas.replaceAll((shardId, _) -> plan.listPinnedBuckets(table, shardId).size());
    return balancer.planMoves();
  }

  /** Like {@link #planRebalance}, but moves only the buckets of shards that are not active. */
  static Map<Integer, Integer> planDrain(RoutingTable table, MovePlan plan) {
    return new CountBalancer(table, plan).planMoves();
  }

  /**
   * Each shard keeps its pinned and then its lowest buckets, so bucket 0 and its unsharded tables
   * move last.
   */
  private Map<Integer, Integer> planMoves() {
    if (quotas.isEmpty()) {
      return Map.of();
    }
    raiseQuotas();
    Map<Integer, Integer> deficits = new TreeMap<>(quotas);
    List<Integer> surplusBuckets = new ArrayList<>();
    pinnedBuckets.forEach(bucket -> tryReduceDeficit(deficits, owners[bucket]));
    for (int bucket : balancedBuckets) {
      if (!pinnedBuckets.contains(bucket) && !tryReduceDeficit(deficits, owners[bucket])) {
        surplusBuckets.add(bucket);
      }
    }
    // Every pair of source and target costs a table scan, so a source's buckets stay together.
    surplusBuckets.sort(Comparator.comparingInt(bucket -> owners[bucket]));
    Map<Integer, Integer> targets = new TreeMap<>();
    for (boolean mayChangeAgent : List.of(false, true)) {
      for (int targetId : quotas.keySet()) {
        for (int bucket : surplusBuckets) {
          if (!targets.containsKey(bucket)
              && (mayChangeAgent || getAgentName(owners[bucket]).equals(getAgentName(targetId)))
              && tryReduceDeficit(deficits, targetId)) {
            targets.put(bucket, targetId);
          }
        }
      }
    }
    return targets;
  }

  /** Raises the lowest quotas until they cover all buckets. */
  private void raiseQuotas() {
    Map<String, Integer> deficitsByAgent = new HashMap<>();
    agentNames.forEach(
        (shardId, agentName) ->
            deficitsByAgent.merge(
                agentName,
                quotas.getOrDefault(shardId, 0) - getBucketCount(shardId),
                Integer::sum));
    Comparator<Map.Entry<Integer, Integer>> priority =
        Map.Entry.<Integer, Integer>comparingByValue()
            // A bucket that its shard may keep is one move less.
            .thenComparing(quota -> quota.getValue() >= getBucketCount(quota.getKey()))
            .thenComparing(quota -> deficitsByAgent.getOrDefault(getAgentName(quota.getKey()), 0));
    int quotaSum = quotas.values().stream().mapToInt(Integer::intValue).sum();
    for (; quotaSum < balancedBuckets.length; quotaSum++) {
      int shardId = Collections.min(quotas.entrySet(), priority).getKey();
      quotas.merge(shardId, 1, Integer::sum);
      deficitsByAgent.merge(getAgentName(shardId), 1, Integer::sum);
    }
  }

  private static boolean tryReduceDeficit(Map<Integer, Integer> deficits, int shardId) {
    if (deficits.getOrDefault(shardId, 0) == 0) {
      return false;
    }
    deficits.merge(shardId, -1, Integer::sum);
    return true;
  }

  private int getBucketCount(int shardId) {
    return bucketCounts.getOrDefault(shardId, 0);
  }

  private String getAgentName(int shardId) {
    return requireNonNull(agentNames.get(shardId));
  }
}
