package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.clock.TimeInterval;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pages of a listing that always has two-phase commits in progress. */
class BusyListingTest {
  private static final int SHARD_COUNT = 3;
  private static final long CLUSTER_TIME_OFFSET = 1L << 50;

  private final PageSimulation simulation =
      new PageSimulation(new Random(1), SHARD_COUNT, 1 << 20, 0) {
        @Override
        public TimeInterval readClusterTime() {
          long time = channel.eventLoop().ticker().nanoTime() + CLUSTER_TIME_OFFSET;
          return new TimeInterval(time - 1_000, time + 1_000);
        }
      };
  private final List<ShardReply.Page> pages = new ArrayList<>();
  private long lastValue;

  /** Caches the keys 0, 3 and 6, which have the value 0 and lie on the shards 0, 1 and 2. */
  @BeforeEach
  void fillListing() {
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      long key = (long) shardId * PageSimulation.PARTITION_COUNT;
      simulation.committedRows.put(key, 0L);
      simulation.bucketByKey.put(key, findBucket(shardId));
    }
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    simulation.queryCount = 0;
  }

  @Test
  void pageHasTheAwaitedCommitAndNoLaterOne() {
    Runnable earlierCommit = prepareWrite(0, 0);
    startPage(simulation.readClusterTime(), 3);
    prepareWrite(3, 1).run();
    assertThat(pages).isEmpty();
    earlierCommit.run();

    assertOrderedPage(1, 0, 0);
  }

  @Test
  void laterCommitOnTheAwaitedShardIsReported() {
    Runnable earlierCommit = prepareWrite(0, 0);
    startPage(simulation.readClusterTime(), 4);
    prepareWrite(3, 1).run();
    prepareWrite(9, 0).run();
    earlierCommit.run();

    assertThat(pages.getFirst().commitAgeNanos()).isZero();
  }

  @Test
  void laterCommitBeyondThePageIsNotReported() {
    Runnable earlierCommit = prepareWrite(0, 0);
    startPage(simulation.readClusterTime(), 2);
    prepareWrite(9, 0).run();
    earlierCommit.run();

    assertOrderedPage(1, 0);
  }

  @Test
  void partOfAPageWaitsOnlyForTheCommitsThatPrecedeTheProxysStart() {
    simulation.listedBuckets = BucketSet.ALL.subtract(BucketSet.of(findBucket(2)));
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    simulation.queryCount = 0;
    Runnable earlierCommit = prepareWrite(0, 0);
    TimeInterval startTime = simulation.readClusterTime();
    prepareWrite(3, 1);
    startPage(startTime, 2);
    assertThat(pages).isEmpty();
    earlierCommit.run();

    assertOrderedPage(1, 0);
  }

  @Test
  void partOfAPageWithoutAClockWaitsForAllCommits() {
    simulation.listedBuckets = BucketSet.ALL.subtract(BucketSet.of(findBucket(2)));
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    Runnable commit = prepareWrite(3, 1);
    startPage(TimeInterval.UNKNOWN, 2);
    assertThat(pages).isEmpty();
    commit.run();

    assertThat(listValues()).containsExactly(0L, 1L);
    assertThat(pages.getFirst().commitAgeNanos()).isLessThan(ShardReply.NO_COMMIT);
  }

  @Test
  void pageQueriesTheShardOfAWriteWithUnknownRows() {
    Runnable commit = prepareWrite(0, 0);
    startPage(simulation.readClusterTime(), 3);
    simulation.commitRow(3, 7L);
    simulation.commitUnknownWrite(1);
    commit.run();

    assertThat(listValues()).containsExactly(1L, 7L, 0L);
  }

  @Test
  void timeoutOfAPendingWriteFollowsTheUsualCommitDuration() {
    for (int count = 0; count < 100; count++) {
      Runnable commit = prepareWrite(0, 0);
      simulation.advanceTime(40);
      commit.run();
      simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
    }
    Runnable slowCommit = prepareWrite(3, 1);
    startPage(simulation.readClusterTime(), 2);
    simulation.advanceTime(100);
    simulation.runAllEvents();
    slowCommit.run();

    assertOrderedPage(100, 101);
  }

  private int findBucket(int shardId) {
    int bucket = 0;
    while (simulation.moves.getOwner(bucket) != shardId) {
      bucket++;
    }
    return bucket;
  }

  /** Prepares a transaction that writes the next value to {@code key}, and returns its commit. */
  private Runnable prepareWrite(long key, int shardId) {
    long value = ++lastValue;
    var id = new TransactionId(0, value);
    int bucket = simulation.bucketByKey.computeIfAbsent(key, _ -> findBucket(shardId));
    CommitObserver observer = simulation.observers.get(shardId);
    ShardRequest.Execute request =
        PageMessages.createWrite(
            shardId,
            BucketSet.of(bucket),
            PageMessages.createRowScope(false),
            new ShardRequest.Participation(id, Isolation.READ_COMMITTED, true, 1));
    simulation.advanceTime(1);
    observer.observeStatement(
        request,
        _ -> {},
        (observed, sink) ->
            sink.accept(simulation.createWriteReply(key, value, !observed.equals(request))));
    observer.markPending(id, _ -> false);
    simulation.advanceTime(1);
    return () -> {
      simulation.commitRow(key, value);
      observer.endTransaction(id, true);
      simulation.runAllEvents();
    };
  }

  private void startPage(TimeInterval startTime, int rowCount) {
    ShardRequest.ReadPage page =
        simulation.createPageRequest(0, PageSimulation.NO_CURSOR, rowCount);
    simulation.readPage(
        new ShardRequest.ReadPage(
            page.group(),
            page.call(),
            rowCount,
            page.settings(),
            page.catalogVersion(),
            0,
            0,
            page.commitCounters(),
            startTime),
        reply -> pages.add((ShardReply.Page) reply));
    simulation.runAllEvents();
  }

  private List<Long> listValues() {
    return PageMessages.decodePage(pages.getFirst()).stream().map(List::getFirst).toList();
  }

  private void assertOrderedPage(long... expectedValues) {
    assertThat(listValues().stream().mapToLong(Long::longValue).toArray())
        .isEqualTo(expectedValues);
    assertThat(pages.getFirst().commitAgeNanos()).isEqualTo(ShardReply.NO_COMMIT);
    assertThat(simulation.queryCount).isZero();
  }
}
