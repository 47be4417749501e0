package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A page outlasts a lapse or revocation, unless the shard has written its partition meanwhile. */
class LeaseLapseTest {
  private static final int SEED_COUNT = 500;
  private static final int LAPSE_MILLIS = 700;
  private static final int REVOCATION_MILLIS = 30;

  private final List<ShardReply> replies = new ArrayList<>();
  private final List<Runnable> heldQueries = new ArrayList<>();

  @Example
  void pagesStayAtomicAndMonotonicThroughInterruptedLeases() {
    double lapseCount = 0;
    int pageCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      SharedPageSimulation simulation = createRandomSimulation(seed);
      pageCount += runInterruptions(simulation);
      assertThat(simulation.violations).as("seed %d", seed).isEmpty();
      lapseCount += simulation.countLapses();
    }
    assertThat(lapseCount).isGreaterThan(SEED_COUNT);
    assertThat(pageCount).isGreaterThan(SEED_COUNT);
  }

  @Example
  void simulationDetectsBatchesWithoutEndedCrossShardWrites() {
    assertThat(
            LongStream.range(0, 10 * SEED_COUNT)
                .filter(
                    seed -> {
                      SharedPageSimulation simulation = createRandomSimulation(seed);
                      simulation.omitsEndedWrites = true;
                      runInterruptions(simulation);
                      return !simulation.violations.isEmpty();
                    })
                .findFirst())
        .isPresent();
  }

  @Property
  void pageIsAcceptedAfterAWriteToAnotherPartition(
      @ForAll boolean isIndexed, @ForAll boolean isLapse, @ForAll boolean isRenewedFirst) {
    SharedPageSimulation simulation = createWarmSimulation(isIndexed);
    startHeldPage(simulation);
    int queryCount = heldQueries.size();
    simulation.queryCount = 0;

    interruptLeases(
        simulation, isLapse, isRenewedFirst, () -> simulation.startWrite(0, false, false));

    assertAcceptedPage();
    assertThat(simulation.queryCount).isLessThanOrEqualTo(queryCount);
    assertThat(simulation.countFailedAttempts("revocation")).isZero();
    assertThat(isLapse ? simulation.countLapses() : simulation.acceptedRevocationCount)
        .isPositive();
  }

  @Property
  void attemptFailsAfterAWriteToItsPartition(
      @ForAll boolean isIndexed, @ForAll boolean isLapse, @ForAll boolean isRenewedFirst) {
    SharedPageSimulation simulation = createWarmSimulation(isIndexed);
    startHeldPage(simulation);

    interruptLeases(
        simulation, isLapse, isRenewedFirst, () -> simulation.startWrite(1, false, false));

    assertThat(simulation.countFailedAttempts(isLapse ? "lapse" : "revocation")).isOne();
    if (isLapse) {
      assertRejectedPage();
    } else {
      assertThat(PageMessages.decodePage(assertAcceptedPage())).doesNotContain(List.of(0L, 1L));
    }
  }

  @Property
  void pageWaitsForThePartitionOfAnOverdueCommit(
      @ForAll boolean isIndexed, @ForAll boolean writesPartition) {
    SharedPageSimulation simulation = createWarmSimulation(isIndexed);
    startHeldPage(simulation);
    ShardPublisher shard = simulation.shardPublishers.getLast();
    BucketSet buckets = simulation.moves.findOwnedBuckets(3);
    ReplyFence.Commit commit = shard.beginCommit(WrittenKeys.ofBuckets(buckets));
    interruptLeases(
        simulation,
        true,
        true,
        () -> {
          shard.sendAfterDelivery(buckets, PageRead.DECLINED, _ -> {});
          runMillis(simulation, 200);
          assertThat(shard.overdueCommitCount).isOne();
        });
    assertThat(replies).isEmpty();

    simulation.startWrite(writesPartition ? 1 : 0, false, false);
    simulation.runAllEvents();
    commit.finish();
    runMillis(simulation, 100);

    if (writesPartition) {
      assertRejectedPage();
    } else {
      assertAcceptedPage();
    }
  }

  @Example
  void pageIsRejectedAfterAShardLagThatBeganAndEndedDuringTheLapse() {
    SharedPageSimulation simulation = createWarmSimulation(true);
    startHeldPage(simulation);
    IndexBacklog backlog = simulation.shardPublishers.getLast().getIndexBacklog();

    interruptLeases(
        simulation,
        true,
        true,
        () -> {
          backlog.recordChange(PageSimulation.TABLE, null);
          runMillis(simulation, 10);
          assertThat(backlog.hasShardLag()).isFalse();
        });

    assertRejectedPage();
  }

  @Example
  void pageThatWaitedForARenewalBeforeItsReadIsAccepted() {
    SharedPageSimulation simulation = createWarmSimulation(false);
    simulation.pauseSubscribers();
    runMillis(simulation, LAPSE_MILLIS);
    simulation.readPage(simulation.createPageRequest(0, NO_CURSOR, 20), replies::add);
    simulation.resumeConnections();
    runMillis(simulation, 10);

    assertAcceptedPage();
  }

  @Example
  void pageNamesTheShardWhoseLeaseIsNotRenewed() {
    SharedPageSimulation simulation = createWarmSimulation(true);
    startHeldPage(simulation);
    simulation.delayRepliesFromLastAgent();
    runMillis(simulation, LAPSE_MILLIS);
    releaseQueries(simulation);
    runMillis(simulation, 900);
    assertThat(replies).isEmpty();

    runMillis(simulation, 200);

    assertThat(replies)
        .containsExactly(new ShardReply.PageDeclined(simulation.moves.findOwnedBuckets(3)));
  }

  /** The age covers the page's duration, so the proxy accepts it. */
  private ShardReply.Page assertAcceptedPage() {
    assertThat(replies).singleElement().isInstanceOf(ShardReply.Page.class);
    var page = (ShardReply.Page) replies.getFirst();
    assertThat(page.crossShardAgeNanos()).isGreaterThan(2_000_000_000L);
    return page;
  }

  private void assertRejectedPage() {
    assertThat(replies)
        .singleElement()
        .isInstanceOfSatisfying(
            ShardReply.Page.class, page -> assertThat(page.crossShardAgeNanos()).isZero());
  }

  /** Starts a page of partition 1, whose queries wait for {@link #releaseQueries}. */
  private void startHeldPage(SharedPageSimulation simulation) {
    replies.clear();
    simulation.queryFence = (_, query) -> heldQueries.add(query);
    simulation.readPage(simulation.createPageRequest(1, NO_CURSOR, 1), replies::add);
    simulation.runAllEvents();
    assertThat(heldQueries).isNotEmpty();
  }

  private void releaseQueries(SharedPageSimulation simulation) {
    simulation.queryFence = (_, query) -> query.run();
    runHeldQueries();
    simulation.runAllEvents();
  }

  private void runHeldQueries() {
    List<Runnable> queries = List.copyOf(heldQueries);
    heldQueries.clear();
    queries.forEach(Runnable::run);
  }

  /** Runs {@code write} while the subscriber gets no message from the last agent. */
  private void interruptLeases(
      SharedPageSimulation simulation, boolean isLapse, boolean isRenewedFirst, Runnable write) {
    simulation.delayRepliesFromLastAgent();
    runMillis(simulation, isLapse ? LAPSE_MILLIS : 0);
    write.run();
    runMillis(simulation, REVOCATION_MILLIS);
    if (!isRenewedFirst) {
      releaseQueries(simulation);
      assertThat(replies).isEmpty();
    }
    simulation.resumeConnections();
    runMillis(simulation, 10);
    releaseQueries(simulation);
    runMillis(simulation, 100);
  }

  /** Returns four agents. Keys 0 and 1 are on the last one, and only partition 0 has been read. */
  private static SharedPageSimulation createWarmSimulation(boolean isIndexed) {
    var simulation = new SharedPageSimulation(new Random(1), 1, 4, 4, 1 << 20, 300);
    simulation.hasWitnesses = true;
    int bucket = simulation.moves.findOwnedBuckets(3).findNext(0);
    simulation.bucketByKey.put(0L, bucket);
    simulation.bucketByKey.put(1L, bucket);
    if (isIndexed) {
      simulation.createIndex(PageQuery.Coverage.ROWS);
    }
    for (int round = 0; round < 15; round++) {
      runMillis(simulation, 200);
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
    return simulation;
  }

  private static SharedPageSimulation createRandomSimulation(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    int agentCount = 2 + random.nextInt(3);
    var simulation = new SharedPageSimulation(random, 1, agentCount, agentCount, 1 << 20, 0);
    simulation.hasWitnesses = random.nextBoolean();
    return simulation;
  }

  /**
   * Interrupts leases while some queries of pages wait, so that whole transactions fall between two
   * of them. Returns the number of accepted pages.
   */
  private int runInterruptions(SharedPageSimulation simulation) {
    Random random = simulation.random;
    var isolation = new PageIsolationSimulation(simulation);
    if (random.nextBoolean()) {
      simulation.createIndex(PageQuery.Coverage.ROWS);
    }
    heldQueries.clear();
    BiConsumer<ShardRequest.Execute, Runnable> fence = simulation.queryFence;
    for (int round = 0; round < 8; round++) {
      simulation.queryFence = fence;
      runHeldQueries();
      simulation.isFeedPaused = random.nextBoolean();
      runPhase(simulation, isolation, isolation::startTransaction);
      simulation.advanceTime(random.nextInt(200));
      simulation.queryFence =
          (request, query) -> {
            if (random.nextBoolean()) {
              heldQueries.add(() -> fence.accept(request, query));
            } else {
              fence.accept(request, query);
            }
          };
      runPhase(simulation, isolation, isolation::readPage);
      if (random.nextBoolean()) {
        simulation.pauseSubscribers();
      } else {
        simulation.delayConnection();
      }
      if (random.nextInt(8) == 0) {
        simulation.moves.startRandomMove();
      }
      // The publishers first answer the pending polls, with leases that then expire too.
      simulation.advanceTime(300);
      simulation.advanceTime(random.nextBoolean() ? LAPSE_MILLIS : 0);
      runPhase(simulation, isolation, isolation::startTransaction);
      for (int step = random.nextInt(4); step > 0; step--) {
        runPhase(simulation, isolation, () -> simulation.advanceTime(REVOCATION_MILLIS));
      }
      if (random.nextBoolean()) {
        runHeldQueries();
        runPhase(simulation, isolation, isolation::readPage);
      }
      simulation.resumeConnections();
      runPhase(simulation, isolation, () -> {});
    }
    return isolation.acceptedPageCount;
  }

  /**
   * Starts {@code operation}, and runs random steps or only events. Random steps alone would nearly
   * always leave a transaction pending, which rejects a page whatever its leases.
   */
  private static void runPhase(
      SharedPageSimulation simulation, PageIsolationSimulation isolation, Runnable operation) {
    operation.run();
    if (simulation.random.nextInt(4) > 0) {
      // A move polls with events while a write waits, so the queue may never become empty.
      for (int step = 0; step < 200 && !simulation.events.isEmpty(); step++) {
        simulation.runEvent();
      }
      simulation.advanceTime(1);
    } else {
      for (int step = simulation.random.nextInt(300); step > 0; step--) {
        isolation.runRandomStep();
      }
    }
  }

  private static void runMillis(SharedPageSimulation simulation, int millis) {
    for (int step = 0; step < millis; step++) {
      simulation.advanceTime(1);
      simulation.runAllEvents();
    }
  }
}
