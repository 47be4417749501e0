package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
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
    simulation.listedBuckets = BucketSet.ALL.subtract(BucketSet.of(1 + random.nextInt(4)));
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
    simulation.assertRecovery();
  }

  @Property(tries = 1_000, seed = "1")
  void pagesReflectEveryAcknowledgedWriteThroughMoves(@ForAll long seed) {
    var random = new Random(seed);
    int shardCount = 1 + random.nextInt(3);
    var simulation =
        new SharedPageSimulation(
            random,
            random.nextInt(4) == 0 ? 2 : 1,
            1 + random.nextInt(shardCount + 2),
            shardCount,
            random.nextInt(3) == 0 ? 3_000 : 1 << 20,
            random.nextInt(1 << random.nextInt(8)));
    int keyCount = 2 << random.nextInt(5);
    for (int step = 0; step < 3_000; step++) {
      if (step == 100 || step == 1_000) {
        simulation.addShard();
      }
      switch (random.nextInt(300)) {
        case 0 -> simulation.partitionConnection();
        case 1, 2, 3, 4 -> simulation.closePartitionedConnections();
        case 5, 6, 7, 8, 9 -> simulation.advanceTime(random.nextInt(1 << random.nextInt(8, 12)));
        case 10, 11, 12, 13 -> simulation.delayConnection();
        case 14, 15, 16, 17 -> simulation.resumeConnections();
        default -> simulation.runRandomStep(keyCount);
      }
      if (random.nextInt(12) == 0) {
        simulation.moves.startRandomMove();
      }
      simulation.runEvent();
      simulation.runEvent();
    }
    simulation.assertRecovery();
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
  void busyListingStaysCachedWhileAnotherAgentHasNoLease() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 4, 4, 1 << 20, 300);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.delayRepliesFromLastAgent();
    for (long writeCount = 0; writeCount < 1_000; writeCount++) {
      long key = (1_000 + writeCount) * PageSimulation.PARTITION_COUNT;
      simulation.bucketByKey.put(key, 0);
      simulation.startWrite(key, false, false);
      simulation.advanceTime(2);
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
    assertThat(simulation.refusedReadCount).isPositive();

    simulation.queriedShardIds.clear();
    simulation.resumeConnections();
    simulation.runAllEvents();

    assertThat(simulation.pendingReadCount).isZero();
    assertThat(simulation.queriedShardIds).containsOnly(0);
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void delayedRowKeepsTheRowWithItsSortKeyOnAnotherShard() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 2, 2, 1 << 20, 0);
    long key = 0;
    simulation.bucketByKey.put(
        key, simulation.shardPublishers.getLast().findReachableBuckets().findNext(0));
    simulation.commitRow(key, 0L);
    for (int readCount = 0; readCount < 3; readCount++) {
      simulation.countQueriesOfRead(0, NO_CURSOR);
      simulation.advanceTime(300);
      simulation.runAllEvents();
    }
    simulation.delayRepliesFromLastAgent();
    simulation.startWrite(key, /* isDelete= */ false, false);
    simulation.runAllEvents();
    simulation.advanceTime(600);
    simulation.runAllEvents();
    simulation.startWrite(key, /* isDelete= */ true, false);
    simulation.runAllEvents();
    simulation.bucketByKey.put(key, 0);
    simulation.startWrite(key, /* isDelete= */ false, false);
    simulation.runAllEvents();
    assertThat(simulation.countPendingWrites()).isZero();

    // The update arrives, and a read applies it before the batch with the deletion is requested.
    simulation.delayRequestsToLastAgent();
    simulation.runAllEvents();
    simulation.countQueriesOfRead(0, NO_CURSOR);

    simulation.assertRecovery();
  }

  @Example
  void inheritedTransactionAffectsOnlyThePagesOfItsTables() {
    SharedPageSimulation simulation = createWarmSimulation();
    CommitObserver observer = simulation.observers.getFirst();
    var id = new TransactionId(1, 0);
    observer.inheritTransaction(id, List.of(new TableName("public", "other")));
    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR) + simulation.pendingReadCount).isZero();
    observer.endTransaction(id, true);
    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();

    observer.inheritTransaction(id, List.of(PageSimulation.TABLE));
    simulation.runAllEvents();
    simulation.countQueriesOfRead(0, NO_CURSOR);
    assertThat(simulation.pendingReadCount).isOne();
    observer.endTransaction(id, true);
    simulation.runAllEvents();
    assertThat(simulation.queriedShardIds).containsOnly(0);
  }

  @Example
  void slowRefreshLeavesOnlyItsShardToTheProxy() {
    SharedPageSimulation simulation = createWarmSimulation();
    simulation.commitUnknownWrite(0);
    simulation.runAllEvents();
    simulation.queryFence = (_, _) -> {};
    var replies = new ArrayList<ShardReply>();
    simulation.readPage(simulation.createPageRequest(0, NO_CURSOR, 1), replies::add);

    simulation.advanceTime(2_000);

    assertThat(replies)
        .containsExactly(
            new ShardReply.PageDeclined(
                simulation.shardPublishers.getFirst().findReachableBuckets()));
  }

  @Property
  void slowRefreshOfABusyListingNeedsNoSecondOne(@ForAll boolean getsPagesMeanwhile) {
    var simulation = new SharedPageSimulation(new Random(1), 1, 4, 1 << 22, 300);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.advanceTime(600);
    simulation.runAllEvents();
    simulation.commitUnknownWrite(0);
    simulation.runAllEvents();
    var heldQueries = new ArrayList<Runnable>();
    simulation.queryFence = (_, query) -> heldQueries.add(query);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    for (int writeCount = 1; writeCount <= 1_000; writeCount++) {
      long key = (1_000L + writeCount) * PageSimulation.PARTITION_COUNT;
      // Writes without a row go to the shard that is stale anyway.
      simulation.bucketByKey.put(key, simulation.returnsRowFromNextWrite() ? writeCount % 4 : 0);
      simulation.startWrite(key, false, false);
      simulation.runAllEvents();
      if (getsPagesMeanwhile && writeCount % 50 == 0) {
        simulation.countQueriesOfRead(0, NO_CURSOR);
      }
    }

    simulation.queryFence = (_, query) -> query.run();
    heldQueries.forEach(Runnable::run);
    simulation.queriedShardIds.clear();
    simulation.runAllEvents();
    simulation.startRead(0, NO_CURSOR, 20);
    simulation.runAllEvents();

    assertThat(simulation.queriedShardIds).containsOnly(0);
    assertThat(simulation.pendingReadCount + simulation.refusedReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void unfinishedCommitOfAClosedShardCostsOneQuery() {
    SharedPageSimulation simulation = createWarmSimulation();
    ChangePublisher publisher = simulation.publishers.getFirst();
    var deposed = new ShardPublisher(publisher, 0, 0, () -> 0, Map::of, () -> false);
    deposed.setOwnership(BucketSet.of(0), List.of());
    var _ = deposed.beginCommit(WrittenKeys.ofBuckets(BucketSet.of(0)));
    deposed.sendAfterDelivery(BucketSet.of(0), ShardReply.Completed.ofCommand("", 0), _ -> {});
    publisher.removeShard(deposed);
    for (int step = 0; step < 2; step++) {
      simulation.advanceTime(100);
      simulation.runAllEvents();
    }

    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isOne();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();
  }

  @Example
  void formerCachingAgentStopsWatchingAtTheFirstInvalidation() {
    SharedPageSimulation simulation = createWarmSimulation();
    simulation.receivesPages = false;
    simulation.startWrite(0, true, false);
    simulation.runAllEvents();

    simulation.partitionConnection();
    simulation.startWrite(0, false, false);
    simulation.runAllEvents();

    assertThat(simulation.countPendingWrites()).isZero();
  }

  @Example
  void slowBatchSendsPagesToItsShardOnlyAfterASecond() {
    SharedPageSimulation simulation = createWarmSimulation();
    ShardPublisher shard = simulation.shardPublishers.getFirst();
    var _ = shard.beginBatch(WrittenKeys.ofBuckets(BucketSet.of(0)));
    var replies = new ArrayList<ShardReply>();
    shard.sendAfterDelivery(BucketSet.of(0), ShardReply.Completed.ofCommand("", 0), replies::add);
    for (int step = 0; step < 9; step++) {
      simulation.advanceTime(100);
      assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();
    }
    assertThat(replies).isEmpty();

    simulation.advanceTime(100);
    simulation.runAllEvents();
    simulation.advanceTime(100);

    assertThat(replies).hasSize(1);
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isOne();
  }

  @Example
  void moveNeitherDelaysPagesNorInvalidatesRows() {
    SharedPageSimulation simulation = createWarmSimulation();
    simulation.addShard();
    simulation.moves.startMove(0, 2, false);
    while (!simulation.events.isEmpty()) {
      simulation.queryCount = 0;
      simulation.startRead(0, NO_CURSOR, 20);
      assertThat(simulation.pendingReadCount + simulation.queryCount).isZero();
      simulation.runEvent();
    }
    assertThat(simulation.moves.getOwner(0)).isEqualTo(2);
    simulation.bucketByKey.put(9_000L, 0);
    simulation.startWrite(9_000, false, false);
    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();

    simulation.startWrite(9_000, true, false);
    simulation.runAllEvents();
    simulation.countQueriesOfRead(0, NO_CURSOR);
    assertThat(simulation.queriedShardIds).containsOnly(0, 2);
    assertThat(simulation.refusedReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void cascadeInvalidatesImportedBuckets() {
    SharedPageSimulation simulation = createWarmSimulation();
    simulation.addShard();
    simulation.moves.startMove(0, 2, false);
    simulation.commitUnknownWrite(2);
    simulation.runAllEvents();
    simulation.countQueriesOfRead(0, NO_CURSOR);

    assertThat(simulation.queriedShardIds).containsOnly(0, 2);
  }

  @Example
  void targetAcknowledgesNoWriteThatALateWatchHasMissed() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 2, 1, 1 << 20, 30);
    simulation.addShard();
    simulation.bucketByKey.put(0L, 0);
    simulation.countQueriesOfRead(1, NO_CURSOR);
    simulation.delayRequestsToLastAgent();
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.moves.startMove(0, 1, false);
    simulation.runAllEvents();
    simulation.startWrite(0, false, false);
    simulation.runAllEvents();
    assertThat(simulation.countPendingWrites()).isOne();

    simulation.resumeConnections();
    simulation.runAllEvents();
    simulation.assertRecovery();
  }

  @Example
  void readWaitsForATargetToConfirmItsImportAndThenLeavesTheBucketsToTheProxy() {
    SharedPageSimulation simulation = createWarmSimulation();
    ShardPublisher shard = simulation.shardPublishers.getFirst();
    var attempt = new MoveAttempt(new UUID(0, 0), 0, 1, BucketSet.of(0));
    CompletableFuture<Void> announcement = shard.beginExport(attempt);
    assertThat(announcement).isNotDone();
    simulation.runAllEvents();
    assertThat(announcement).isDone();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();
    assertThat(simulation.pendingReadCount).isEqualTo(1);

    shard.endExport(attempt);
    simulation.runAllEvents();
    assertThat(simulation.pendingReadCount + simulation.refusedReadCount).isZero();

    shard.beginExport(attempt);
    simulation.runAllEvents();
    simulation.startRead(0, NO_CURSOR, 20);
    simulation.advanceTime(1_000);
    simulation.runAllEvents();
    assertThat(simulation.refusedReadCount).isEqualTo(1);
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void readThatMayRevealAWriteWaitsUntilTheSubscriberHasIt() {
    SharedPageSimulation simulation = createWarmSimulation();
    ShardPublisher shard = simulation.shardPublishers.getFirst();
    var repliedBuckets = new ArrayList<Integer>();
    ReplyFence.Commit commit = shard.beginCommit(WrittenKeys.ofBuckets(BucketSet.of(1, 2)));
    for (int bucket : List.of(1, 2, 3)) {
      shard.sendAfterDelivery(
          BucketSet.of(bucket),
          ShardReply.Completed.ofCommand("", 0),
          _ -> repliedBuckets.add(bucket));
    }
    assertThat(repliedBuckets).containsExactly(3);

    shard.invalidateBuckets(BucketSet.of(1));
    shard.recordWrittenKeys(WrittenKeys.ofBuckets(BucketSet.of(1)));
    commit.finish();
    assertThat(repliedBuckets).containsExactly(3, 2);

    simulation.runAllEvents();
    assertThat(repliedBuckets).containsExactly(3, 2, 1);
  }

  @Example
  void undeliveredWriteDelaysOnlyReadsThatCanHaveItsShardKey() {
    SharedPageSimulation simulation = createWarmSimulation();
    ShardPublisher shard = simulation.shardPublishers.getFirst();
    long writtenKeyHash = 1;
    long otherKeyHash = 1 + Buckets.COUNT;
    var repliedKeyHashes = new ArrayList<Long>();
    shard.invalidateBuckets(BucketSet.of(1));
    shard.recordWrittenKeys(WrittenKeys.ofKey(BucketSet.of(1), writtenKeyHash));
    shard.sendAfterDelivery(
        BucketSet.of(1), writtenKeyHash, ShardReply.Completed.ofCommand("", 0), _ -> {});
    for (long keyHash : List.of(writtenKeyHash, otherKeyHash, ShardCall.ANY_KEY)) {
      shard.sendAfterDelivery(
          BucketSet.of(1),
          keyHash,
          ShardReply.Completed.ofCommand("", 0),
          _ -> repliedKeyHashes.add(keyHash));
    }
    assertThat(repliedKeyHashes).containsExactly(otherKeyHash);

    simulation.runAllEvents();
    assertThat(repliedKeyHashes).hasSize(3);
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
  void displacedCursorIsCachedAgainAfterAnInvalidation() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 8, 1 << 20, 0);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    long key = 3_000L * PageSimulation.PARTITION_COUNT;
    long cursor = key - 30L * PageSimulation.PARTITION_COUNT;
    for (int insertCount = 0; insertCount < 2_500; insertCount++) {
      key -= PageSimulation.PARTITION_COUNT;
      simulation.startWrite(key, false, false);
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
    simulation.shardPublishers.forEach(
        shard -> shard.invalidateBuckets(shard.findReachableBuckets()));
    simulation.runAllEvents();
    for (int readCount = 0; readCount < 10; readCount++) {
      simulation.countQueriesOfRead(0, cursor);
    }
    int refusedCount = simulation.refusedReadCount;

    assertThat(simulation.countQueriesOfRead(0, cursor)).isZero();
    assertThat(simulation.refusedReadCount).isEqualTo(refusedCount);
    assertThat(simulation.violations).isEmpty();
  }

  /** One shard's part of a refresh must fit in one reply. */
  @Property
  void deepListingIsReadAgainIfItsStaleShardHasMostRows(@ForAll boolean isSkewed) {
    var simulation = new SharedPageSimulation(new Random(1), 1, 16, 1 << 24, 0);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    long key = 7_000L * PageSimulation.PARTITION_COUNT;
    long cursor = key - 30L * PageSimulation.PARTITION_COUNT;
    for (int insertCount = 0; insertCount < 6_000; insertCount++) {
      key -= PageSimulation.PARTITION_COUNT;
      if (isSkewed) {
        simulation.bucketByKey.put(key, 0);
      }
      simulation.startWrite(key, false, false);
      simulation.countQueriesOfRead(0, cursor);
    }
    int shardId = simulation.moves.getOwner(0);
    ShardPublisher shard = simulation.shardPublishers.get(shardId);
    shard.invalidateBuckets(BucketSet.of(0));
    simulation.runAllEvents();

    simulation.countQueriesOfRead(0, NO_CURSOR);

    assertThat(simulation.queriedShardIds).hasSize(isSkewed ? 16 : 1);
    assertThat(simulation.violations).isEmpty();
  }

  @Example
  void depthOfAListingStopsGrowingWithTheShardCount() {
    assertThat(ListingPolicy.createShared(8, 4).maxRowCount()).isEqualTo(8_192);
    assertThat(ListingPolicy.createShared(256, 64).maxRowCount()).isEqualTo(16_384);
  }

  @Example
  void deepCursorsDoNotEnlargeTheQueriesOfARefresh() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 16, 1 << 20, 3_000);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    for (int readCount = 0; readCount < 10; readCount++) {
      simulation.countQueriesOfRead(0, 2_900);
    }
    simulation.shardPublishers.forEach(
        shard -> shard.invalidateBuckets(shard.findReachableBuckets()));
    simulation.runAllEvents();

    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isGreaterThanOrEqualTo(16);
    assertThat(simulation.maxQueryLimit).isLessThanOrEqualTo(128);
  }

  @Example
  void readsABucketWithTwoClaimsFromTheShardThatTheProxyNames() {
    var simulation = new SharedPageSimulation(new Random(1), 1, 2, 1 << 20, 3_000);
    simulation.moves.claimOnAllShards(BucketSet.of(1));
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    assertThat(simulation.queriedShardIds).containsOnly(0);

    simulation.moves.claimOnAllShards(BucketSet.EMPTY);
    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isPositive();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isZero();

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

  @Example
  void pageThatSharesAFirstRefreshWaitsForTheWritesThatWereAlreadyPending() {
    SharedPageSimulation simulation = createWarmSimulation();
    var transaction =
        new ShardRequest.Participation(new TransactionId(0, 1), Isolation.READ_COMMITTED, true, 1);
    CommitObserver observer = simulation.observers.getFirst();
    observer.observeStatement(
        PageMessages.createWrite(
            0, BucketSet.of(0), PageMessages.createRowScope(true), transaction),
        _ -> {},
        (_, sink) -> sink.accept(simulation.createWriteReply(1, 1, false)));
    assertThat(observer.markPending(transaction.id(), _ -> false)).isDone();
    simulation.delayRepliesFromLastAgent();
    simulation.countQueriesOfRead(1, NO_CURSOR);
    simulation.startRead(1, NO_CURSOR, 20);
    simulation.resumeConnections();
    simulation.runAllEvents();
    assertThat(simulation.pendingReadCount).isOne();
    observer.endTransaction(transaction.id(), true);
    simulation.runAllEvents();
    assertThat(simulation.pendingReadCount).isZero();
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
