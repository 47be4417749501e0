package io.kiloshard.agent.page;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.WrittenRow;

/**
 * When one shard last acknowledged a write to each partition in each bucket. Writes that differ in
 * either touch different rows, so their commit order does not matter. Hash collisions only add
 * conflicts. Confined to the event loop.
 */
final class RecentWrites {
  private static final int SLOT_COUNT = 2039;

  // These stand in for a bucket number.
  private static final int ANY_BUCKET = -1;
  private static final int SEVERAL_BUCKETS = -2;
  private static final int WHOLE_TABLE = -3;

  private final long[] writeTimes = new long[SLOT_COUNT];
  private long shardWriteTime;

  void recordWrite(long partitionHash, BucketSet buckets, long time) {
    int bucket = buckets.size() == 1 ? buckets.findNext(0) : SEVERAL_BUCKETS;
    writeTimes[getSlot(partitionHash, bucket)] = time;
    writeTimes[getSlot(partitionHash, ANY_BUCKET)] = time;
  }

  void recordTableWrite(TableName table, long time) {
    writeTimes[getSlot(table.hashCode(), WHOLE_TABLE)] = time;
  }

  /** Records a write that may have touched any row of the shard. */
  void recordShardWrite(long time) {
    shardWriteTime = time;
  }

  /** Returns the time of the last write that may have touched {@code row}. */
  long findWriteTime(long partitionHash, WrittenRow row) {
    long partitionTime =
        row.buckets().size() == 1
            ? Math.max(
                writeTimes[getSlot(partitionHash, row.buckets().findNext(0))],
                writeTimes[getSlot(partitionHash, SEVERAL_BUCKETS)])
            : writeTimes[getSlot(partitionHash, ANY_BUCKET)];
    long tableTime = writeTimes[getSlot(row.format().table().hashCode(), WHOLE_TABLE)];
    return Math.max(partitionTime, Math.max(tableTime, shardWriteTime));
  }

  private static int getSlot(long hash, int bucket) {
    return Math.floorMod(hash + bucket, SLOT_COUNT);
  }
}
