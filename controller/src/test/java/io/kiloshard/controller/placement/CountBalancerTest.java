package io.kiloshard.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

public class CountBalancerTest {
  private static final int AGENT_COUNT = 2;

  @Property(tries = 200, seed = "1")
  void balancesWithFewestMoves(
      @ForAll @IntRange(min = 1, max = 300) int shardCount, @ForAll long seed) {
    var random = new Random(seed);
    RoutingTable table =
        createTable(shardCount, 0)
            .withOwners(
                IntStream.range(0, Buckets.COUNT)
                    .mapToObj(
                        bucket ->
                            new BucketOwner(
                                bucket, random.nextInt(1 + random.nextInt(shardCount)), 2))
                    .toList());

    Map<Integer, Integer> moves = CountBalancer.planRebalance(table, MovePlan.EMPTY);

    int floor = Buckets.COUNT / shardCount;
    assertThat(countBuckets(table, moves)).allMatch(count -> count == floor || count == floor + 1);
    List<Integer> initialCounts = countBuckets(table, Map.of());
    int missingCount = initialCounts.stream().mapToInt(count -> Math.max(0, floor - count)).sum();
    int excessCount =
        initialCounts.stream().mapToInt(count -> Math.max(0, count - floor - 1)).sum();
    assertThat(moves)
        .hasSize(Math.max(missingCount, excessCount))
        .doesNotContainKey(Buckets.HOME_BUCKET);
    assertThat(CountBalancer.planRebalance(table, MovePlan.EMPTY.withMoves(moves))).isEmpty();
  }

  @Test
  void movesEachSourceToOneTargetWhenGrowingFrom64To72() {
    RoutingTable table = createTable(64, 8);

    Map<Integer, Integer> moves = CountBalancer.planRebalance(table, MovePlan.EMPTY);

    assertThat(moves.values()).hasSize(8 * 14).allMatch(target -> target >= 64);
    assertThat(
            moves.entrySet().stream()
                .map(move -> List.of(table.owners()[move.getKey()], move.getValue()))
                .distinct())
        .hasSize(64);
  }

  @Test
  void changesAgentOnlyForBucketsThatItsShardsCannotKeep() {
    RoutingTable evenGrowth = createTable(64, 8);
    RoutingTable unevenGrowth = createTable(4, 1);
    RoutingTable initial = createTable(64, 0);
    RoutingTable draining =
        initial.withShard(initial.shards().getLast().withState(ShardInfo.State.DRAINING));

    assertThat(
            countAgentChanges(evenGrowth, CountBalancer.planRebalance(evenGrowth, MovePlan.EMPTY)))
        .isZero();
    assertThat(
            countAgentChanges(
                unevenGrowth, CountBalancer.planRebalance(unevenGrowth, MovePlan.EMPTY)))
        .isEqualTo(512 - 2 * 205);
    assertThat(countAgentChanges(draining, CountBalancer.planDrain(draining, MovePlan.EMPTY)))
        .isZero();
  }

  @Test
  void drainsOnlyTheDrainingShard() {
    RoutingTable initial = createTable(4, 2);
    RoutingTable table =
        initial.withShard(initial.shards().getFirst().withState(ShardInfo.State.DRAINING));

    assertThat(CountBalancer.planDrain(initial, MovePlan.EMPTY)).isEmpty();
    assertThat(countBuckets(table, CountBalancer.planDrain(table, MovePlan.EMPTY)))
        .containsExactly(0, 256, 256, 256, 128, 128);
  }

  /** Creates active shards, of which the last {@code emptyShardCount} own no bucket. */
  public static RoutingTable createTable(int owningShardCount, int emptyShardCount) {
    RoutingTable table =
        RoutingTable.createInitial(
            IntStream.range(0, owningShardCount).mapToObj(CountBalancerTest::createShard).toList());
    for (int index = 0; index < emptyShardCount; index++) {
      table = table.withShard(createShard(table.nextShardId()));
    }
    return table;
  }

  private static ShardInfo createShard(int id) {
    var address = new Address("localhost", 1);
    var node = new ShardNode("shard-" + id, address, null, "agent-" + id % AGENT_COUNT, address);
    return ShardInfo.createInitial(id, node.name(), "identity", List.of(node))
        .withState(ShardInfo.State.ACTIVE);
  }

  private static long countAgentChanges(RoutingTable table, Map<Integer, Integer> moves) {
    assertThat(moves).isNotEmpty();
    return moves.entrySet().stream()
        .filter(
            move -> table.owners()[move.getKey()] % AGENT_COUNT != move.getValue() % AGENT_COUNT)
        .count();
  }

  private static List<Integer> countBuckets(RoutingTable table, Map<Integer, Integer> moves) {
    int[] owners = MovePlan.EMPTY.withMoves(moves).computeFinalOwners(table);
    return table.shards().stream()
        .map(shard -> BucketSet.fromPredicate(bucket -> owners[bucket] == shard.id()).size())
        .toList();
  }
}
