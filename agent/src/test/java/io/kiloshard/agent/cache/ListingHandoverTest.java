package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.PageQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Pages change their caching agent, and the former one ends its subscriptions. */
class ListingHandoverTest {
  @Property(tries = 300, seed = "1")
  void pagesStayAtomicAndFreshThroughHandovers(@ForAll long seed) {
    assertThat(runIsolationSimulation(seed, /* isHandingOver= */ true).violations).isEmpty();
  }

  @Example
  void rowOfAnEndedWatchDoesNotReplaceANewerOne() {
    assertThat(runIsolationSimulation(418, /* isHandingOver= */ false).violations).isEmpty();
  }

  @Example
  void newListingLearnsOfACrossShardWriteThatEndsBeforeItsFirstBatch() {
    assertThat(runIsolationSimulation(7390, /* isHandingOver= */ false).violations).isEmpty();
    assertThat(runIsolationSimulation(38662, /* isHandingOver= */ false).violations).isEmpty();
  }

  @Example
  void onlyTheFirstBatchAfterAWatchListsACrossShardWriteThatHasEnded() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 2, 1 << 20, 30);
    ChangePublisher publisher = simulation.publishers.getFirst();
    ShardPublisher shard = simulation.shardPublishers.getFirst();
    long partitionHash = PageMessages.hashPartition(0);
    int tableSlot = Invalidations.getTableSlot(PageSimulation.TABLE);
    PendingWrites.Entry entry =
        shard.addPendingWrite(BucketSet.of(0), tableSlot, partitionHash, true);
    Subscription subscription = publisher.addSubscription(() -> {});
    publisher.watchPartition(subscription, partitionHash, tableSlot);
    shard.removePendingWrite(entry);

    var batches = new ArrayList<ChangeBatch>();
    var poll = new ChangePoll(List.of(), List.of(), 0, 0);
    publisher.handlePoll(subscription, poll, batches::add);
    publisher.handlePoll(subscription, poll, batches::add);

    assertThat(batches)
        .extracting(ChangeBatch::pendingWrites)
        .containsExactly(List.of(entry.write), List.of());
  }

  @Example
  void pageIsRejectedIfItsListingLosesTheWatch() {
    assertThat(runIsolationSimulation(5650, /* isHandingOver= */ false).violations).isEmpty();
    assertThat(runIsolationSimulation(11776, /* isHandingOver= */ false).violations).isEmpty();
  }

  @Property(tries = 300, seed = "1")
  void pagesReflectEveryAcknowledgedWriteThroughHandoversAndMoves(@ForAll long seed) {
    var random = new Random(seed);
    int agentCount = 2 + random.nextInt(3);
    var simulation =
        new SharedPageSimulation(random, 3, agentCount, agentCount, 1 << 20, random.nextInt(200));
    simulation.hasWitnesses = true;
    simulation.isHandingOver = true;
    simulation.ignoresRejectedPages = true;
    int keyCount = 2 << random.nextInt(5);
    for (int step = 0; step < 4_000; step++) {
      simulation.runRandomStep(keyCount);
      runRandomHandover(simulation);
      if (random.nextInt(40) == 0) {
        simulation.moves.startRandomMove();
      }
    }
    simulation.isHandingOver = false;
    simulation.cachingIndex = 0;
    simulation.assertRecovery();
  }

  @Example
  void writesStopWaitingForASlowAgentWithoutPages() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 2, 2, 1 << 20, 300);
    simulation.bucketByKey.put(0L, 0);
    readRepeatedly(simulation);
    simulation.isHandingOver = true;
    for (int step = 0; step < 10; step++) {
      simulation.advanceTime(100);
      simulation.runAllEvents();
    }

    simulation.pauseSubscribers();
    simulation.startWrite(0, false, false);
    simulation.runAllEvents();

    assertThat(simulation.countPendingWrites()).isZero();
    simulation.isHandingOver = false;
    simulation.assertRecovery();
  }

  @Example
  void nextAgentGetsTheWrittenRows() {
    var simulation = new SharedPageSimulation(new Random(1), 2, 2, 2, 1 << 20, 300);
    simulation.bucketByKey.put(0L, 0);
    simulation.cachingIndex = 0;
    readRepeatedly(simulation);
    simulation.isHandingOver = true;
    simulation.cachingIndex = 1;
    readRepeatedly(simulation);

    simulation.startWrite(0, false, false);
    simulation.runAllEvents();

    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  private static SharedPageSimulation runIsolationSimulation(long seed, boolean isHandingOver) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    int agentCount = 2 + random.nextInt(3);
    var simulation = new SharedPageSimulation(random, 3, agentCount, agentCount, 1 << 20, 0);
    simulation.hasWitnesses = true;
    simulation.isHandingOver = isHandingOver;
    var isolation = new PageIsolationSimulation(simulation);
    if (random.nextInt(3) == 0) {
      simulation.createIndex(PageQuery.Coverage.ROWS);
    }
    int stepCount = 3_000 + 250 * random.nextInt(5);
    for (int step = 0; step < stepCount; step++) {
      isolation.runRandomStep();
      runRandomHandover(simulation);
    }
    return simulation;
  }

  private static void readRepeatedly(SharedPageSimulation simulation) {
    for (int round = 0; round < 8; round++) {
      simulation.advanceTime(200);
      simulation.runAllEvents();
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
  }

  /** An index of -1 stands for proxies that disagree. */
  private static void runRandomHandover(SharedPageSimulation simulation) {
    Random random = simulation.random;
    switch (random.nextInt(300)) {
      case 0 -> simulation.cachingIndex = random.nextInt(-1, 3);
      case 1 -> simulation.receivesPages = random.nextBoolean();
      case 2, 3, 4 -> simulation.advanceTime(random.nextInt(400));
      case 5, 6, 7 -> simulation.runRandomFault();
      default -> simulation.runRandomSlowdown();
    }
  }
}
