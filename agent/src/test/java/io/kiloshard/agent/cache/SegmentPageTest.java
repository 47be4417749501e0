package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.PageSimulation.NO_CURSOR;
import static io.kiloshard.agent.cache.PageSimulation.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardReply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pages of partition 0 in the rows that a refresh has cut off a deep listing. */
class SegmentPageTest {
  private static final int SHARD_COUNT = 3;
  private static final int REFRESHED_ROW_COUNT =
      ListingPolicy.createShared(SHARD_COUNT, 1).maxRowCount();
  private static final int SEED_COUNT = Integer.getInteger("segment.seeds", 40);

  /** Leaves a free key of the partition after each row. */
  private static final long KEY_STEP = 2 * PARTITION_COUNT;

  private static final long OLDEST_KEY = 100_000 * KEY_STEP;
  private static final long CURSOR = OLDEST_KEY - 200 * KEY_STEP;

  private SharedPageSimulation simulation;
  private long newestKey;

  @Test
  void pageQueriesOnlyTheShardsInvalidatedSinceItsRowsWereCutOff() {
    createDeepListing(1);
    assertThat(simulation.countQueriesOfRead(0, CURSOR)).isZero();

    invalidateShard(0);
    assertQueriedShards(CURSOR, 0);
    assertQueriedShards(CURSOR, 0);

    long refreshedCursor = newestKey + 100 * KEY_STEP;
    insertRows(2 * REFRESHED_ROW_COUNT);
    assertQueriedShards(refreshedCursor);
    invalidateShard(1);
    assertQueriedShards(refreshedCursor, 1);
    assertQueriedShards(CURSOR, 0, 1);
  }

  @Test
  void everyCursorAroundTheCutQueriesAtMostTheInvalidatedShard() {
    createDeepListing(1);
    invalidateShard(0);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    // Neither the refreshed rows nor the segment may put this row next to the segment's first.
    writeRow(newestKey + PARTITION_COUNT, 1);

    for (int depth = REFRESHED_ROW_COUNT - 300; depth < REFRESHED_ROW_COUNT + 50; depth += 5) {
      simulation.countQueriesOfRead(0, newestKey + depth * KEY_STEP);
      assertThat(simulation.queriedShardIds).isSubsetOf(0);
    }
    assertThat(simulation.violations).isEmpty();
  }

  @Test
  void cursorBetweenTheRefreshedRowsAndASegmentQueriesAllShards() {
    createDeepListing(1);
    invalidateShard(0);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    // These rows push the end of the next refresh far before the first segment.
    for (int depth = 0; depth < REFRESHED_ROW_COUNT / 2; depth++) {
      long key = newestKey + depth * KEY_STEP + PARTITION_COUNT;
      simulation.bucketByKey.put(key, 0);
      simulation.commitRow(key, 1L);
    }
    invalidateShard(0);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    writeRow(newestKey + PARTITION_COUNT - KEY_STEP, 1);

    assertQueriedShards(newestKey + REFRESHED_ROW_COUNT * 7L / 8 * KEY_STEP, 0, 1, 2);
  }

  @Test
  void segmentsSurviveAMove() {
    createDeepListing(1);
    invalidateShard(0);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.moves.startMove(MoveSimulation.BUCKETS_PER_SHARD, 2, false);
    simulation.runAllEvents();

    assertQueriedShards(CURSOR, 0);
  }

  @Test
  void timeoutNamesTheInvalidatedShard() {
    createDeepListing(1);
    invalidateShard(0);
    simulation.countQueriesOfRead(0, NO_CURSOR);
    simulation.queryFence = (_, _) -> {};
    var replies = new ArrayList<ShardReply>();
    simulation.readPage(simulation.createPageRequest(0, CURSOR, 20), replies::add);
    for (int step = 0; step < 30; step++) {
      simulation.runAllEvents();
      simulation.advanceTime(100);
    }

    assertThat(replies)
        .containsExactly(new ShardReply.PageDeclined(simulation.moves.findOwnedBuckets(0)));
  }

