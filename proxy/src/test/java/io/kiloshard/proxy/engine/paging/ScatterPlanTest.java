package io.kiloshard.proxy.engine.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.proxy.engine.merge.Results;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScatterPlanTest {
  enum Placement {
    UNIFORM,
    /** 90% of the rows are on one shard. */
    SKEWED,
    /** Each shard holds one range of keys. */
    CLUSTERED
  }

  @Property(tries = 400, seed = "1")
  void returnsTheRowsOfOneSortedTable(
      @ForAll long seed,
      @ForAll Placement placement,
      @ForAll @IntRange(min = 1, max = 40) int shardCount,
      @ForAll boolean withTies) {
    var random = new Random(seed);
    int rowCount = random.nextInt(1 << random.nextInt(15));
    FakeShards shards =
        createShards(random, shardCount, rowCount, placement, 1 + random.nextInt(3) * 20);
    shards.maxBatchRows = random.nextBoolean() ? Integer.MAX_VALUE : 2 + rowCount / 50;
    int offset = random.nextInt(rowCount + rowCount / 4 + 1);
    long limit = random.nextInt(8) == 0 ? ScatterPlan.NO_LIMIT : random.nextInt(50);

    List<Long> page = readPage(shards, offset, limit, withTies);

    List<Long> remaining = shards.getSortedKeys(BucketSet.ALL).stream().skip(offset).toList();
    List<Long> expected = remaining.stream().limit(limit).toList();
    if (withTies && !expected.isEmpty()) {
      expected = remaining.subList(0, remaining.lastIndexOf(expected.getLast()) + 1);
    }
    assertThat(page).isEqualTo(expected);
    assertThat(shards.openPortalCount).isZero();
  }

  @Property(tries = 200, seed = "2")
  void staysExactWhileRowsChangeAndBucketsMove(
      @ForAll long seed,
      @ForAll Placement placement,
      @ForAll @IntRange(min = 1, max = 12) int shardCount) {
    var random = new Random(seed);
    FakeShards shards = createShards(random, shardCount, 8_000, placement, 1);
    int insertsPerStatement = random.nextInt(1 << random.nextInt(9));
    shards.beforeStatement =
        () -> {
          int bucket = random.nextInt(Buckets.COUNT);
          switch (random.nextInt(10)) {
            case 0 -> shards.moveBucket(bucket, random.nextInt(shardCount + 2));
            case 1 -> shards.deleteKeysBelow(bucket % shardCount, random.nextInt(8_000));
            default ->
                random
                    .ints(insertsPerStatement, -1_000_000, 0)
                    .forEach(key -> shards.insertKey(bucket, key));
          }
        };
    int offset = random.nextInt(8_000);

    List<Long> page = readPage(shards, offset, 20, false);

    assertThat(page).isEqualTo(shards.getLastReadKeys().stream().skip(offset).limit(20).toList());
  }

  @ParameterizedTest
  @CsvSource({"UNIFORM,300", "CLUSTERED,400"})
  void fetchesFewRowsForAPageThatTheSharedCacheDeclines(Placement placement, int maxSentRowCount) {
    FakeShards shards = createShards(new Random(3), 64, 6_400, placement, 1);
    shards.declinesPages = true;

    assertThat(readPage(shards, 0, 20, false))
        .isEqualTo(shards.getSortedKeys(BucketSet.ALL).subList(0, 20));
    assertThat(shards.sentRowCount).isLessThanOrEqualTo(maxSentRowCount);
  }

  @ParameterizedTest
  @CsvSource({"UNIFORM,0,300", "UNIFORM,99980,6400", "SKEWED,99980,6400", "CLUSTERED,99980,20000"})
  void transfersFewRowsFrom64Shards(Placement placement, int offset, int maxSentRowCount) {
    FakeShards shards = createShards(new Random(3), 64, 640_000, placement, 1);

    List<Long> page = readPage(shards, offset, 20, false);

    assertThat(page).isEqualTo(shards.getSortedKeys(BucketSet.ALL).subList(offset, offset + 20));
    assertThat(shards.sentRowCount).isLessThanOrEqualTo(maxSentRowCount);
    assertThat(shards.statementCount).isLessThan(5 * 64);
  }

  @ParameterizedTest
  @CsvSource({"5,3000", "8,600", "8,5000", "64,4000"})
  void readsAModerateOffsetInOneRound(int shardCount, int offset) {
    FakeShards shards = createShards(new Random(3), shardCount, 20_000, Placement.UNIFORM, 1);

    assertThat(readPage(shards, offset, 20, false))
        .isEqualTo(shards.getSortedKeys(BucketSet.ALL).subList(offset, offset + 20));
    assertThat(shards.statementCount).isEqualTo(shardCount);
    assertThat(shards.sentRowCount).isLessThan(Math.round(7 * Math.sqrt(offset * shardCount)));
  }

  @Test
  void samplesSkewedRowsAtOnceAfterAWrongEstimate() {
    FakeShards shards = createShards(new Random(3), 8, 20_000, Placement.SKEWED, 1);
    ScatterPlan plan = createPlan(false);
    List<Long> expected = shards.getSortedKeys(BucketSet.ALL).subList(5_000, 5_020);

    assertThat(readPage(plan, shards, 5_000, 20)).isEqualTo(expected);
    int firstCount = shards.statementCount;
    shards.statementCount = 0;
    assertThat(readPage(plan, shards, 5_000, 20)).isEqualTo(expected);
    assertThat(shards.statementCount).isLessThanOrEqualTo(firstCount - 8);

    int sampledCount = shards.statementCount;
    shards.statementCount = 0;
    for (int count = 0; count < 200; count++) {
      readPage(plan, shards, 5_000, 20);
    }
    assertThat(shards.statementCount).isLessThanOrEqualTo(197 * sampledCount + 3 * firstCount);
  }

  private static FakeShards createShards(
      Random random, int shardCount, int rowCount, Placement placement, int rowsPerKey) {
    var shards = new FakeShards(shardCount);
    for (int index = 0; index < rowCount; index++) {
      int bucket =
          switch (placement) {
            case UNIFORM -> random.nextInt(Buckets.COUNT);
            case SKEWED -> random.nextInt(10) == 0 ? random.nextInt(Buckets.COUNT) : shardCount / 2;
            case CLUSTERED -> (int) ((long) index * shardCount / rowCount);
          };
      shards.insertKey(bucket, index / rowsPerKey);
    }
    return shards;
  }

  private static ScatterPlan createPlan(boolean withTies) {
    var query = ShardStatement.of(ShardStatement.Access.READ, "SELECT k, k FROM t");
    return new ScatterPlan(
        query, 1, List.of(new SortKey(1, TypeOids.INT8, false, false)), withTies, "", null, null);
  }

  private static List<Long> readPage(FakeShards shards, long offset, long limit, boolean withTies) {
    return readPage(createPlan(withTies), shards, offset, limit);
  }

  private static List<Long> readPage(ScatterPlan plan, FakeShards shards, long offset, long limit) {
    Result result =
        plan.execute(shards, BucketSet.ALL, Parameters.EMPTY, offset, limit)
            .thenCompose(first -> Results.collectRows(first, Integer.MAX_VALUE))
            .join();
    List<byte[][]> rows = result.rows().decodeRows();
    assertThat(rows).allMatch(row -> row.length == 1);
    return rows.stream().map(row -> DataRows.getLong(row[0], 0)).toList();
  }
}
