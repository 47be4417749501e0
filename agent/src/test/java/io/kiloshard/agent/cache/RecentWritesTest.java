package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.WrittenRow;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
  private static final TableName TABLE = new TableName("public", "written");
  private static final long PARTITION_HASH = 100;

  private final RecentWrites writes = new RecentWrites();

  @Test
  void ignoresOtherKeysBucketsAndPartitions() {
    recordWrite(PARTITION_HASH, BucketSet.of(2), null, 1);
    recordWrite(PARTITION_HASH + 1, BucketSet.of(1), null, 2);
    recordWrite(PARTITION_HASH, BucketSet.of(1), createRow(8, true), 3);

    assertThat(
            writes.mayConflict(PARTITION_HASH, BucketSet.of(1), createRow(7, true), createOrder(0)))
        .isFalse();
  }

  @Test
  void findsEveryWriteThatCanIncludeTheRow() {
    WrittenRow row = createRow(7, true);
    recordWrite(PARTITION_HASH, BucketSet.of(1), createRow(7, true), 1);
    assertLastConflict(row, 1);

    recordWrite(PARTITION_HASH, BucketSet.of(0, 1), null, 2);
    assertLastConflict(row, 2);

    recordWrite(PARTITION_HASH, BucketSet.of(1), createRow(8, false), 3);
    assertLastConflict(createRow(7, false), 3);
  }

  @Test
  void writeThatWaitedInAFullQueueConflictsOnlyWithItsOwnRow() {
    recordWrite(PARTITION_HASH, BucketSet.of(1), createRow(6, true), 1);
    for (int time = 2; time <= 16_000; time++) {
      recordWrite(PARTITION_HASH + time % 100, BucketSet.of(1), createRow(8, true), time);
    }

    assertThat(
            writes.mayConflict(PARTITION_HASH, BucketSet.of(1), createRow(7, true), createOrder(0)))
        .isFalse();
    assertLastConflict(createRow(6, true), 1);
  }

  @Test
  void evictionKeepsTheNewerWritesOfAPartition() {
    for (int time = 1; time <= RecentWrites.CAPACITY + 1; time++) {
      recordWrite(PARTITION_HASH, BucketSet.of(1), createRow(time <= 3 ? 7 : 8, true), time);
    }

    assertLastConflict(createRow(7, true), 3);
  }

  @Test
  void treatsAForgottenWriteAsAConflict() {
    for (int time = 1; time <= RecentWrites.CAPACITY + 1; time++) {
      recordWrite(PARTITION_HASH + 1, BucketSet.of(2), null, time);
    }

    assertLastConflict(createRow(7, true), 1);
  }

  @Test
  void timestampsOrderOverlappingWritesOfOneRow() {
    WrittenRow row = createRow(7, true);
    writes.recordWrite(PARTITION_HASH, BucketSet.of(1), row, /* time= */ 1, /* timestamp= */ 50);

    assertThat(
            LongStream.of(CommitOrder.NO_TIMESTAMP, 49, 50, 51)
                .mapToObj(timestamp -> new CommitOrder(0, 0, timestamp))
                .map(order -> writes.mayConflict(PARTITION_HASH, BucketSet.of(1), row, order)))
        .containsExactly(true, true, false, false);
  }

  /** Records a write of a transaction, which has no timestamp. */
  private void recordWrite(long partitionHash, BucketSet buckets, WrittenRow row, long time) {
    writes.recordWrite(partitionHash, buckets, row, time, CommitOrder.NO_TIMESTAMP);
  }

  private static CommitOrder createOrder(long cacheTime) {
    return new CommitOrder(0, cacheTime, /* timestamp= */ 100);
  }

  private void assertLastConflict(WrittenRow row, long expectedTime) {
    assertThat(
            writes.mayConflict(PARTITION_HASH, BucketSet.of(1), row, createOrder(expectedTime - 1)))
        .isTrue();
    assertThat(writes.mayConflict(PARTITION_HASH, BucketSet.of(1), row, createOrder(expectedTime)))
        .isFalse();
  }

  private static WrittenRow createRow(int key, boolean isCanonical) {
    var projection = new PageQuery.Projection(List.of("key"), List.of("key"), 0, isCanonical);
    var format =
        new RowFormat(TABLE, projection, List.of(), new SessionSettings("user", Map.of()), 1);
    RowBatch row = RowBatch.encodeRows(List.<byte[][]>of(new byte[][] {{(byte) key}}));
    return new WrittenRow(format, new byte[0], row.data());
  }
}
