package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.PageQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IndexReadTest {
  @Property(tries = 400, seed = "1")
  void pagesReflectEveryAcknowledgedWriteThroughMovesAndNetworkFaults(
      @ForAll long seed, @ForAll PageQuery.Coverage coverage) {
    var random = new Random(seed);
    int shardCount = 2 + random.nextInt(7);
    var simulation =
        new SharedPageSimulation(
            random,
            1 + random.nextInt(2),
            1 + random.nextInt(shardCount),
            shardCount,
            1 << 20,
            random.nextInt(1 << random.nextInt(9)));
    simulation.createIndex(coverage);
    int keyCount = 2 << random.nextInt(7);
    for (int step = 0; step < 3_000; step++) {
      simulation.channel.advanceTimeBy(1, TimeUnit.MICROSECONDS);
      switch (random.nextInt(300)) {
        case 0, 1 -> simulation.advanceTime(random.nextInt(1 << random.nextInt(5, 12)));
        case 2, 3, 4 -> simulation.moves.startRandomMove();
        default -> simulation.runRandomStep(keyCount);
      }
      simulation.runRandomFault();
      simulation.runEvent();
    }
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void pageQueriesTheEntriesAndOnlyTheShardsThatLag() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 8, 0, 300);
    simulation.createIndex(PageQuery.Coverage.ROWS);
    settleSimulation(simulation);
    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR)).isOne();

    simulation.isFeedPaused = true;
    simulation.bucketByKey.put(0L, 5 * MoveSimulation.BUCKETS_PER_SHARD);
    simulation.startWrite(0, false, false);
    simulation.runAllEvents();
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    assertThat(simulation.queriedShardIds).containsOnly(0, 5);
    assertThat(simulation.countQueriesOfRead(1, PageSimulation.NO_CURSOR)).isOne();

    simulation.isFeedPaused = false;
    settleSimulation(simulation);
    assertThat(simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR)).isOne();
    assertThat(simulation.violations).isEmpty();
    assertThat(simulation.indexedPageCount).isGreaterThanOrEqualTo(4);
  }

  @Example
  void pageQueriesAShardWhoseEntriesChangedDuringItsRead() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 8, 0, 300);
    simulation.createIndex(PageQuery.Coverage.ROWS);
    settleSimulation(simulation);
    var delayedQueries = new ArrayList<Runnable>();
    simulation.queryFence = (_, query) -> delayedQueries.add(query);
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);

    simulation.bucketByKey.put(0L, 5 * MoveSimulation.BUCKETS_PER_SHARD);
    simulation.startWrite(0, false, false);
    simulation.runAllEvents();
    simulation.queryFence = (_, query) -> query.run();
    delayedQueries.forEach(Runnable::run);
    simulation.runAllEvents();

    assertThat(simulation.queriedShardIds).containsOnly(0, 5);
  }

  @Example
  void pageQueriesAShardThatStoresEntriesOfAnUnobservedCommit() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 8, 0, 300);
    simulation.createIndex(PageQuery.Coverage.ROWS);
    settleSimulation(simulation);

    var _ =
        simulation
            .shardPublishers
            .get(5)
            .getIndexBacklog()
            .announceEntries(PageSimulation.TABLE, List.of(PageMessages.hashPartition(0)));
    simulation.runAllEvents();
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);

    assertThat(simulation.queriedShardIds).containsOnly(0, 5);
  }

  @Example
  void lagOutlastsARoundThatHasMissedAnExportedBucket() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 2, 0, 0);
    simulation.createIndex(PageQuery.Coverage.ROWS);
    ShardPublisher source = simulation.shardPublishers.get(1);
    var move = new MoveAttempt(new UUID(0, 1), 1, 0, BucketSet.of(2));
    source.beginExport(move);
    source.getIndexBacklog().beginRound();

    assertThat(source.getIndexBacklog().finishRound(BucketSet.of(3), 1)).isFalse();
    assertThat(source.grantLease().orElseThrow().hasIndexLag()).isTrue();
    source.endExport(move);
    assertThat(source.getIndexBacklog().finishRound(BucketSet.of(3), 1)).isTrue();
    assertThat(source.grantLease().orElseThrow().hasIndexLag()).isFalse();
  }

  private static void settleSimulation(PageSimulation simulation) {
    for (int round = 0; round < 9; round++) {
      simulation.countQueriesOfRead(
          round % PageSimulation.PARTITION_COUNT, PageSimulation.NO_CURSOR);
      simulation.advanceTime(200);
      simulation.runAllEvents();
    }
  }
}
