package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.concurrent.ReadLimiter;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.pgwire.value.PartitionHashes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import net.jqwik.api.Example;

/** A page that is declined without buckets makes the proxy query all shards. */
class PageTimeoutTest {
  private static final int SLOW_SHARD_ID = 5;

  private final SharedPageSimulation simulation =
      new SharedPageSimulation(new Random(1), 1, 8, 1 << 20, 300);
  private final List<Runnable> heldQueries = new ArrayList<>();

  @Example
  void indexedPageNamesOnlyTheLaggingShardThatHasNotReplied() {
    createIndexWithLags();

    assertThat(readUntilTimeout(shardId -> shardId == SLOW_SHARD_ID))
        .containsExactly(createSlowShardReply());
    assertThat(simulation.queriedShardIds).contains(2);
  }

  @Example
  void laggingShardGetsALimitedNumberOfQueriesAndNoneOfAnAnsweredPage() {
    createIndexWithLags();
    int limit = ReadLimiter.computeLoopLimit(simulation.publishers.size());
    holdQueries(shardId -> shardId == SLOW_SHARD_ID);
    for (int index = 0; index < 2 * limit; index++) {
      simulation.startRead(0, NO_CURSOR, 20);
    }
    runUntilTimeout();
    assertThat(heldQueries).hasSize(limit);
    assertThat(simulation.refusedReadCount).isEqualTo(2 * limit);

    List.copyOf(heldQueries).forEach(Runnable::run);
    simulation.runAllEvents();

    assertThat(heldQueries).hasSize(limit);
  }

  @Example
  void slowQueryOfTheEntriesIsLeftToTheProxy() {
    createIndexWithLags();

    assertThat(readUntilTimeout(_ -> true)).containsExactly(PageRead.DECLINED);
  }

  @Example
  void indexedPageThatHasMostlyWaitedForAPendingWriteIsRequestedAgain() {
    createIndexWithLags();
    ShardPublisher shard = simulation.shardPublishers.get(SLOW_SHARD_ID);
    BucketSet buckets = simulation.moves.findOwnedBuckets(SLOW_SHARD_ID);
    PendingWrites.Entry slow =
        shard.addPendingWrite(buckets, Invalidations.ALL_TABLES, null, false);
    simulation.runAllEvents();
    simulation.advanceTime(400);
    shard.removePendingWrite(slow);
    shard.addPendingWrite(buckets, Invalidations.ALL_TABLES, null, false);
    simulation.runAllEvents();

    assertThat(readUntilTimeout(_ -> true))
        .containsExactly(
            new ShardReply.PageDeclined(
                BucketSet.of(PartitionHashes.getEntryBucket(PageMessages.hashPartition(0)))));
  }

  private void createIndexWithLags() {
    simulation.createIndex(PageQuery.Coverage.ROWS);
    for (int round = 0; round < 9; round++) {
      simulation.countQueriesOfRead(0, NO_CURSOR);
      simulation.advanceTime(200);
      simulation.runAllEvents();
    }
    simulation.isFeedPaused = true;
    for (int shardId : List.of(2, SLOW_SHARD_ID)) {
      long key = (1_000L + shardId) * PageSimulation.PARTITION_COUNT;
      simulation.bucketByKey.put(key, shardId * MoveSimulation.BUCKETS_PER_SHARD);
      simulation.startWrite(key, false, false);
      simulation.runAllEvents();
    }
  }

  @Example
  void indexedPageWaitsForASlowConfirmationOfItsWatch() {
    simulation.countQueriesOfRead(1, NO_CURSOR);
    simulation.createIndex(PageQuery.Coverage.ROWS);
    simulation.runAllEvents();
    simulation.delayRequestsToLastAgent();
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.advanceTime(200);
    simulation.runAllEvents();
    assertThat(simulation.pendingReadCount).isOne();

    simulation.resumeConnections();
    simulation.runAllEvents();

    assertThat(simulation.refusedReadCount + simulation.pendingReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void pageWaitsInTheAgentForALeaseThatHasLapsedBriefly() {
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.delayRepliesFromLastAgent();
    simulation.advanceTime(600);
    simulation.runAllEvents();
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.advanceTime(700);
    simulation.runAllEvents();
    assertThat(simulation.pendingReadCount).isOne();

    simulation.resumeConnections();
    simulation.runAllEvents();

    assertThat(simulation.refusedReadCount + simulation.pendingReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void firstFillNamesItsSlowShardAndServesTheNextPage() {
    assertThat(readUntilTimeout(shardId -> shardId == SLOW_SHARD_ID))
        .containsExactly(createSlowShardReply());

    simulation.queryFence = (_, query) -> query.run();
    heldQueries.forEach(Runnable::run);
    simulation.runAllEvents();

    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();
    assertThat(simulation.refusedReadCount + simulation.pendingReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void fillThatIsSlowOnAllShardsIsLeftToTheProxy() {
    assertThat(readUntilTimeout(_ -> true)).containsExactly(PageRead.DECLINED);
  }

  private List<ShardReply> readUntilTimeout(IntPredicate isSlowShard) {
    holdQueries(isSlowShard);
    var replies = new ArrayList<ShardReply>();
    simulation.readPage(simulation.createPageRequest(0, NO_CURSOR, 20), replies::add);
    runUntilTimeout();
    return replies;
  }

  private void holdQueries(IntPredicate isSlowShard) {
    simulation.queryFence =
        (request, query) -> {
          if (isSlowShard.test(request.shardId())) {
            heldQueries.add(query);
          } else {
            query.run();
          }
        };
  }

  private void runUntilTimeout() {
    for (int step = 0; step < 25; step++) {
      simulation.runAllEvents();
      simulation.advanceTime(100);
    }
  }

  private ShardReply createSlowShardReply() {
    return new ShardReply.PageDeclined(simulation.moves.findOwnedBuckets(SLOW_SHARD_ID));
  }
}
