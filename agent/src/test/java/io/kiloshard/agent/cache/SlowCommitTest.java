package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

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

/** A shard whose commits are slow must not get more queries from pages than a fast one. */
class SlowCommitTest {
  private static final BucketSet BUCKET = BucketSet.of(0);
  private static final TransactionId TRANSACTION_ID = new TransactionId(5, 1);

  private final SharedPageSimulation simulation =
      new SharedPageSimulation(new Random(1), 1, 2, 1 << 20, 30);
  private final int shardId = simulation.moves.getOwner(0);
  private final ShardPublisher shard = simulation.shardPublishers.get(shardId);
  private final CommitObserver observer = simulation.observers.get(shardId);
  private final List<ShardReply> readReplies = new ArrayList<>();

  @BeforeEach
  void fillListings() {
    simulation.bucketByKey.put(0L, 0);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.countQueriesOfRead(1, NO_CURSOR);
    runMillis(300);
    simulation.countQueriesOfRead(0, NO_CURSOR);
  }

  @Test
  void overdueTransactionSendsOnlyThePagesOfItsPartitionToTheShard() {
    writeFirstPartition();
    var _ = observer.beginCommit(TRANSACTION_ID);
    startPointRead();
    runMillis(300);

    assertThat(readReplies).hasSize(1);
    assertThat(simulation.countQueriesOfRead(1, NO_CURSOR)).isZero();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isOne();
    assertThat(simulation.pendingReadCount + simulation.refusedReadCount).isZero();
  }

  @Test
  void commitIsOverdueLaterOnlyWhileBatchesAreSlow() {
    ReplyFence.Commit batch = observer.beginBatch(WrittenKeys.ofBuckets(BUCKET));
    runMillis(300);
    batch.finish();

    assertThat(measureMillisUntilOverdue()).isBetween(900, 1_000);
    runMillis(10_000);
    assertThat(measureMillisUntilOverdue()).isBetween(100, 200);
  }

  /** Otherwise a commit that waits for a reader's lock would prolong its own timeout. */
  @Test
  void overdueCommitDoesNotDelayTheNextOne() {
    assertThat(measureMillisUntilOverdue()).isBetween(100, 200);
    assertThat(measureMillisUntilOverdue()).isBetween(100, 200);
  }

  @Test
  void pageWaitsForAPendingWriteForLongerAfterASlowOne() {
    assertThat(countQueriesDuringSlowPreparedPart()).isPositive();
    simulation.countQueriesOfRead(0, NO_CURSOR);

    assertThat(countQueriesDuringSlowPreparedPart()).isZero();
    assertThat(simulation.pendingReadCount + simulation.refusedReadCount).isZero();
  }

  private int countQueriesDuringSlowPreparedPart() {
    writeFirstPartition();
    observer.markPending(TRANSACTION_ID, _ -> false);
    simulation.runAllEvents();
    simulation.countQueriesOfRead(0, NO_CURSOR);
    runMillis(300);
    int queryCount = simulation.queryCount;
    observer.endTransaction(TRANSACTION_ID, /* isCommitted= */ false);
    runMillis(10);
    return queryCount;
  }

  private int measureMillisUntilOverdue() {
    ReplyFence.Commit commit = observer.beginCommit(BUCKET);
    startPointRead();
    int millis = 0;
    while (shard.overdueCommitCount == 0 && millis < 5_000) {
      runMillis(10);
      millis += 10;
    }
    commit.finish();
    runMillis(10);
    return millis;
  }

  private void writeFirstPartition() {
    observer.observeStatement(
        PageMessages.createWrite(
            shardId,
            BUCKET,
            PageMessages.createRowScope(true),
            new ShardRequest.Participation(TRANSACTION_ID, Isolation.READ_COMMITTED, true, 0)),
        _ -> {},
        (_, sink) -> sink.accept(simulation.createWriteReply(0, 1, false)));
  }

  private void startPointRead() {
    shard.sendAfterDelivery(BUCKET, ShardReply.Completed.ofCommand("", 0), readReplies::add);
  }

  private void runMillis(int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += 10) {
      simulation.advanceTime(10);
      simulation.runAllEvents();
    }
  }
}
