package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.WrittenRow;
import io.kiloshard.pgwire.value.DataRows;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The writes that one shard has acknowledged last. Writes that differ in partition, bucket or sort
 * key touch different rows, so their commit order does not matter. Confined to the event loop.
 */
final class RecentWrites {
  /**
   * Covers the writes that end while one waits in a full queue. With fewer, a backlog would turn
   * every write into an invalidation, whose queries sustain the backlog.
   */
  static final int CAPACITY = 16_384;

  /** {@code keyHash} is that of the written row's last sort key, unless {@code format} is null. */
  private record Write(
      long time,
      long timestamp,
      long partitionHash,
      BucketSet buckets,
      @Nullable RowFormat format,
      int keyHash) {}

  /** The newest write is first. */
  private final Deque<Write> writes = new ArrayDeque<>();

  /** The same writes, in the same order. */
  private final Map<Long, Deque<Write>> writesByPartition = new HashMap<>();

  /** The time of the last write that has been removed. */
  private long removedWriteTime;

  void recordWrite(
      long partitionHash, BucketSet buckets, @Nullable WrittenRow row, long time, long timestamp) {
    if (writes.size() == CAPACITY) {
      removeOldestWrite();
    }
    Write write =
        row != null && row.format().projection().hasCanonicalLastKey()
            ? new Write(time, timestamp, partitionHash, buckets, row.format(), hashLastKey(row))
            : new Write(time, timestamp, partitionHash, buckets, null, 0);
    writes.addFirst(write);
    writesByPartition.computeIfAbsent(partitionHash, _ -> new ArrayDeque<>(1)).addFirst(write);
  }

  private void removeOldestWrite() {
    Write oldest = writes.removeLast();
    removedWriteTime = oldest.time();
    writesByPartition.computeIfPresent(
        oldest.partitionHash(),
        (_, partitionWrites) -> {
          partitionWrites.removeLast();
          return partitionWrites.isEmpty() ? null : partitionWrites;
        });
  }

  /**
   * Tests whether a recorded write may have changed {@code row} after the commit at {@code order}.
   */
  boolean mayConflict(long partitionHash, BucketSet buckets, WrittenRow row, CommitOrder order) {
    if (removedWriteTime > order.cacheTime()) {
      return true;
    }
    Deque<Write> partitionWrites = writesByPartition.get(partitionHash);
    if (partitionWrites == null) {
      return false;
    }
    int keyHash = hashLastKey(row);
    for (Write write : partitionWrites) {
      if (write.time() <= order.cacheTime()) {
        break;
      }
      if (!order.followsTimestamp(write.timestamp())
          && write.buckets().intersects(buckets)
          && (!row.format().equals(write.format()) || write.keyHash() == keyHash)) {
        return true;
      }
    }
    return false;
  }

  private static int hashLastKey(WrittenRow row) {
    byte[] data = row.data();
    return Arrays.hashCode(DataRows.copyValue(data, 0, DataRows.getColumnCount(data, 0) - 1));
  }
}
