package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PageServiceTest {
  @Property(tries = 300, seed = "1")
  void pagesReflectEveryAcknowledgedWrite(@ForAll long seed) {
    var random = new Random(seed);
    var simulation =
        new PageSimulation(
            random,
            1 + random.nextInt(12),
            random.nextBoolean() ? 3_000 : 1 << 20,
            random.nextInt(1 << random.nextInt(12)));
    int keyCount = 2 << random.nextInt(11);
    for (int step = 0; step < 2_000; step++) {
      if (step % 300 == 0) {
        simulation.runAllEvents();
        int bucket = random.nextInt(simulation.moves.getBucketCount());
        simulation.moves.startMove(
            bucket,
            (simulation.moves.getOwner(bucket) + 1) % simulation.shardPublishers.size(),
            false);
        simulation.runAllEvents();
        // This bucket stands for one that has moved to another agent.
        simulation.listedBuckets = BucketSet.ALL.subtract(BucketSet.of(random.nextInt(4)));
      }
      simulation.runRandomStep(keyCount);
    }
    simulation.runAllEvents();

    assertThat(simulation.pendingReadCount).isZero();
    assertThat(simulation.refusedReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Property(tries = 500, seed = "1")
  void pagesStayExactWhileBucketsMoveWithinAndBetweenAgents(@ForAll long seed) {
    var random = new Random(seed);
    var simulation =
        new PageSimulation(
            random,
            1 + random.nextInt(2),
            3 + random.nextInt(4),
            1 << 20,
            random.nextInt(1 << random.nextInt(8)));
    int keyCount = 2 << random.nextInt(5);
    for (int step = 0; step < 3_000; step++) {
      simulation.listedBuckets = simulation.moves.findFirstAgentBuckets();
      // Without reads, a bucket can leave and return before any listing is regrouped.
      if (step / 300 % 2 == 0 && !simulation.listedBuckets.isEmpty()) {
        simulation.runRandomStep(keyCount);
      } else if (random.nextInt(10) == 0) {
        simulation.startWrite(random.nextInt(keyCount), false, false);
      }
      if (random.nextInt(20) == 0) {
        simulation.moves.startRandomMove();
      }
      simulation.runEvent();
    }
    simulation.runAllEvents();

    assertThat(simulation.pendingReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void newListingHasNoReadAheadWhileArgumentsDoNotRepeat() {
    // A cache of this size evicts each listing at once.
    var simulation = new PageSimulation(new Random(1), 4, 1, 3_000);
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    int readAheadLimit = simulation.maxQueryLimit;
    for (int count = 0; count < 20; count++) {
      simulation.maxQueryLimit = 0;
      simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    }

    assertThat(simulation.maxQueryLimit).isLessThanOrEqualTo(readAheadLimit * 2 / 3);
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void queriesABucketThatHasReturnedFromAnotherAgent() {
    var simulation = new PageSimulation(new Random(1), 2, 4, 1 << 20, 300);
    simulation.listedBuckets = simulation.moves.findFirstAgentBuckets();
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    for (int targetId : List.of(1, 0)) {
      simulation.moves.startMove(0, targetId, false);
      simulation.runAllEvents();
    }

    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    assertThat(simulation.queriedShardIds).containsExactly(0);
  }

  @Example
  void queriesOnlyAStaleShardAfterAGrowthThatChangedAllShards() {
    var simulation = new PageSimulation(new Random(1), 8, 1 << 20, 3_000);
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    var sourceIds = new HashSet<>(List.of(0));
    for (int bucket = 0; bucket < simulation.moves.getBucketCount(); bucket++) {
      if (sourceIds.add(simulation.moves.getOwner(bucket))) {
        simulation.moves.startMove(bucket, 0, false);
        simulation.runAllEvents();
      }
    }
    simulation.commitUnknownWrite(3);

    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    assertThat(simulation.queriedShardIds).containsExactlyInAnyOrder(0, 3);

    simulation.listedBuckets = BucketSet.ALL.subtract(BucketSet.of(1));
    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR)).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void doesNotApplyARowThatAnOverlappingWriteMayHaveChanged() {
    var simulation = new PageSimulation(new Random(1), 1, 1 << 20, 30);
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    simulation.startWrite(0, false, false);
    Runnable commit = simulation.events.removeLast();
    simulation.commitUnknownWrite(0);
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    commit.run();
    simulation.runAllEvents();

    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR)).isOne();
  }

  @Example
  void writeWithAnOlderPlanInvalidatesEveryPartition() {
    var simulation = new PageSimulation(new Random(1), 1, 1 << 20, 30);
    simulation.schemaVersion++;
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    simulation.startWrite(1, false, true);
    simulation.runAllEvents();

    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR)).isOne();
  }

  @Example
  void queriesOnlyTheShardsThatChanged() {
    var simulation = new PageSimulation(new Random(1), 16, 1 << 20, 3_000);
    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR))
        .isGreaterThanOrEqualTo(16);
    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR)).isZero();
    assertThat(simulation.countQueriesOfRead(0, 19 * PageSimulation.PARTITION_COUNT)).isZero();

    // These overlap in one partition and shard, but in different buckets.
    simulation.bucketByKey.put(9_000L, 0);
    simulation.bucketByKey.put(9_003L, 1);
    simulation.startWrite(9_000, false, false);
    simulation.startWrite(9_003, false, false);
    simulation.runAllEvents();
    simulation.startWrite(0, false, false);

    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR)).isZero();

    simulation.startWrite(0, true, false);
    simulation.startWrite(1, true, false);
    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR)).isEqualTo(1);

    simulation.moves.startMove(0, 1, false);
    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR)).isZero();
    simulation.commitUnknownWrite(1);
    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR)).isBetween(2, 4);

    simulation.servesReads = false;
    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR))
        .isGreaterThanOrEqualTo(16);
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void missesOfAnEmptyCacheQueryTheShardsInTurn() {
    var simulation = new PageSimulation(new Random(1), 4, 1 << 20, 0);
    int listingCount = 3 * ListingPolicy.MAX_REFILLS_PER_SHARD;
    for (int index = 0; index < 2 * listingCount; index++) {
      simulation.startRead(index % listingCount, PageSimulation.NO_CURSOR, 20);
    }
    assertThat(simulation.queryCount).isEqualTo(4 * ListingPolicy.MAX_REFILLS_PER_SHARD);
    simulation.runAllEvents();
    assertThat(simulation.queryCount).isEqualTo(4 * listingCount);
    assertThat(simulation.pendingReadCount + simulation.refusedReadCount).isZero();
  }
}
