package io.kiloshard.controller.placement;

import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the moves that follow those of a {@link MovePlan}. A shard's utilization is the weight of
 * its buckets for its capacity, and 1 on average. See journal/placement-by-load.md.
 */
public final class PlacementPlanner {
  /** What a rebalance evens out. */
  public enum Criterion {
    LOAD,
    COUNT
  }

  /**
   * The target of each bucket to move.
   *
   * @param isDiskLimited whether a bucket stays because its target lacks space
   */
  public record Placement(
      Map<Integer, Integer> targetsByBucket, Criterion criterion, boolean isDiskLimited) {}

  // The recent statements that planning by load needs by default, and on request.
  private static final int DEFAULT_MIN_STATEMENT_COUNT = 10_000;
  private static final int MIN_STATEMENT_COUNT = 1000;

  /** The weight of an idle bucket, which still has rows, as a share of the mean. */
  private static final double IDLE_WEIGHT = 0.1;

  // A shard is relieved from the first factor down to the second. The gap prevents oscillation.
  private static final double START_TOLERANCE = 1.1;
  private static final double STOP_TOLERANCE = 1.03;

  /** A move must gain this share of a mean bucket's weight. */
  private static final double MIN_GAIN = 0.25;

  private final RoutingTable table;
  private final MovePlan plan;

  /** The recent statements, without those of shards that have only pinned buckets. */
  private final double statementCount;

  private final int[] initialOwners;
  private final int[] owners;
  private final List<Integer> balancedIds;
  private final DiskBudget disks;
  private final double[] weights = new double[Buckets.COUNT];
  private final Map<Integer, Double> capacities;
  private final Map<Integer, Double> weightsByShard = new HashMap<>();
  private final Map<Integer, String> agentNames = new HashMap<>();
  private List<Integer> targetIds;
  private boolean isDiskLimited;

  public PlacementPlanner(RoutingTable table, MovePlan plan, ClusterLoad load) {
    this.table = table;
    this.plan = plan;
    initialOwners = plan.computeFinalOwners(table);
    owners = table.owners().clone();
    balancedIds = plan.listBalancedShardIds(table);
    targetIds = balancedIds;
    int[] balancedBuckets = plan.listBalancedBuckets(table);
    statementCount =
        Arrays.stream(balancedBuckets).mapToDouble(bucket -> load.statementCounts()[bucket]).sum();
    disks = new DiskBudget(table, load);
    capacities = load.computeCapacities(table);
    table.shards().forEach(shard -> agentNames.put(shard.id(), shard.getPrimaryNode().agentName()));
    double totalCapacity = balancedIds.stream().mapToDouble(this::getCapacity).sum();
    for (int bucket : balancedBuckets) {
      double share =
          load.statementCounts()[bucket] / Math.max(1, statementCount)
              + IDLE_WEIGHT / balancedBuckets.length;
      weights[bucket] = share / (1 + IDLE_WEIGHT) * totalCapacity;
      weightsByShard.merge(owners[bucket], weights[bucket], Double::sum);
    }
    plan.targetsByBucket().forEach(this::assignBucket);
  }

  /**
   * Keeps a plan by load from relieving a shard into one whose agent is in {@code slowAgentNames}.
   */
  public PlacementPlanner excludeAgents(Set<String> slowAgentNames) {
    List<Integer> healthyIds =
        targetIds.stream().filter(id -> !slowAgentNames.contains(agentNames.get(id))).toList();
    targetIds = healthyIds.isEmpty() ? targetIds : healthyIds;
    return this;
  }

