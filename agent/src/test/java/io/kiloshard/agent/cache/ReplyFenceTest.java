package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replies wait only for the commits of their own shard keys. All keys here share one bucket. */
class ReplyFenceTest {
  private static final BucketSet BUCKET = BucketSet.of(0);
  private static final long FIRST_KEY = 0;
  private static final long SECOND_KEY = Buckets.COUNT;
  private static final long UNWRITTEN_KEY = -Buckets.COUNT;
  private static final List<Long> READ_KEYS =
      List.of(FIRST_KEY, SECOND_KEY, UNWRITTEN_KEY, ShardCall.ANY_KEY);

  private final SharedPageSimulation simulation =
      new SharedPageSimulation(new Random(1), 1, 2, 1 << 20, 30);
  private final CommitObserver observer = simulation.observers.get(simulation.moves.getOwner(0));
  private final ShardRequest.Participation transaction =
      new ShardRequest.Participation(new TransactionId(5, 1), Isolation.READ_COMMITTED, true, 0);

  @BeforeEach
  void fillListing() {
    simulation.countQueriesOfRead(0, PageSimulation.NO_CURSOR);
  }

  @Test
  void batchDelaysOnlyReadsOfItsKeys() {
    var keys = WrittenKeys.ofKey(BUCKET, FIRST_KEY);
    keys.addKey(BUCKET, SECOND_KEY);
    ReplyFence.Commit commit = observer.beginBatch(keys);

    List<Long> repliedKeys = startReads();
    assertThat(repliedKeys).containsExactly(UNWRITTEN_KEY);

    commit.finish();
    assertThat(repliedKeys).containsExactlyInAnyOrderElementsOf(READ_KEYS);
  }

  @Test
  void batchWithOneUnknownKeyDelaysItsWholeBucket() {
    var keys = WrittenKeys.ofKey(BUCKET, FIRST_KEY);
    keys.addKey(BUCKET, ShardCall.ANY_KEY);
    var _ = observer.beginBatch(keys);

    assertThat(startReads()).isEmpty();
  }

  @Test
  void keysBeyondTheLimitStillDelayTheirReads() {
    var keys = new WrittenKeys();
    for (long index = 1_000; index >= 0; index--) {
      keys.addKey(BUCKET, index * Buckets.COUNT);
    }
    var _ = observer.beginBatch(keys);

    assertThat(startReads()).doesNotContain(FIRST_KEY, SECOND_KEY);
  }

  /** The second key's row is in no listing, but a read of it reveals the whole transaction. */
  @Test
  void transactionDelaysReadsOfAllItsKeysUntilItsChangesAreDelivered() {
    writeRow(FIRST_KEY, /* rowKey= */ 0);
    writeRow(SECOND_KEY, /* rowKey= */ 1);
    ReplyFence.Commit commit = observer.beginCommit(transaction.id());
    List<Long> keysDuringCommit = startReads();
    observer.endTransaction(transaction.id(), /* isCommitted= */ true);
    commit.finish();
    List<Long> keysAfterCommit = startReads();

    assertThat(keysDuringCommit).containsExactly(UNWRITTEN_KEY);
    assertThat(keysAfterCommit).containsExactly(UNWRITTEN_KEY);
    simulation.runAllEvents();
    assertThat(keysDuringCommit).containsExactlyInAnyOrderElementsOf(READ_KEYS);
    assertThat(keysAfterCommit).containsExactlyInAnyOrderElementsOf(READ_KEYS);
  }

  private void writeRow(long keyHash, long rowKey) {
    ShardRequest.Execute write =
        PageMessages.createWrite(
            simulation.moves.getOwner(0), BUCKET, PageMessages.createRowScope(true), transaction);
    observer.observeStatement(
        write.withCall(write.call().withRouting(keyHash, true)),
        _ -> {},
        (_, sink) -> sink.accept(simulation.createWriteReply(rowKey, 1, false)));
  }

  /** Returns the list to which the replies add their keys. */
  private List<Long> startReads() {
    var repliedKeys = new ArrayList<Long>();
    for (long keyHash : READ_KEYS) {
      simulation
          .shardPublishers
          .get(simulation.moves.getOwner(0))
          .sendAfterDelivery(
              BUCKET,
              keyHash,
              ShardReply.Completed.ofCommand("", 0),
              _ -> repliedKeys.add(keyHash));
    }
    return repliedKeys;
  }
}
