package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A transaction's partition lags from its write, so that its commit waits for no index watcher. */
class PinnedLagTest {
  private static final int SHARD_ID = 5;
  private static final int BUCKET = SHARD_ID * MoveSimulation.BUCKETS_PER_SHARD;
  private static final TransactionId FIRST_ID = new TransactionId(5, 1);
  private static final TransactionId SECOND_ID = new TransactionId(5, 2);

  private final SharedPageSimulation simulation =
      new SharedPageSimulation(new Random(1), 1, 8, 0, 300);
  private final CommitObserver observer = simulation.observers.get(SHARD_ID);

  @BeforeEach
  void watchIndex() {
    simulation.bucketByKey.put(0L, BUCKET);
    simulation.createIndex(PageQuery.Coverage.ROWS);
    runRounds();
    assertThat(isShardQueried()).isFalse();
  }

  @Test
  void neitherTheWriteNorItsPrepareNorItsCommitWaitsForAMessage() {
    var replies = new ArrayList<ShardReply>();
    writeFirstPartition(FIRST_ID, replies);
    assertThat(replies).hasSize(1);
    simulation.runAllEvents();
    int batchCount = simulation.batchCount;

    assertThat(observer.markPending(FIRST_ID, _ -> false)).isDone();
    observer.endTransaction(FIRST_ID, /* isCommitted= */ true);
    observer.delayEndReply(FIRST_ID, replies::add).accept(ShardReply.Completed.ofCommand("", 0));
    simulation.runAllEvents();

    assertThat(replies).hasSize(2);
    assertThat(simulation.batchCount).isEqualTo(batchCount);
  }

  @Test
  void prepareWaitsForALagThatIsNotDeliveredYet() {
    writeFirstPartition(FIRST_ID, new ArrayList<>());
    CompletableFuture<Void> delivery = observer.markPending(FIRST_ID, _ -> false);

    assertThat(delivery).isNotDone();
    simulation.runAllEvents();
    assertThat(delivery).isDone();
  }

  @Test
  void prepareOfATableOnSeveralShardsStillWaitsForItsPendingWrite() {
    writeFirstPartition(FIRST_ID, new ArrayList<>());
    simulation.runAllEvents();

    assertThat(observer.markPending(FIRST_ID, _ -> true)).isNotDone();
  }

  @Test
  void lagOutlastsRoundsUntilItsLastTransactionHasEnded() {
    writeFirstPartition(FIRST_ID, new ArrayList<>());
    writeFirstPartition(SECOND_ID, new ArrayList<>());
    observer.endTransaction(FIRST_ID, /* isCommitted= */ false);
    runRounds();

    assertThat(isShardQueried()).isTrue();
    assertThat(simulation.shardPublishers.get(SHARD_ID).getIndexBacklog().awaitChange())
        .as("an idle transaction needs no rounds")
        .isNotDone();
    observer.endTransaction(SECOND_ID, /* isCommitted= */ false);
    runRounds();
    assertThat(isShardQueried()).isFalse();
    assertThat(simulation.violations).isEmpty();
  }

  private void writeFirstPartition(TransactionId id, List<ShardReply> replies) {
    observer.observeStatement(
        PageMessages.createWrite(
            SHARD_ID,
            BucketSet.of(BUCKET),
            PageMessages.createRowScope(true),
            new ShardRequest.Participation(id, Isolation.READ_COMMITTED, true, 0)),
        replies::add,
        (_, sink) -> sink.accept(simulation.createWriteReply(0, 1, false)));
  }

  private boolean isShardQueried() {
    simulation.countQueriesOfRead(0, NO_CURSOR);
    return simulation.queriedShardIds.contains(SHARD_ID);
  }

  private void runRounds() {
    for (int round = 0; round < 9; round++) {
      simulation.countQueriesOfRead(0, NO_CURSOR);
      simulation.advanceTime(200);
      simulation.runAllEvents();
    }
  }
}