  @Test
  void pagesAreExactAndFreshUnderWritesMovesAndFaults() {
    int segmentPageCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      createDeepListing(seed);
      simulation.ignoresRejectedPages = true;
      int[] pageQueryCounts = new int[SHARD_COUNT];
      simulation.queryFence =
          (request, query) -> {
            if (request.call().statement().sql().startsWith("page")) {
              pageQueryCounts[request.shardId()]++;
            }
            query.run();
          };
      invalidateShard(0);
      Random random = simulation.random;
      for (int step = 0; step < 2_500; step++) {
        switch (random.nextInt(40)) {
          case 0, 1, 2 -> startRandomWrite();
          case 3, 4 -> simulation.startRead(0, drawKey() - 4 * KEY_STEP, 1 + random.nextInt(20));
          case 5 -> {
            if (seed % 4 == 0 && random.nextInt(10) == 0) {
              simulation.moves.startRandomMove();
            }
          }
          case 6, 7, 8, 9 -> {
            if (seed % 2 == 0) {
              simulation.runRandomSlowdown();
              simulation.runRandomFault();
            }
          }
          default -> simulation.runEvent();
        }
      }
      simulation.assertRecovery();
      segmentPageCount += pageQueryCounts[0] - Math.min(pageQueryCounts[1], pageQueryCounts[2]);
      assertThat(simulation.violations).as("seed %d", seed).isEmpty();
    }
    assertThat(segmentPageCount).isGreaterThan(10 * SEED_COUNT);
  }

  /** Each write begins after the previous one's reply, so a page must be one of their states. */
  @Test
  void acceptedPagesShowNoCommitWithoutTheEarlierOnes() {
    List<Long> keys = List.of(CURSOR + KEY_STEP, CURSOR + 2 * KEY_STEP, CURSOR + 3 * KEY_STEP);
    var acceptedPages = new ArrayList<List<Long>>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      createDeepListing(seed);
      simulation.tableCommitAgeNanos = 0;
      invalidateShard(0);
      Random random = simulation.random;
      Set<List<Long>> states = new HashSet<>();
      acceptedPages.clear();
      for (int step = 0; step < 3_000; step++) {
        simulation.channel.advanceTimeBy(1, TimeUnit.MICROSECONDS);
        states.add(keys.stream().map(simulation.committedRows::get).toList());
        int action = random.nextInt(30);
        if (action < 8 && simulation.countPendingWrites() == 0) {
          startWrite(keys.get(random.nextInt(keys.size())), false, false);
        } else if (action == 8) {
          simulation.readPage(
              simulation.createPageRequest(0, CURSOR, keys.size()),
              reply -> {
                if (reply instanceof ShardReply.Page page
                    && page.commitAgeNanos() == ShardReply.NO_COMMIT
                    && page.crossShardAgeNanos() > 0) {
                  acceptedPages.add(
                      PageMessages.decodePage(page).stream().map(List::getFirst).toList());
                }
              });
        } else {
          simulation.runEvent();
        }
      }
      assertThat(acceptedPages).as("seed %d", seed).isNotEmpty().isSubsetOf(states);
    }
  }

  private void startRandomWrite() {
    Random random = simulation.random;
    startWrite(drawKey(), random.nextInt(5) == 0, random.nextInt(4) == 0);
  }

  /** Most writes that invalidate go to shard 0, so that the segment keeps some current shards. */
  private void startWrite(long key, boolean isDelete, boolean inTransaction) {
    boolean invalidates = isDelete || !simulation.returnsRowFromNextWrite();
    long writtenKey = key;
    if (invalidates && simulation.random.nextInt(50) > 0) {
      writtenKey = key - key % (SHARD_COUNT * KEY_STEP);
    }
    simulation.startWrite(writtenKey, isDelete, inTransaction);
  }

  /** Returns a key near the first row, the segment's first row, the cut, or {@link #CURSOR}. */
  private long drawKey() {
    Random random = simulation.random;
    long center =
        switch (random.nextInt(6)) {
          case 0 -> newestKey;
          case 1 -> newestKey + REFRESHED_ROW_COUNT * 15L / 16 * KEY_STEP;
          case 2 -> newestKey + REFRESHED_ROW_COUNT * KEY_STEP;
          default -> CURSOR;
        };
    long key = center + (long) random.nextInt(-20, 20) * PARTITION_COUNT;
    simulation.bucketByKey.putIfAbsent(key, computeBucket(key));
    return key;
  }

  private void assertQueriedShards(long cursor, Integer... shardIds) {
    simulation.countQueriesOfRead(0, cursor);
    assertThat(simulation.queriedShardIds).containsExactlyInAnyOrder(shardIds);
    assertThat(simulation.pendingReadCount + simulation.refusedReadCount).isZero();
    assertThat(simulation.violations).isEmpty();
  }

  private void invalidateShard(int shardId) {
    simulation.commitUnknownWrite(shardId);
    simulation.runAllEvents();
  }

  private void createDeepListing(long seed) {
    simulation =
        new SharedPageSimulation(new Random(seed), 1, SHARD_COUNT, SHARD_COUNT, 1 << 26, 0);
    simulation.hasWitnesses = true;
    // Only a page of all buckets is validated by the agent alone.
    simulation.moves.addFixedBuckets(
        BucketSet.ALL.subtract(
            BucketSet.of(IntStream.range(0, simulation.moves.getBucketCount()).toArray())));
    for (long key = OLDEST_KEY; key < OLDEST_KEY + 500 * KEY_STEP; key += KEY_STEP) {
      simulation.committedRows.put(key, 0L);
      simulation.bucketByKey.put(key, computeBucket(key));
    }
    for (int round = 0; round < 4; round++) {
      simulation.advanceTime(200);
      simulation.runAllEvents();
      simulation.countQueriesOfRead(0, NO_CURSOR);
    }
    for (int missCount = 0; missCount < 12; missCount++) {
      simulation.countQueriesOfRead(0, 2 * OLDEST_KEY);
    }
    newestKey = OLDEST_KEY;
    insertRows(REFRESHED_ROW_COUNT * 3 / 2);
    simulation.refusedReadCount = 0;
  }

  private void insertRows(int rowCount) {
    for (int index = 1; index <= rowCount; index++) {
      newestKey -= KEY_STEP;
      writeRow(newestKey, computeBucket(newestKey) / MoveSimulation.BUCKETS_PER_SHARD);
      if (index % 64 == 0 || index == rowCount) {
        simulation.readPage(simulation.createPageRequest(0, NO_CURSOR, 20), _ -> {});
        simulation.runAllEvents();
      }
    }
  }

  /** Commits a row, which the listing gets without a query. */
  private void writeRow(long key, int shardId) {
    int bucket = shardId * MoveSimulation.BUCKETS_PER_SHARD;
    simulation.bucketByKey.put(key, bucket);
    simulation
        .observers
        .get(shardId)
        .observeStatement(
            PageMessages.createWrite(
                shardId, BucketSet.of(bucket), PageMessages.createRowScope(false), null),
            _ -> {},
            (_, sink) -> {
              simulation.commitRow(key, 0L);
              sink.accept(simulation.createWriteReply(key, 0, /* isCaptured= */ true));
            });
    simulation.runAllEvents();
    simulation.advanceTime(1);
  }

  private static int computeBucket(long key) {
    return (int) (key / KEY_STEP % SHARD_COUNT) * MoveSimulation.BUCKETS_PER_SHARD;
  }
}
