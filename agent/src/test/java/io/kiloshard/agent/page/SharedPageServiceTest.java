package io.kiloshard.agent.page;

import static io.kiloshard.agent.page.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SharedPageServiceTest {
  @Property(tries = 300, seed = "1")
  void pagesReflectEveryAcknowledgedWriteThroughPartitions(@ForAll long seed) {
    var random = new Random(seed);
    var simulation =
        new SharedPageSimulation(
            random,
            1 + random.nextInt(2),
            1 + random.nextInt(8),
            random.nextInt(4) == 0 ? 3_000 : 1 << 20,
            random.nextInt(1 << random.nextInt(12)));
    int keyCount = 2 << random.nextInt(11);
    for (int step = 0; step < 6_000; step++) {
      switch (random.nextInt(1_000)) {
        case 0 -> simulation.partitionConnection();
        case 1, 2 -> simulation.closePartitionedConnections();
        case 3, 4, 5, 6, 7, 8 -> simulation.advanceTime(random.nextInt(1 << random.nextInt(8, 12)));
        default -> simulation.runRandomStep(keyCount);
      }
      // Each message is one more event than in a single agent.
      simulation.runEvent();
    }
    simulation.closePartitionedConnections();
    simulation.runAllEvents();
    for (int second = 0; second < 3; second++) {
      simulation.advanceTime(1_000);
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
    int refusedReadCount = simulation.refusedReadCount;
    simulation.countQueriesOfRead(0, NO_CURSOR);
    assertThat(simulation.violations).isEmpty();
    assertThat(simulation.refusedReadCount).isEqualTo(refusedReadCount);
    assertThat(simulation.pendingReadCount).isZero();
    assertThat(simulation.countPendingWrites()).isZero();
  }

  @Example
  void queriesOnlyTheShardsWhoseWritesReturnedNoRow() {
    SharedPageSimulation simulation = createWarmSimulation();
    simulation.startWrite(0, false, false);
    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();

    simulation.startWrite(0, true, false);
    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isEqualTo(1);
    assertThat(simulation.refusedReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void onlyWatchedWritesWaitForAnUnreachableSubscriberUntilItsLeaseExpires() {
    SharedPageSimulation simulation = createWarmSimulation();
    simulation.partitionConnection();
    simulation.startWrite(1, false, false);
    simulation.runAllEvents();
    assertThat(simulation.countPendingWrites()).isZero();

    simulation.startWrite(0, false, false);
    simulation.startWrite(3, false, true);
    simulation.runAllEvents();
    assertThat(simulation.countPendingWrites()).isEqualTo(2);

    simulation.advanceTime(1_100);
    simulation.startWrite(0, false, false);
    simulation.runAllEvents();
    assertThat(simulation.countPendingWrites()).isZero();
  }

  @Example
  void readWaitsForASuspendedLeaseAndThenLeavesItsShardToTheProxy() {
    SharedPageSimulation simulation = createWarmSimulation();
    ShardPublisher shard = simulation.shardPublishers.getFirst();
    CompletableFuture<Void> suspension = shard.suspendLeases();
    assertThat(suspension).isNotDone();
    simulation.runAllEvents();
    assertThat(suspension).isDone();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();
    assertThat(simulation.pendingReadCount).isEqualTo(1);

    shard.resumeLeases();

    simulation.runAllEvents();
    assertThat(simulation.pendingReadCount + simulation.refusedReadCount).isZero();

    shard.suspendLeases();

    simulation.runAllEvents();
    simulation.startRead(0, NO_CURSOR, 20);
    simulation.advanceTime(1_000);
    simulation.runAllEvents();
    assertThat(simulation.refusedReadCount).isEqualTo(1);
  }

  @Example
  void readThatMayRevealAWriteWaitsUntilTheSubscriberHasIt() {
    SharedPageSimulation simulation = createWarmSimulation();
    ShardPublisher shard = simulation.shardPublishers.getFirst();
    var repliedBuckets = new ArrayList<Integer>();
    ReplyFence.Commit commit = shard.beginCommit(BucketSet.of(1, 2));
    for (int bucket : List.of(1, 2, 3)) {
      shard.sendAfterDelivery(
          BucketSet.of(bucket),
          ShardReply.Completed.ofCommand("", 0),
          _ -> repliedBuckets.add(bucket));
    }
    assertThat(repliedBuckets).containsExactly(3);

    shard.publishShardChange();
    shard.recordWrittenBuckets(BucketSet.of(1));
    commit.finish();
    assertThat(repliedBuckets).containsExactly(3, 2);

    simulation.runAllEvents();
    assertThat(repliedBuckets).containsExactly(3, 2, 1);
  }

  @Example
  void cursorStaysCachedWhileInsertsPushItThousandsOfRowsDeep() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 8, 1 << 20, 0);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    long key = 3_000L * PageSimulation.PARTITION_COUNT;

    long cursor = key - 30L * PageSimulation.PARTITION_COUNT;
    for (int insertCount = 0; insertCount < 2_500; insertCount++) {
      key -= PageSimulation.PARTITION_COUNT;
      simulation.startWrite(key, false, false);
      simulation.countQueriesOfRead(0, cursor);
    }
    assertThat(simulation.countQueriesOfRead(0, cursor)).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void deepCursorsDoNotEnlargeTheQueriesOfARefresh() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 16, 1 << 20, 3_000);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    for (int readCount = 0; readCount < 10; readCount++) {
      simulation.countQueriesOfRead(0, 2_900);
    }
    simulation.shardPublishers.forEach(ShardPublisher::publishShardChange);
    simulation.runAllEvents();

    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isGreaterThanOrEqualTo(16);
    assertThat(simulation.maxQueryLimit).isLessThanOrEqualTo(128);
  }

  @Example
  void readsABucketWithTwoClaimsFromTheShardThatTheProxyNames() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 2, 1 << 20, 3_000);
    simulation.wronglyClaimedBuckets = BucketSet.of(1);
    simulation.countQueriesOfRead(0, NO_CURSOR);

    assertThat(simulation.refusedReadCount + simulation.pendingReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void writesStopWaitingForAListingThatIsNoLongerRead() {
    SharedPageSimulation simulation = createWarmSimulation();
    for (int writeCount = 0; writeCount < 200; writeCount++) {
      simulation.startWrite(0, false, false);
      simulation.runAllEvents();
    }
    simulation.partitionConnection();
    simulation.startWrite(0, false, false);
    simulation.runAllEvents();
    assertThat(simulation.countPendingWrites()).isZero();
  }

  /** Returns one agent with two shards, whose subscriber caches partition 0. */
  private static SharedPageSimulation createWarmSimulation() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 2, 1 << 20, 3_000);
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isGreaterThanOrEqualTo(2);
    // The poll after this renewal names the listing's format.
    simulation.advanceTime(600);
    simulation.runAllEvents();
    return simulation;
  }
}
