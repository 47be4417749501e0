package io.kiloshard.controller.placement;

import static io.kiloshard.controller.placement.CountBalancerTest.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.kiloshard.controller.placement.PlacementPlanner.Criterion;
import io.kiloshard.controller.placement.PlacementPlanner.Placement;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.shard.LoadReport.ShardLoad;
import io.kiloshard.core.shard.ShardCapacity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
  private static final long GIGABYTE = 1L << 30;

  @Property(tries = 30, seed = "1")
  void reachesTheBoundAndStaysThereUnderNoise(
      @ForAll @IntRange(min = 2, max = 128) int shardCount,
      @ForAll @IntRange(max = 8) int newShardCount,
      @ForAll long seed) {
    var random = new Random(seed);
    ClusterLoad load = createZipfLoad(random.nextLong());
    RoutingTable initial = createTable(shardCount, newShardCount);

    RoutingTable table = applyPlacement(initial, planRebalance(initial, load));

    double heaviestBucket =
        Arrays.stream(load.statementCounts()).max().orElseThrow()
            / load.getTotalCount()
            * table.shards().size();
    assertThat(computeMaxLoad(table, load)).isLessThan(1.2 * Math.max(1, heaviestBucket));
    assertThat(planRebalance(table, load).targetsByBucket()).isEmpty();
    var movedBuckets = new ArrayList<Integer>();
    for (int round = 0; round < 20; round++) {
      double[] counts = load.statementCounts().clone();
      Arrays.setAll(counts, bucket -> counts[bucket] * random.nextDouble(0.95, 1.05));
      Placement placement = planRebalance(table, new ClusterLoad(counts, 60, Map.of()));
      table = applyPlacement(table, placement);
      movedBuckets.addAll(placement.targetsByBucket().keySet());
    }
    assertThat(movedBuckets).doesNotHaveDuplicates();
  }

  @Property(tries = 20, seed = "1")
  void keepsPinnedBucketsAndBalancesTheOtherShards(
      @ForAll @IntRange(min = 2, max = 16) int shardCount,
      @ForAll Criterion criterion,
      @ForAll long seed) {
    RoutingTable initial = createTable(shardCount, 2);
    double[] counts = createZipfLoad(seed).statementCounts();
    counts[5] = 100_000_000;
    var load = new ClusterLoad(counts, 60, Map.of());
    int dedicatedId = shardCount;
    MovePlan plan = MovePlan.EMPTY.withMoves(Map.of(5, dedicatedId)).withPin(5, true);
    for (int bucket = Buckets.COUNT - 100; bucket < Buckets.COUNT; bucket++) {
      plan = plan.withPin(bucket, true);
    }

    Placement placement = new PlacementPlanner(initial, plan, load).planRebalance(criterion);

    assertThat(placement.targetsByBucket().keySet())
        .doesNotContainAnyElementsOf(plan.pinnedBuckets());
    assertThat(placement.targetsByBucket()).doesNotContainValue(dedicatedId);
    int[] owners = plan.withMoves(placement.targetsByBucket()).computeFinalOwners(initial);
    var totals = new HashMap<Integer, Double>();
    for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
      totals.merge(owners[bucket], criterion == Criterion.LOAD ? counts[bucket] : 1, Double::sum);
    }
    totals.remove(dedicatedId);
    double mean = totals.values().stream().mapToDouble(total -> total).sum() / (shardCount + 1);
    assertThat(Collections.max(totals.values()))
        .isLessThan(criterion == Criterion.LOAD ? 1.2 * mean : mean + 1);
  }

  @Test
  void leavesAShardMorePinnedBucketsThanItsShare() {
    RoutingTable table = createTable(1, 3);
    MovePlan plan = MovePlan.EMPTY;
    for (int bucket = 424; bucket < Buckets.COUNT; bucket++) {
      plan = plan.withPin(bucket, true);
    }

    assertThat(
            new PlacementPlanner(table, plan, ClusterLoad.NONE)
                .planRebalance(null)
                .targetsByBucket())
        .hasSize(424)
        .doesNotContainKey(424);
  }

  @Test
  void growthMovesBucketsOnlyToTheNewShardsWhateverTheSpeeds() {
    double[] counts = createZipfLoad(1).statementCounts();
    var reports = new HashMap<Integer, ShardCapacity>();
    for (int shardId = 0; shardId < 72; shardId++) {
      reports.put(shardId, createReport(shardId % 5 == 0 ? 8000 : 2000, 100));
    }
    RoutingTable table = createTable(64, 8);

    Placement placement =
        PlacementPlanner.planGrowth(table, MovePlan.EMPTY, new ClusterLoad(counts, 60, reports));

    assertThat(placement.targetsByBucket().values())
        .allMatch(shardId -> shardId >= 64)
        .hasSizeBetween(112, 140);
    var load = new ClusterLoad(counts, 60, Map.of());
    assertThat(placement).isEqualTo(PlacementPlanner.planGrowth(table, MovePlan.EMPTY, load));
    assertThat(computeMaxLoad(applyPlacement(table, placement), load)).isLessThan(1.2);
  }

  @Test
  void movesNoBucketToASlowMachine() {
    ClusterLoad load = createZipfLoad(1);
    RoutingTable table = createTable(64, 0);
    int targetId = planRebalance(table, load).targetsByBucket().values().iterator().next();
    String agentName = table.findShard(targetId).orElseThrow().getPrimaryNode().agentName();

    Placement placement =
        new PlacementPlanner(table, MovePlan.EMPTY, load)
            .excludeAgents(Set.of(agentName))
            .planRebalance(null);

    assertThat(placement.targetsByBucket()).isNotEmpty().doesNotContainValue(targetId);
  }

  @Test
  void growsTo72ShardsWithFewMoreMovesThanByCount() {
    ClusterLoad load = createZipfLoad(1);
    RoutingTable table = createTable(64, 8);
    Placement byCount =
        new PlacementPlanner(table, MovePlan.EMPTY, load).planRebalance(Criterion.COUNT);
    Placement byLoad = planRebalance(table, load);
    assertThat(computeMaxLoad(applyPlacement(table, byCount), load)).isGreaterThan(1.6);
    assertThat(computeMaxLoad(applyPlacement(table, byLoad), load)).isLessThan(1.2);
    assertThat(byLoad.targetsByBucket()).hasSizeLessThan(3 * byCount.targetsByBucket().size() / 2);
  }

  @Test
  void separatesTwoHotBucketsWithOneMove() {
    double[] counts = new double[Buckets.COUNT];
    counts[2] = counts[4] = 50_000;

    assertThat(
            planRebalance(createTable(2, 0), new ClusterLoad(counts, 60, Map.of()))
                .targetsByBucket())
        .isEqualTo(Map.of(2, 1));
  }

  @Test
  void keepsTheHomeBucketOnItsShard() {
    double[] counts = new double[Buckets.COUNT];
    counts[Buckets.HOME_BUCKET] = counts[2] = 50_000;

    assertThat(
            planRebalance(createTable(2, 0), new ClusterLoad(counts, 60, Map.of()))
                .targetsByBucket())
        .isEqualTo(Map.of(2, 1));
  }

  @Test
  void givesASlowShardLessAndIgnoresNoise() {
    RoutingTable table = createTable(4, 0);
    ClusterLoad load =
        createUniformLoad(
            List.of(
                createReport(2000, 100),
                createReport(2500, 100),
                createReport(1700, 100),
                createReport(8000, 100)));

    RoutingTable balanced = applyPlacement(table, planRebalance(table, load));

    assertThat(balanced.getBuckets(3).size()).isBetween(80, 110);
    assertThat(balanced.getBuckets(1).size()).isCloseTo(balanced.getBuckets(2).size(), within(25));
  }

  @Property(tries = 10, seed = "1")
  void relievesFiveSlowMachinesOf64WithFewMoves(@ForAll long seed) {
    RoutingTable table = createTableOnSeparateHosts(64);
    Set<Integer> slowIds = Set.of(1, 14, 25, 45, 53);
    var reports = new HashMap<Integer, ShardCapacity>();
    for (int shardId = 0; shardId < 64; shardId++) {
      reports.put(shardId, createReport(slowIds.contains(shardId) ? 5000 : 2000, 100));
    }
    var load = new ClusterLoad(createZipfLoad(seed).statementCounts(), 60, reports);

    Placement placement = planRebalance(table, load);

    RoutingTable balanced = applyPlacement(table, placement);
    // A bucket cannot be divided, and a healthy machine has a capacity of 64 / 61.
    double heaviestBucket =
        Arrays.stream(load.statementCounts()).max().orElseThrow() / load.getTotalCount() * 61;
    assertThat(computeMaxLoad(table, load)).isGreaterThan(2.3);
    assertThat(computeMaxLoad(balanced, load)).isLessThan(1.13 * Math.max(1, heaviestBucket));
    Map<Integer, Double> loads = load.computeRelativeLoads(balanced);
    assertThat(slowIds).allSatisfy(id -> assertThat(loads.get(id)).isBetween(0.85, 1.05));
    assertThat(placement.targetsByBucket()).hasSizeLessThanOrEqualTo(80);
    // The slow shards give up about 40 buckets, and scan their tables for each target.
    assertThat(
            placement.targetsByBucket().entrySet().stream()
                .map(move -> List.of(table.owners()[move.getKey()], move.getValue()))
                .filter(pair -> slowIds.contains(pair.getFirst()))
                .distinct())
        .hasSizeLessThanOrEqualTo(30);
    assertThat(planRebalance(balanced, load).targetsByBucket()).isEmpty();
  }

  @Test
  void preemptedProbesDoNotMakeTheShardsOfOneHostUnequal() {
    ClusterLoad load =
        createUniformLoad(
            List.of(
                new ShardCapacity(8, List.of(2, 2, 2, 2, 2, 2, 2, 9, 9, 9), 0, null, 0, 0),
                new ShardCapacity(8, List.of(2, 2, 2, 2, 9, 9, 9, 9, 9, 9), 0, null, 0, 0)));

    assertThat(load.computeCapacities(createTable(2, 0)).values()).containsExactly(1.0, 1.0);
  }

  @Test
  void staysWithinTheFreeSpace() {
    RoutingTable table = createTable(2, 1);
    ClusterLoad load =
        createUniformLoad(
            List.of(createReport(2000, 0), createReport(2000, 0), createReport(2000, 100)));

    for (Criterion criterion : Criterion.values()) {
      Placement placement =
          new PlacementPlanner(table, MovePlan.EMPTY, load).planRebalance(criterion);
      assertThat(placement.targetsByBucket().values()).hasSize(60).containsOnly(2);
      assertThat(placement.isDiskLimited()).isTrue();
    }
  }

  @Test
  void drainsAwayFromTheBusiestShard() {
    RoutingTable initial = createTable(3, 0);
    RoutingTable table =
        initial.withShard(initial.shards().getLast().withState(ShardInfo.State.DRAINING));
    double[] counts = new double[Buckets.COUNT];
    counts[3] = 100_000;

    Placement placement =
        new PlacementPlanner(table, MovePlan.EMPTY, new ClusterLoad(counts, 60, Map.of()))
            .planDrain();

    assertThat(placement.targetsByBucket().values()).hasSize(341).containsOnly(1);
  }

  @Test
  void usesCountsWithoutLoad() {
    RoutingTable table = createTable(3, 1);

    assertThat(planRebalance(table, ClusterLoad.NONE).targetsByBucket())
        .isEqualTo(CountBalancer.planRebalance(table, MovePlan.EMPTY));
    assertThatThrownBy(
            () ->
                new PlacementPlanner(table, MovePlan.EMPTY, ClusterLoad.NONE)
                    .planRebalance(Criterion.LOAD))
        .hasMessageContaining("0 were measured");
  }

  @Test
  void keepsABucketsRateThroughARestartAndAMove() {
    RoutingTable table = createTable(2, 0);
    RoutingTable moved = table.withOwners(List.of(new BucketOwner(0, 1, 2)));

    ClusterLoad load =
        LoadMonitor.addSample(
            ClusterLoad.NONE, table, createCounters(0, 0), createCounters(200, 0), 2);
    load = LoadMonitor.addSample(load, table, createCounters(200, 0), createCounters(5, 0), 2);
    load = LoadMonitor.addSample(load, table, createCounters(5, 0), Map.of(), 2);
    load = LoadMonitor.addSample(load, moved, createCounters(5, 0), createCounters(5, 200), 2);

    assertThat(load.computeRate(BucketSet.of(0))).isCloseTo(100, within(0.01));
  }

  private static RoutingTable createTableOnSeparateHosts(int shardCount) {
    var shards = new ArrayList<ShardInfo>();
    for (int id = 0; id < shardCount; id++) {
      var address = new Address("host-" + id, 1);
      var node = new ShardNode("shard-" + id, address, null, "agent-" + id, address);
      shards.add(
          ShardInfo.createInitial(id, node.name(), "identity", List.of(node))
              .withState(ShardInfo.State.ACTIVE));
    }
    return RoutingTable.createInitial(shards);
  }

  private static Map<Integer, ShardLoad> createCounters(long first, long second) {
    return Map.of(
        0, new ShardLoad(first, Map.of(0, first), createReport(2000, 100)),
        1, new ShardLoad(second, Map.of(0, second), createReport(2000, 100)));
  }

  /** The benchmark's 500,000 buyers, with 10 million statements. */
  private static ClusterLoad createZipfLoad(long seed) {
    var random = new Random(seed);
    double[] counts = new double[Buckets.COUNT];
    for (int rank = 1; rank <= 500_000; rank++) {
      counts[random.nextInt(Buckets.COUNT)] += 155_000 * Math.pow(rank + 0.2, -0.8);
    }
    return new ClusterLoad(counts, 60, Map.of());
  }

  private static ClusterLoad createUniformLoad(List<ShardCapacity> reports) {
    double[] counts = new double[Buckets.COUNT];
    Arrays.fill(counts, 10_000);
    var reportsByShard = new HashMap<Integer, ShardCapacity>();
    reports.forEach(report -> reportsByShard.put(reportsByShard.size(), report));
    return new ClusterLoad(counts, 60, reportsByShard);
  }

  private static ShardCapacity createReport(int probeMicros, long freeGigabytes) {
    return new ShardCapacity(
        8,
        Collections.nCopies(15, probeMicros),
        freeGigabytes == 0 ? 512 * GIGABYTE : 0,
        new ShardCapacity.Volume("volume-" + freeGigabytes, freeGigabytes * GIGABYTE),
        0,
        0);
  }

  private static Placement planRebalance(RoutingTable table, ClusterLoad load) {
    return new PlacementPlanner(table, MovePlan.EMPTY, load).planRebalance(null);
  }

  private static RoutingTable applyPlacement(RoutingTable table, Placement placement) {
    return table.withOwners(
        placement.targetsByBucket().entrySet().stream()
            .map(
                move ->
                    new BucketOwner(
                        move.getKey(), move.getValue(), table.epochs()[move.getKey()] + 1))
            .toList());
  }

  private static double computeMaxLoad(RoutingTable table, ClusterLoad load) {
    return Collections.max(load.computeRelativeLoads(table).values());
  }
}
