package io.kiloshard.agent.page;

import io.kiloshard.core.routing.BucketSet;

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

  private final long[] writeTimes = new long[SLOT_COUNT];
  private long unboundedWriteTime;

  void recordWrite(long partitionHash, BucketSet buckets, long time) {
    int bucket = buckets.size() == 1 ? buckets.findNext(0) : SEVERAL_BUCKETS;
    writeTimes[getSlot(partitionHash, bucket)] = time;
    writeTimes[getSlot(partitionHash, ANY_BUCKET)] = time;
  }

  /** Records a write that may have touched any row of the shard. */
  void recordUnboundedWrite(long time) {
    unboundedWriteTime = time;
  }

  /** Tests whether a write recorded after {@code startTime} may have touched the same rows. */
  boolean mayConflict(long partitionHash, BucketSet buckets, long startTime) {
    long writeTime =
        buckets.size() == 1
            ? Math.max(
                writeTimes[getSlot(partitionHash, buckets.findNext(0))],
                writeTimes[getSlot(partitionHash, SEVERAL_BUCKETS)])
            : writeTimes[getSlot(partitionHash, ANY_BUCKET)];
    return Math.max(writeTime, unboundedWriteTime) > startTime;
  }

  private static int getSlot(long partitionHash, int bucket) {
    return Math.floorMod(partitionHash + bucket, SLOT_COUNT);
  }
}
