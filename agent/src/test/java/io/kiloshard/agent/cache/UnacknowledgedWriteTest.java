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
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pages that overlap a commit which PostgreSQL shows, and whose reply is still delayed. */
class UnacknowledgedWriteTest {
  /** Both keys are in partition 0. Bucket 0 begins on shard 0, and bucket 2 is on shard 1. */
  private static final Map<Long, Integer> BUCKET_BY_KEY = Map.of(0L, 0, 3L, 2);

  private final SharedPageSimulation simulation =
      new SharedPageSimulation(new Random(1), 2, 2, 2, 1 << 20, 0);
  private final List<ShardReply> replies = new ArrayList<>();

  @BeforeEach
  void fillListing() {
    simulation.bucketByKey.putAll(BUCKET_BY_KEY);
    BUCKET_BY_KEY.keySet().forEach(key -> simulation.commitRow(key, 0L));
    simulation.cachingIndex = 0;
    readRepeatedly();
  }

  @Test
  void refreshFromBeforeACutoverShowsNoPartOfATransactionOnTheTarget() {
    simulation.commitUnknownWrite(1);
    simulation.runAllEvents();
    var heldQueries = new ArrayList<Runnable>();
    simulation.queryFence = (_, query) -> heldQueries.add(query);
    simulation.readPage(createRequest(), _ -> {});
    simulation.runAllEvents();
    simulation.queryFence = (_, query) -> query.run();
    simulation.moves.startMove(0, 1, false);
    simulation.runAllEvents();
    simulation.advanceTime(1);
    simulation.readPage(createRequest(), replies::add);
    simulation.runAllEvents();
    assertThat(replies).isEmpty();

    prepareWriteOfBothKeys();
    BUCKET_BY_KEY.keySet().forEach(key -> simulation.commitRow(key, 1L));
    heldQueries.forEach(Runnable::run);
    simulation.runAllEvents();

    assertThat(decodeReply()).containsExactly(List.of(1L, 0L), List.of(1L, 3L));
  }

  @Test
  void listingShowsARowOnlyOnceAnotherAgentKnowsThatItsEntryLags() {
    ShardRequest.ReadPage listingRequest = createRequest();
    simulation.createIndex(PageQuery.Coverage.ROWS);
    simulation.cachingIndex = 1;
    readRepeatedly();
    simulation.cachingIndex = 0;
    simulation.readPage(listingRequest, _ -> {});
    simulation.runAllEvents();
    // The last connection is that of subscriber 1, which watches only the index.
    simulation.delayRepliesFromLastAgent();
    simulation.startWrite(3, false, false);
    simulation.runAllEvents();

    simulation.readPage(listingRequest, replies::add);
    simulation.runAllEvents();
    assertThat(replies).isEmpty();

    simulation.resumeConnections();
    simulation.runAllEvents();
    assertThat(decodeReply()).containsExactly(List.of(0L, 0L), List.of(1L, 3L));
  }

  private void prepareWriteOfBothKeys() {
    CommitObserver observer = simulation.observers.get(1);
    var transaction =
        new ShardRequest.Participation(new TransactionId(5, 1), Isolation.READ_COMMITTED, true, 0);
    BUCKET_BY_KEY.forEach(
        (key, bucket) ->
            observer.observeStatement(
                PageMessages.createWrite(
                    1, BucketSet.of(bucket), PageMessages.createRowScope(true), transaction),
                _ -> {},
                (_, sink) -> sink.accept(simulation.createWriteReply(key, 1, false))));
    observer.markPending(transaction.id(), _ -> false);
    simulation.runAllEvents();
  }

  private ShardRequest.ReadPage createRequest() {
    return simulation.createPageRequest(0, NO_CURSOR, 2);
  }

  /** Returns the value and the key of each row of the only reply. */
  private List<List<Long>> decodeReply() {
    assertThat(replies).singleElement().isInstanceOf(ShardReply.Page.class);
    return PageMessages.decodePage((ShardReply.Page) replies.getFirst());
  }

  private void readRepeatedly() {
    for (int round = 0; round < 8; round++) {
      simulation.advanceTime(200);
      simulation.runAllEvents();
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
  }
}
