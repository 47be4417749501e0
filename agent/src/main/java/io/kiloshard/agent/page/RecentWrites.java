package io.kiloshard.agent.page;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.WrittenRow;
import io.kiloshard.pgwire.value.DataRows;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The writes that one shard has acknowledged last. Writes that differ in partition, bucket or sort
 * key touch different rows, so their commit order does not matter. Confined to the event loop.
 */
final class RecentWrites {
  static final int CAPACITY = 512;
  private static final int TABLE_SLOT_COUNT = 251;

  /** {@code keyHash} is that of the written row's last sort key, unless {@code format} is null. */
  private record Write(
      long time, long partitionHash, BucketSet buckets, @Nullable RowFormat format, int keyHash) {}

  /** The newest write is first. */
  private final Deque<Write> writes = new ArrayDeque<>();

  private final long[] tableWriteTimes = new long[TABLE_SLOT_COUNT];

  /** The time of the last write that may have touched any row, or that has been forgotten. */
  private long shardWriteTime;

  void recordWrite(long partitionHash, BucketSet buckets, @Nullable WrittenRow row, long time) {
    if (writes.size() == CAPACITY) {
      recordShardWrite(writes.removeLast().time());
    }
    writes.addFirst(
        row != null && row.format().projection().hasCanonicalLastKey()
            ? new Write(time, partitionHash, buckets, row.format(), hashLastKey(row))
            : new Write(time, partitionHash, buckets, null, 0));
  }

  void recordTableWrite(TableName table, long time) {
    tableWriteTimes[getTableSlot(table)] = time;
  }

  /** Records a write that may have touched any row of the shard. */
  void recordShardWrite(long time) {
    shardWriteTime = Math.max(shardWriteTime, time);
  }

  /**
   * Tests whether a write that was recorded after {@code startTime} may have touched {@code row}.
   */
  boolean mayConflict(long partitionHash, WrittenRow row, long startTime) {
    for (Write write : writes) {
      if (write.time() <= startTime) {
        break;
      }
      if (write.partitionHash() == partitionHash
          && write.buckets().intersects(row.buckets())
          && (!row.format().equals(write.format()) || write.keyHash() == hashLastKey(row))) {
        return true;
      }
    }
    return Math.max(shardWriteTime, tableWriteTimes[getTableSlot(row.format().table())])
        > startTime;
  }

  private static int hashLastKey(WrittenRow row) {
    byte[] data = row.data();
    return Arrays.hashCode(DataRows.copyValue(data, 0, DataRows.getColumnCount(data, 0) - 1));
  }

  private static int getTableSlot(TableName table) {
    return Math.floorMod(table.hashCode(), TABLE_SLOT_COUNT);
  }
}
