package io.kiloshard.agent.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.WrittenRow;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
  private static final TableName TABLE = new TableName("public", "written");
  private static final long PARTITION_HASH = 100;

  private final RecentWrites writes = new RecentWrites();

  @Test
  void ignoresOtherBucketsPartitionsAndTables() {
    writes.recordWrite(PARTITION_HASH, BucketSet.of(2), 1);
    writes.recordWrite(PARTITION_HASH + 500, BucketSet.of(1), 2);
    writes.recordTableWrite(new TableName("public", "other"), 3);

    assertThat(findWriteTime(BucketSet.of(1))).isZero();
  }

  @Test
  void findsEveryWriteThatCanIncludeTheRow() {
    writes.recordWrite(PARTITION_HASH, BucketSet.of(1), 1);
    assertThat(findWriteTime(BucketSet.of(1))).isEqualTo(1);
    assertThat(findWriteTime(BucketSet.of(0, 1))).isEqualTo(1);

    writes.recordWrite(PARTITION_HASH, BucketSet.of(0, 1), 2);
    assertThat(findWriteTime(BucketSet.of(1))).isEqualTo(2);

    writes.recordTableWrite(TABLE, 3);
    assertThat(findWriteTime(BucketSet.of(1))).isEqualTo(3);

    writes.recordShardWrite(4);
    assertThat(findWriteTime(BucketSet.of(1))).isEqualTo(4);
  }

  private long findWriteTime(BucketSet buckets) {
    var projection = new PageQuery.Projection(List.of("key"), List.of("key"), 0);
    var format =
        new RowFormat(TABLE, projection, List.of(), new SessionSettings("user", Map.of()), 1);
    return writes.findWriteTime(
        PARTITION_HASH, new WrittenRow(format, buckets, new byte[0], new byte[0]));
  }
}
