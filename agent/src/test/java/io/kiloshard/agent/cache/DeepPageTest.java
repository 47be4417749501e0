package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.Example;

/** Pages of partition 0 that begin after {@link #CURSOR}, far beyond its cached rows. */
class DeepPageTest {
  private static final int SHARD_COUNT = 4;
  private static final long CURSOR = 2_400;
  private static final List<Long> PAGE_KEYS = List.of(2_403L, 2_406L);

  @Example
  void onlyAWriteWithinThePageMakesTheProxyReadItAgain() {
    assertThat(readPageDuringWrite(0, false).commitAgeNanos()).isEqualTo(ShardReply.NO_COMMIT);
    assertThat(readPageDuringWrite(CURSOR, false).commitAgeNanos()).isEqualTo(ShardReply.NO_COMMIT);
    assertThat(readPageDuringWrite(2_409, false).commitAgeNanos()).isEqualTo(ShardReply.NO_COMMIT);
    assertThat(readPageDuringWrite(2_403, false).commitAgeNanos()).isZero();
    assertThat(readPageDuringWrite(2_406, false).commitAgeNanos()).isZero();
    assertThat(readPageDuringWrite(0, true).commitAgeNanos()).isZero();
  }

  /**
   * Each write begins after the previous one is acknowledged, so a page must be one of their
   * states.
   */
  @Example
  void acceptedPagesShowNoCommitWithoutTheEarlierOnes() {
    var acceptedCount = new AtomicInteger();
    for (long seed = 0; seed < 300; seed++) {
      SharedPageSimulation simulation = createWarmSimulation(seed);
      Random random = simulation.random;
      Set<List<Long>> states = new HashSet<>();
      for (int step = 0; step < 3_000; step++) {
        simulation.channel.advanceTimeBy(1, TimeUnit.MICROSECONDS);
        states.add(PAGE_KEYS.stream().map(simulation.committedRows::get).toList());
        switch (random.nextInt(40)) {
          case 0, 1, 2, 3, 4, 5, 6, 7 -> {
            if (simulation.countPendingWrites() == 0) {
              simulation.startWrite(
                  random.nextInt(3) == 0 ? 0 : PAGE_KEYS.get(random.nextInt(2)), false, false);
            }
          }
          case 8 -> simulation.startRead(0, NO_CURSOR, 2);
          case 9 ->
              readPage(
                  simulation,
                  reply -> {
                    if (reply instanceof ShardReply.Page page
                        && page.commitAgeNanos() == ShardReply.NO_COMMIT
                        && page.crossShardAgeNanos() > 0) {
                      acceptedCount.incrementAndGet();
                      List<Long> values =
                          PageMessages.decodePage(page).stream().map(List::getFirst).toList();
                      if (!states.contains(values)) {
                        simulation.violations.add(values + " is none of " + states);
                      }
                    }
                  });
          default -> simulation.runRandomSlowdown();
        }
      }
      assertThat(simulation.violations).as("seed %d", seed).isEmpty();
    }
    assertThat(acceptedCount).hasPositiveValue();
  }

  @Example
  void pageWaitsForAPendingWriteThatItsQueriesMayHaveSeen() {
    SharedPageSimulation simulation = createWarmSimulation(1);
    var heldQueries = new ArrayList<Runnable>();
    simulation.queryFence = (_, query) -> heldQueries.add(query);
    var replies = new ArrayList<ShardReply>();
    readPage(simulation, replies::add);
    simulation.runAllEvents();
    simulation.advanceTime(1);
    var transaction =
        new ShardRequest.Participation(new TransactionId(0, 1), Isolation.READ_COMMITTED, true, 1);
    CommitObserver observer = simulation.observers.getFirst();
    observer.observeStatement(
        PageMessages.createWrite(
            0, BucketSet.of(0), PageMessages.createRowScope(true), transaction),
        _ -> {},
        (_, sink) -> sink.accept(simulation.createWriteReply(PAGE_KEYS.getFirst(), 1, false)));
    observer.markPending(transaction.id(), _ -> false);
    simulation.commitRow(PAGE_KEYS.getFirst(), null);
    simulation.runAllEvents();
    heldQueries.forEach(Runnable::run);
    simulation.runAllEvents();
    assertThat(replies).isEmpty();

    observer.endTransaction(transaction.id(), true);
    simulation.runAllEvents();
    assertThat(((ShardReply.Page) replies.getFirst()).commitAgeNanos()).isZero();
  }

  @Example
  void proxyReadsThePageUntilAllAgentsPublishItsPartition() {
    SharedPageSimulation simulation = createWarmSimulation(1);
    simulation.countQueriesOfRead(1, NO_CURSOR);
    simulation.countQueriesOfRead(1, CURSOR);
    assertThat(simulation.refusedReadCount).isOne();

    for (int round = 0; round < 3; round++) {
      simulation.advanceTime(200);
      simulation.runAllEvents();
    }
    assertThat(simulation.countQueriesOfRead(1, CURSOR)).isGreaterThanOrEqualTo(SHARD_COUNT);
    assertThat(simulation.refusedReadCount).isOne();
  }

  @Example
  void proxiesReadThePagesBeyondTheBudget() {
    SharedPageSimulation simulation = createWarmSimulation(1);
    simulation.queryCount = 0;
    var replies = new ArrayList<ShardReply>();
    for (int count = 0; count < 1_000; count++) {
      readPage(simulation, replies::add);
      simulation.runAllEvents();
    }

    assertThat(replies.getFirst()).isInstanceOf(ShardReply.Page.class);
    assertThat(replies.getLast()).isEqualTo(PageRead.DECLINED);
    assertThat(simulation.queryCount).isLessThan(DeepPage.QueryBudget.QUERIES_PER_SECOND);
  }

  private static ShardReply.Page readPageDuringWrite(long key, boolean isDelete) {
    SharedPageSimulation simulation = createWarmSimulation(1);
    var heldQueries = new ArrayList<Runnable>();
    simulation.queryFence = (_, query) -> heldQueries.add(query);
    var replies = new ArrayList<ShardReply>();
    readPage(simulation, replies::add);
    simulation.runAllEvents();
    simulation.advanceTime(1);
    simulation.startWrite(key, isDelete, false);
    simulation.runAllEvents();
    simulation.queryFence = (_, query) -> query.run();
    heldQueries.forEach(Runnable::run);
    simulation.runAllEvents();
    return (ShardReply.Page) replies.getFirst();
  }

  private static void readPage(SharedPageSimulation simulation, Consumer<ShardReply> replySink) {
    simulation.readPage(simulation.createPageRequest(0, CURSOR, PAGE_KEYS.size()), replySink);
  }

  private static SharedPageSimulation createWarmSimulation(long seed) {
    var simulation =
        new SharedPageSimulation(new Random(seed), 1, SHARD_COUNT, SHARD_COUNT, 1 << 20, 3_000);
    simulation.hasWitnesses = true;
    simulation.tableCommitAgeNanos = 0;
    simulation.bucketByKey.put(PAGE_KEYS.getFirst(), 0);
    simulation.bucketByKey.put(PAGE_KEYS.getLast(), MoveSimulation.BUCKETS_PER_SHARD);
    // Only a page of all buckets is validated by the agent alone.
    simulation.moves.addFixedBuckets(
        BucketSet.ALL.subtract(
            BucketSet.of(IntStream.range(0, simulation.moves.getBucketCount()).toArray())));
    for (int round = 0; round < 4; round++) {
      simulation.advanceTime(200);
      simulation.runAllEvents();
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
    return simulation;
  }
}
