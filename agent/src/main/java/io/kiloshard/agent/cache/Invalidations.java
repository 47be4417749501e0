package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import org.jspecify.annotations.Nullable;

/**
 * For each table and bucket, the time of the last write whose partitions are unknown. Confined to
 * the event loop.
 */
final class Invalidations {
  /** Tables share times by hash, so that those of dropped tables need no removal. */
  private static final int TABLE_SLOT_COUNT = 1021;

  /** The slot of writes to any table. */
  static final int ALL_TABLES = TABLE_SLOT_COUNT;

  private final long[] @Nullable [] bucketTimesBySlot = new long[ALL_TABLES + 1][];
  private final long[] lastTimesBySlot = new long[ALL_TABLES + 1];

  /** Returns the same slot in every process, which a record's hash code does not promise. */
  static int getTableSlot(TableName table) {
    return Math.floorMod(
        31 * table.schema().hashCode() + table.name().hashCode(), TABLE_SLOT_COUNT);
  }

  /** {@code time} must exceed all earlier ones. */
  void recordWrite(int tableSlot, BucketSet buckets, long time) {
    long[] bucketTimes = bucketTimesBySlot[tableSlot];
    if (bucketTimes == null) {
      bucketTimes = new long[Buckets.COUNT];
      bucketTimesBySlot[tableSlot] = bucketTimes;
    }
    for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
      bucketTimes[bucket] = time;
    }
    lastTimesBySlot[tableSlot] = time;
  }

  /** Returns the time for all buckets. */
  long getLastTime(int tableSlot) {
    return Math.max(lastTimesBySlot[tableSlot], lastTimesBySlot[ALL_TABLES]);
  }

  long findLastTime(int tableSlot, BucketSet buckets) {
    return Math.max(
        findMaximum(bucketTimesBySlot[tableSlot], buckets),
        findMaximum(bucketTimesBySlot[ALL_TABLES], buckets));
  }

  private static long findMaximum(long @Nullable [] bucketTimes, BucketSet buckets) {
    long time = 0;
    if (bucketTimes != null) {
      for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
        time = Math.max(time, bucketTimes[bucket]);
      }
    }
    return time;
  }
}
