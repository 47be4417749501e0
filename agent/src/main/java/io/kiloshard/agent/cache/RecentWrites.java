package io.kiloshard.agent.cache;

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

  /** {@code keyHash} is that of the written row's last sort key, unless {@code format} is null. */
  private record Write(
      long time, long partitionHash, BucketSet buckets, @Nullable RowFormat format, int keyHash) {}

  /** The newest write is first. */
  private final Deque<Write> writes = new ArrayDeque<>();

  /** The time of the last write that has been removed. */
  private long removedWriteTime;

  void recordWrite(long partitionHash, BucketSet buckets, @Nullable WrittenRow row, long time) {
    if (writes.size() == CAPACITY) {
      removedWriteTime = writes.removeLast().time();
    }
    writes.addFirst(
        row != null && row.format().projection().hasCanonicalLastKey()
            ? new Write(time, partitionHash, buckets, row.format(), hashLastKey(row))
            : new Write(time, partitionHash, buckets, null, 0));
  }

  /**
   * Tests whether a write that was recorded after {@code startTime} may have touched {@code row}.
   */
  boolean mayConflict(long partitionHash, BucketSet buckets, WrittenRow row, long startTime) {
    for (Write write : writes) {
      if (write.time() <= startTime) {
        break;
      }
      if (write.partitionHash() == partitionHash
          && write.buckets().intersects(buckets)
          && (!row.format().equals(write.format()) || write.keyHash() == hashLastKey(row))) {
        return true;
      }
    }
    return removedWriteTime > startTime;
  }

  private static int hashLastKey(WrittenRow row) {
    byte[] data = row.data();
    return Arrays.hashCode(DataRows.copyValue(data, 0, DataRows.getColumnCount(data, 0) - 1));
  }
}
