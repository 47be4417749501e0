package io.kiloshard.proxy.engine.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.proxy.engine.merge.RowRange;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntPredicate;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class IndexedPageSearchTest {
  private static final int PAGE_SIZE = 20;

  @Property(tries = 300, seed = "1")
  void returnsExactPageWhenEntriesLackRowsAndBucketsMove(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 80) int shardCount) {
    var random = new Random(seed);
    var shards = new FakeShards(shardCount);
    addEntries(shards, random, random.nextInt(200), key -> key % 4 == 3 || random.nextBoolean());
    shards.beforeStatement =
        () -> shards.moveBucket(random.nextInt(Buckets.COUNT), random.nextInt(shardCount + 1));
    var range = new RowRange(random.nextInt(10), 1 + random.nextInt(PAGE_SIZE), false);

    assertThat(findPage(shards, range))
        .contains(
            shards.getSortedKeys(BucketSet.ALL).stream()
                .skip(range.offset())
                .limit(range.limit())
                .toList());
  }

  @Example
  void readsFewMoreShardsWhenNewestRowsAreUncommitted() {
    int uncommittedCount = 3;
    var shards = new FakeShards(256);
    addEntries(shards, new Random(1), 1_000, key -> key >= uncommittedCount);

    assertThat(findPage(shards, new RowRange(0, PAGE_SIZE, false)))
        .contains(shards.getSortedKeys(BucketSet.ALL).subList(0, PAGE_SIZE));
    assertThat(shards.statementCount).isLessThanOrEqualTo(PAGE_SIZE + 2 * uncommittedCount);
  }

  @Example
  void returnsNothingWhenTooFewEntriesHaveRows() {
    var shards = new FakeShards(64);
    addEntries(shards, new Random(1), 1_000, key -> key % 10 == 0);

    assertThat(findPage(shards, new RowRange(0, PAGE_SIZE, false))).isEmpty();
  }

  private static void addEntries(FakeShards shards, Random random, int count, IntPredicate hasRow) {
    for (int key = 0; key < count; key++) {
      int bucket = random.nextInt(Buckets.COUNT);
      shards.appendEntry(bucket, key);
      if (hasRow.test(key)) {
        shards.insertKey(bucket, key);
      }
    }
  }

  private static Optional<List<Long>> findPage(FakeShards shards, RowRange range) {
    var statements =
        new PageStatements(
            ShardStatement.of(ShardStatement.Access.READ, "SELECT key, key FROM keys"),
            List.of(new SortKey(1, TypeOids.INT8, false, false)),
            false,
            "",
            null);
    return new IndexedPageSearch(shards, statements, Parameters.EMPTY, range, 1)
        .findPage(
            BucketSet.ALL,
            new IndexedPageSearch.EntryQuery("by_key", 0, FakeShards::createEntryCall))
        .join()
        .map(page -> page.decodeRows().stream().map(row -> DataRows.getLong(row[0], 0)).toList());
  }
}
