package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.cache.SharedPageSimulation.Defect;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.PageQuery;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import net.jqwik.api.Assume;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LeaseRevocationTest {
  private static final int SEED_COUNT = 1_000;

  /** The revocation timeout and one confirmation, with a millisecond of rounding for each. */
  private static final int MAX_WRITE_WAIT_MILLIS = 17;

  @Example
  void pagesStayAtomicAndMonotonicBesideSlowNodes() {
    int revocationCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      SharedPageSimulation simulation = runIsolationSimulation(seed, Defect.NONE);
      assertThat(simulation.violations).as("seed %d", seed).isEmpty();
      revocationCount += simulation.acceptedRevocationCount;
    }
    assertThat(revocationCount).isGreaterThan(SEED_COUNT);
  }

  @Property
  void simulationDetectsEachMissingRule(@ForAll Defect defect) {
    Assume.that(defect != Defect.NONE);
    long failingSeed =
        LongStream.range(0, 10 * SEED_COUNT)
            .filter(seed -> !runIsolationSimulation(seed, defect).violations.isEmpty())
            .findFirst()
            .orElse(-1);
    assertThat(failingSeed).isNotNegative();
  }

  @Property(tries = 500, seed = "1")
  void pagesReflectEveryAcknowledgedWriteBesideSlowNodesAndMoves(@ForAll long seed) {
    var random = new Random(seed);
    SharedPageSimulation simulation = createRandomSimulation(random, random.nextInt(200));
    simulation.ignoresRejectedPages = true;
    int keyCount = 2 << random.nextInt(5);
    for (int step = 0; step < 4_000; step++) {
      simulation.runRandomStep(keyCount);
      injectFaults(simulation);
      if (random.nextInt(20) == 0) {
        simulation.moves.startRandomMove();
      }
    }
    simulation.assertRecovery();
  }

  @Property
  void writesContinueWhileTheSubscriberAndAnyOtherAgentArePaused(
      @ForAll @IntRange(min = 1, max = 3) int pausedIndex, @ForAll boolean isIndexed) {
    SharedPageSimulation simulation = createWarmSimulation(4, isIndexed);
    simulation.pauseSubscribers();
    simulation.pauseAgent(pausedIndex);
    startWriteOnFirstShard(simulation);
    assertThat(simulation.countPendingWrites()).isOne();

    runMillis(simulation, MAX_WRITE_WAIT_MILLIS);
    assertThat(simulation.countPendingWrites()).isZero();
    startWriteOnFirstShard(simulation);
    assertThat(simulation.countPendingWrites()).isZero();

    simulation.startRead(0, NO_CURSOR, 20);
    simulation.assertRecovery();
  }

  @Example
  void revocationKeepsTheCachedRows() {
    SharedPageSimulation simulation = createWarmSimulation(4, false);
    simulation.pauseSubscribers();
    startWriteOnFirstShard(simulation);
    runMillis(simulation, 200);
    startWriteOnFirstShard(simulation);
    simulation.resumeConnections();

    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();
    assertThat(simulation.refusedReadCount + simulation.pendingReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void busyListingSurvivesTheBacklogOfAPause() {
    SharedPageSimulation simulation = createWarmSimulation(4, false);
    simulation.pauseSubscribers();
    for (int writeCount = 1; writeCount <= 1_000; writeCount++) {
      long key = (1_000L + writeCount) * PageSimulation.PARTITION_COUNT;
      simulation.bucketByKey.put(key, simulation.returnsRowFromNextWrite() ? writeCount % 8 : 0);
      simulation.startWrite(key, false, false);
      simulation.runAllEvents();
    }
    simulation.resumeConnections();
    simulation.runAllEvents();

    simulation.countQueriesOfRead(0, NO_CURSOR);

    assertThat(simulation.queriedShardIds).containsOnly(0);
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void pagesDoNotWaitForOnePausedWitness() {
    SharedPageSimulation simulation = createWarmSimulation(4, false);
    simulation.pauseAgent(1);
    runMillis(simulation, 100);

    simulation.countQueriesOfRead(0, NO_CURSOR);

    assertThat(simulation.refusedReadCount + simulation.pendingReadCount).isZero();
  }

  @Property
  void confirmationsDependOnPagesAndNotOnTheAgentCount(
      @ForAll @IntRange(min = 4, max = 12) int agentCount) {
    SharedPageSimulation simulation = createWarmSimulation(agentCount, false);
    simulation.confirmationCount = 0;
    runMillis(simulation, 100);
    assertThat(simulation.confirmationCount).isZero();

    for (int readCount = 0; readCount < 10; readCount++) {
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
    assertThat(simulation.confirmationCount).isEqualTo(3);
  }

  @Example
  void subscriberThatAlwaysAcknowledgesLateStillFinishesItsPages() {
    SharedPageSimulation simulation = createWarmSimulation(4, false);
    simulation.rejectedPageCount = 0;
    for (int round = 0; round < 40; round++) {
      if (round == 3) {
        simulation.startRead(0, NO_CURSOR, 20);
      }
      simulation.startWrite(0, false, false);
      simulation.runWithLatency(40);
    }

    assertThat(simulation.acceptedRevocationCount).isPositive();
    assertThat(
            simulation.refusedReadCount
                + simulation.pendingReadCount
                + simulation.rejectedPageCount)
        .isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void exportWaitsForARevokedSubscriber() {
    SharedPageSimulation simulation = createWarmSimulation(4, false);
    simulation.pauseSubscribers();
    startWriteOnFirstShard(simulation);
    runMillis(simulation, MAX_WRITE_WAIT_MILLIS);

    CompletableFuture<Void> announcement =
        simulation
            .shardPublishers
            .getFirst()
            .beginExport(new MoveAttempt(new UUID(0, 0), 0, 1, BucketSet.of(0)));
    runMillis(simulation, MAX_WRITE_WAIT_MILLIS);
    assertThat(announcement).isNotDone();

    simulation.resumeConnections();
    simulation.runAllEvents();
    assertThat(announcement).isDone();
  }

  private static SharedPageSimulation runIsolationSimulation(long seed, Defect defect) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    SharedPageSimulation simulation = createRandomSimulation(random, 0);
    simulation.defect = defect;
    var isolation = new PageIsolationSimulation(simulation);
    if (random.nextInt(3) == 0) {
      simulation.createIndex(PageQuery.Coverage.ROWS);
    }
    for (int step = 0; step < 4_000; step++) {
      isolation.runRandomStep();
      injectFaults(simulation);
      if (random.nextInt(400) == 0) {
        simulation.moves.startRandomMove();
      }
    }
    return simulation;
  }

  private static void injectFaults(SharedPageSimulation simulation) {
    simulation.runRandomSlowdown();
    if (simulation.random.nextInt(3) == 0) {
      simulation.runRandomFault();
    }
  }

  private static SharedPageSimulation createRandomSimulation(Random random, int rowCount) {
    int agentCount = 2 + random.nextInt(3);
    var simulation =
        new SharedPageSimulation(
            random, random.nextInt(4) == 0 ? 2 : 1, agentCount, agentCount, 1 << 20, rowCount);
    simulation.hasWitnesses = true;
    return simulation;
  }

  /** Returns agents with one shard each, whose subscriber has just read partition 0. */
  private static SharedPageSimulation createWarmSimulation(int agentCount, boolean isIndexed) {
    var simulation =
        new SharedPageSimulation(new Random(1), 1, agentCount, agentCount, 1 << 20, 300);
    simulation.hasWitnesses = true;
    if (isIndexed) {
      simulation.createIndex(PageQuery.Coverage.ROWS);
    }
    for (int round = 0; round < 4; round++) {
      runMillis(simulation, 200);
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
    simulation.bucketByKey.put(0L, 0);
    return simulation;
  }

  private static void startWriteOnFirstShard(SharedPageSimulation simulation) {
    simulation.startWrite(0, false, false);
    simulation.runAllEvents();
  }

  private static void runMillis(SharedPageSimulation simulation, int millis) {
    for (int step = 0; step < millis; step++) {
      simulation.advanceTime(1);
      simulation.runAllEvents();
    }
  }
}
