package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static io.kiloshard.agent.cache.PageSimulation.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shared listing with overlapping writes of one row, and with cursors that inserts displace. */
class BusySharedListingTest {
  private static final int SHARD_COUNT = 2;
  private static final long OLDEST_KEY = 100_000L * PARTITION_COUNT;
  private static final BucketSet BUCKET = BucketSet.of(0);

  private final SharedPageSimulation simulation =
      new SharedPageSimulation(new Random(1), 1, SHARD_COUNT, 1 << 26, 0);
  private final int shardId = simulation.moves.getOwner(0);
  private final CommitObserver observer = simulation.observers.get(shardId);

  @BeforeEach
  void fillListing() {
    simulation.committedRows.put(OLDEST_KEY, 0L);
    simulation.bucketByKey.put(OLDEST_KEY, 0);
    // The next poll names the listing's format, so that writes return their rows.
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation
        .shardPublishers
        .get(shardId)
        .publishWrite(BUCKET, PageMessages.hashPartition(0), null, 0);
    simulation.runAllEvents();
    simulation.countQueriesOfRead(0, NO_CURSOR);
  }

  @Test
  void writesOfOneRowInOneBatchOrLaterOnesCostNoQuery() {
    List<LongConsumer> writes =
        List.of(startWrite(1, null), startWrite(2, null), startWrite(3, null));
    simulation.commitRow(OLDEST_KEY, 3L);
    writes.get(0).accept(10);
    writes.get(1).accept(10);
    writes.get(2).accept(11);

    assertCurrentPage(/* expectedQueryCount= */ 0);
  }

  @Test
  void writeThatIsObservedAfterALaterOneInvalidates() {
    List<LongConsumer> writes = List.of(startWrite(1, null), startWrite(2, null));
    simulation.commitRow(OLDEST_KEY, 2L);
    writes.get(1).accept(11);
    writes.get(0).accept(10);

    assertCurrentPage(/* expectedQueryCount= */ 1);
  }

  @Test
  void transactionThatHasWaitedForTheRowCostsNoQuery() {
    var id = new TransactionId(5, 1);
    LongConsumer waiter =
        startWrite(2, new ShardRequest.Participation(id, Isolation.READ_COMMITTED, true, 0));
    startWrite(1, null).accept(10);
    waiter.accept(0);
    ReplyFence.Commit commit = observer.beginCommit(id);
    simulation.commitRow(OLDEST_KEY, 2L);
    observer.endTransaction(id, /* isCommitted= */ true);
    commit.finish();

    assertCurrentPage(/* expectedQueryCount= */ 0);
  }

  @Test
  void insertsDeepenTheListingBeyondWhatARefreshReads() {
    int refreshedRowCount = ListingPolicy.createShared(SHARD_COUNT, 1).maxRowCount();
    long key = insertRows(OLDEST_KEY, 3_000);
    for (int missCount = 0; missCount < 16; missCount++) {
      simulation.countQueriesOfRead(0, OLDEST_KEY);
    }
    long cursor = key + 100 * PARTITION_COUNT;
    insertRows(key, 4 * refreshedRowCount);

    assertThat(simulation.countQueriesOfRead(0, cursor)).isZero();

    invalidateShard();
    simulation.maxQueryLimit = 0;
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isPositive();
    assertThat(simulation.maxQueryLimit).isLessThan(2 * refreshedRowCount);
    assertThat(simulation.violations).isEmpty();
  }

  @Test
  void pageBeyondTheListingDoesNotWaitForTheRefreshOfOneShard() {
    for (long index = 1; index < 3_000; index++) {
      simulation.committedRows.put(index * PARTITION_COUNT, 0L);
      simulation.bucketByKey.put(index * PARTITION_COUNT, (int) index % 2);
    }
    simulation.shardPublishers.forEach(shard -> shard.invalidateBuckets(BucketSet.ALL));
    simulation.runAllEvents();
    simulation.countQueriesOfRead(0, NO_CURSOR);
    invalidateShard();
    var heldQueries = new ArrayList<Runnable>();
    simulation.queryFence = (_, query) -> heldQueries.add(query);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.queryFence = (_, query) -> query.run();

    simulation.countQueriesOfRead(0, 2_900 * PARTITION_COUNT);

    assertThat(heldQueries).hasSize(1);
    assertThat(simulation.pendingReadCount).isOne();
    assertThat(simulation.violations).isEmpty();
  }

  private void invalidateShard() {
    simulation.shardPublishers.get(shardId).invalidateBuckets(BUCKET);
    simulation.runAllEvents();
  }

  /** Inserts rows before {@code firstKey} while pages arrive, and returns the lowest key. */
  private long insertRows(long firstKey, int rowCount) {
    long key = firstKey;
    for (int index = 0; index < rowCount; index++) {
      key -= PARTITION_COUNT;
      simulation.bucketByKey.put(key, 0);
      LongConsumer write = startWrite(key, 1, null);
      simulation.commitRow(key, 1L);
      write.accept(OLDEST_KEY - key);
      simulation.runAllEvents();
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
    return key;
  }

  private LongConsumer startWrite(long value, ShardRequest.Participation transaction) {
    return startWrite(OLDEST_KEY, value, transaction);
  }

  /** Returns the action that delivers the write's reply with a timestamp. */
  private LongConsumer startWrite(long key, long value, ShardRequest.Participation transaction) {
    var replies = new ArrayList<LongConsumer>();
    ShardRequest.Execute request =
        PageMessages.createWrite(shardId, BUCKET, PageMessages.createRowScope(false), transaction);
    observer.observeStatement(
        request,
        _ -> {},
        (observed, sink) -> {
          ShardReply.Completed reply =
              simulation.createWriteReply(key, value, !observed.equals(request));
          replies.add(timestamp -> sink.accept(reply.withTimestamp(timestamp)));
        });
    return replies.getFirst();
  }

  private void assertCurrentPage(int expectedQueryCount) {
    simulation.runAllEvents();
    assertThat(simulation.countQueriesOfRead(0, NO_CURSOR)).isEqualTo(expectedQueryCount);
    assertThat(simulation.pendingReadCount + simulation.refusedReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }
}