  /** A null {@code criterion} selects the load if enough has been measured, otherwise the count. */
  public Placement planRebalance(@Nullable Criterion criterion) {
    if (criterion == Criterion.LOAD && statementCount < MIN_STATEMENT_COUNT) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "planning by load needs %d recent statements on single buckets, but %.0f were measured"
              .formatted(MIN_STATEMENT_COUNT, statementCount));
    }
    Map<Integer, Integer> countMoves = CountBalancer.planRebalance(table, plan);
    if (Objects.requireNonNullElseGet(criterion, this::selectCriterion) == Criterion.COUNT) {
      return finishByCount(countMoves);
    }
    drainShards();
    fillEmptyShards(countMoves);
    while (relieveBusiestShards()) {}
    return createPlacement(Criterion.LOAD);
  }

  /**
   * Plans for added shards. Under load it moves buckets only to those, and ignores the measured
   * speeds: they change within minutes on shared machines, and a new shard has few samples.
   */
  public static Placement planGrowth(RoutingTable table, MovePlan plan, ClusterLoad load) {
    var planner = new PlacementPlanner(table, plan, load.withoutSpeeds());
    if (planner.selectCriterion() == Criterion.COUNT || planner.listEmptyShardIds().isEmpty()) {
      return planner.planRebalance(null);
    }
    planner.targetIds = planner.listEmptyShardIds();
    planner.fillEmptyShards(CountBalancer.planRebalance(table, plan));
    while (planner.relieveBusiestShards()) {}
    return planner.createPlacement(Criterion.LOAD);
  }

  private List<Integer> listEmptyShardIds() {
    return balancedIds.stream().filter(id -> listBuckets(id).findAny().isEmpty()).toList();
  }

  /**
   * A new shard takes its share of the data too, so only the choice of buckets follows the load.
   */
  private void fillEmptyShards(Map<Integer, Integer> countMoves) {
    List<Integer> emptyIds = listEmptyShardIds();
    countMoves.forEach(
        (bucket, targetId) -> {
          if (emptyIds.contains(targetId) && !isMoved(bucket)) {
            tryAssignBucket(bucket, targetId);
          }
        });
    while (exchangeMovedBuckets()) {}
    emptyIds.forEach(this::fillShard);
  }

  /** Moves only the buckets of shards that are not active. */
  public Placement planDrain() {
    if (selectCriterion() == Criterion.COUNT) {
      return finishByCount(CountBalancer.planDrain(table, plan));
    }
    drainShards();
    return createPlacement(Criterion.LOAD);
  }

  private Criterion selectCriterion() {
    return statementCount < DEFAULT_MIN_STATEMENT_COUNT ? Criterion.COUNT : Criterion.LOAD;
  }

  private Placement finishByCount(Map<Integer, Integer> countMoves) {
    countMoves.forEach(this::tryAssignBucket);
    drainShards();
    return createPlacement(Criterion.COUNT);
  }

  private Placement createPlacement(Criterion criterion) {
    var targets = new TreeMap<Integer, Integer>();
    IntStream.range(0, Buckets.COUNT)
        .filter(this::isMoved)
        .forEach(bucket -> targets.put(bucket, owners[bucket]));
    return new Placement(targets, criterion, isDiskLimited);
  }

  /** Places the heaviest bucket first, where it gives the lowest utilization. */
  private void drainShards() {
    IntStream.range(0, Buckets.COUNT)
        .filter(bucket -> !balancedIds.contains(owners[bucket]) && !isPinned(bucket))
        .boxed()
        .sorted(Comparator.comparingDouble(bucket -> -weights[bucket]))
        .toList()
        .forEach(
            bucket ->
                findTarget(bucket, Set.of()).ifPresent(targetId -> assignBucket(bucket, targetId)));
  }

  /** Lets another bucket of the same source take a move's place, if that evens the two shards. */
  private boolean exchangeMovedBuckets() {
    boolean hasChanged = false;
    for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
      int sourceId = initialOwners[bucket];
      int targetId = owners[bucket];
      if (sourceId == targetId || !balancedIds.contains(sourceId)) {
        continue;
      }
      double idealWeight = weights[bucket] + computeEveningWeight(sourceId, targetId);
      int best = bucket;
      double bestDistance = Math.abs(weights[bucket] - idealWeight) - computeMinGain();
      for (int other : listBuckets(sourceId).toArray()) {
        double distance = Math.abs(weights[other] - idealWeight);
        if (distance < bestDistance && mayMoveForLoad(other) && !isMoved(other)) {
          best = other;
          bestDistance = distance;
        }
      }
      if (best != bucket) {
        assignBucket(bucket, sourceId);
        hasChanged |= tryAssignBucket(best, targetId);
      }
    }
    return hasChanged;
  }

  /** Gives a new shard with spare capacity further buckets of the busiest shards. */
  private void fillShard(int shardId) {
    while (getUtilization(shardId) * STOP_TOLERANCE < 1
        && listBusiestFirst().stream()
            .filter(sourceId -> getUtilization(sourceId) > 1)
            .anyMatch(sourceId -> tryBestMove(sourceId, Optional.of(shardId)))) {}
  }

  private boolean relieveBusiestShards() {
    boolean hasChanged = false;
    double maxCapacity = balancedIds.stream().mapToDouble(this::getCapacity).max().orElse(1);
    for (int shardId : listBusiestFirst()) {
      // No placement is better than the shard's heaviest bucket alone on the fastest shard.
      double bound =
          Math.max(
              1,
              listBuckets(shardId).mapToDouble(bucket -> weights[bucket]).max().orElse(0)
                  / maxCapacity);
      // Statements arrive by chance, so this is three standard deviations of the measurement.
      double noise = 3 / Math.sqrt(Math.max(1, statementCount / balancedIds.size()));
      // A shard that this plan has loaded must not end close to the first factor either.
      if (getUtilization(shardId) > bound * (START_TOLERANCE + noise)
          || listBuckets(shardId).anyMatch(this::isMoved)) {
        while (getUtilization(shardId) > bound * STOP_TOLERANCE
            && tryBestMove(shardId, Optional.empty())) {
          hasChanged = true;
        }
      }
    }
    return hasChanged;
  }

  /** Makes the move from {@code sourceId} that leaves the busier of its two shards lowest. */
  private boolean tryBestMove(int sourceId, Optional<Integer> requiredTargetId) {
    int bestBucket = -1;
    int bestTargetId = -1;
    Set<Integer> pairedIds = listTargetIds(sourceId);
    double bestUtilization = getUtilization(sourceId) - computeMinGain() / getCapacity(sourceId);
    for (int bucket : listBuckets(sourceId).filter(this::mayMoveForLoad).toArray()) {
      int targetId =
          requiredTargetId.isEmpty()
              ? findTarget(bucket, pairedIds).orElse(sourceId)
              : requiredTargetId.filter(id -> hasSpace(bucket, id)).orElse(sourceId);
      double utilization =
          Math.max(
              predictUtilization(sourceId, -weights[bucket]),
              predictUtilization(targetId, weights[bucket]));
      if (utilization < bestUtilization) {
        bestBucket = bucket;
        bestTargetId = targetId;
        bestUtilization = utilization;
      }
    }
    return bestBucket >= 0 && tryAssignBucket(bestBucket, bestTargetId);
  }

  private Set<Integer> listTargetIds(int sourceId) {
    return IntStream.range(0, Buckets.COUNT)
        .filter(bucket -> initialOwners[bucket] == sourceId && isMoved(bucket))
        .mapToObj(bucket -> owners[bucket])
        .collect(Collectors.toSet());
  }

  /**
   * Returns the shard with space on which the bucket gives the lowest utilization. It prefers no
   * move at all; then one of {@code pairedIds}, because the source scans its tables twice for each
   * target; then a move within an agent, which keeps the agent's cached pages valid.
   */
  private Optional<Integer> findTarget(int bucket, Set<Integer> pairedIds) {
    int sourceId = initialOwners[bucket];
    return targetIds.stream()
        .filter(id -> id != owners[bucket] && hasSpace(bucket, id))
        .min(
            Comparator.comparingDouble(
                id -> {
                  double utilization = predictUtilization(id, weights[bucket]);
                  boolean isSameAgent =
                      Objects.equals(agentNames.get(id), agentNames.get(sourceId));
                  boolean isPairUsable = pairedIds.contains(id) && utilization <= 1;
                  double preference =
                      id == sourceId
                          ? 1
                          : isPairUsable ? 0.5 : isSameAgent ? STOP_TOLERANCE - 1 : 0;
                  return utilization <= STOP_TOLERANCE ? utilization - preference : utilization;
                }));
  }

  /** Returns the weight whose move would give both shards the same utilization. */
  private double computeEveningWeight(int sourceId, int targetId) {
    return (getUtilization(sourceId) - getUtilization(targetId))
        / (1 / getCapacity(sourceId) + 1 / getCapacity(targetId));
  }

  private double computeMinGain() {
    return MIN_GAIN * balancedIds.size() / Buckets.COUNT;
  }

  private boolean hasSpace(int bucket, int shardId) {
    boolean hasSpace = disks.hasSpace(bucket, shardId);
    isDiskLimited |= !hasSpace && getUtilization(shardId) < 1;
    return hasSpace;
  }

  private boolean tryAssignBucket(int bucket, int shardId) {
    if (!disks.hasSpace(bucket, shardId)) {
      isDiskLimited = true;
      return false;
    }
    assignBucket(bucket, shardId);
    return true;
  }

  private void assignBucket(int bucket, int shardId) {
    disks.recordMove(bucket, owners[bucket], shardId);
    weightsByShard.merge(owners[bucket], -weights[bucket], Double::sum);
    weightsByShard.merge(shardId, weights[bucket], Double::sum);
    owners[bucket] = shardId;
  }

  private boolean isPinned(int bucket) {
    return plan.pinnedBuckets().contains(bucket);
  }

  /** A move of the home bucket would change the OIDs that clients see. */
  private boolean mayMoveForLoad(int bucket) {
    return bucket != Buckets.HOME_BUCKET && !isPinned(bucket);
  }

  private boolean isMoved(int bucket) {
    return owners[bucket] != initialOwners[bucket];
  }

  private IntStream listBuckets(int shardId) {
    return IntStream.range(0, Buckets.COUNT).filter(bucket -> owners[bucket] == shardId);
  }

  private List<Integer> listBusiestFirst() {
    return balancedIds.stream()
        .sorted(Comparator.comparingDouble(id -> -getUtilization(id)))
        .toList();
  }

  private double getUtilization(int shardId) {
    return predictUtilization(shardId, 0);
  }

  private double predictUtilization(int shardId, double addedWeight) {
    return (weightsByShard.getOrDefault(shardId, 0.0) + addedWeight) / getCapacity(shardId);
  }

  private double getCapacity(int shardId) {
    return capacities.getOrDefault(shardId, 1.0);
  }
}
