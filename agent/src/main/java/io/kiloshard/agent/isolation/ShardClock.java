package io.kiloshard.agent.isolation;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import java.util.function.LongSupplier;

/**
 * Issues the timestamps of one shard. A timestamp is a positive number of nanoseconds of cluster
 * time since 2025-01-01T00:00Z, below 2^61. Timestamps are neither dense nor small. The class does
 * no I/O. Confined to the event loop.
 */
public final class ShardClock {
  private final LongSupplier physicalTime;
  private final long[] newestTimestampsByBucket = new long[Buckets.COUNT];
  private long lastTimestamp;
  private long horizon;

  /** The highest timestamp of a commit that counts for all buckets. */
  private long allBucketsTimestamp;

  private long newestTimestamp;

  /** The buckets of the commit with {@link #newestTimestamp}. */
  private BucketSet newestBuckets = BucketSet.ALL;

  /**
   * Creates the clock of a new agent epoch.
   *
   * @param physicalTime the lower bound of a new timestamp, or 0 without a physical clock
   * @param recoveredTimestamp at least the timestamp of every commit and proposal of earlier epochs
   */
  public ShardClock(LongSupplier physicalTime, long recoveredTimestamp) {
    this.physicalTime = physicalTime;
    recordCommit(recoveredTimestamp, BucketSet.ALL);
    raiseHorizon(recoveredTimestamp);
  }

  /** Returns a timestamp above all that the shard has issued or observed. */
  public long issueTimestamp() {
    lastTimestamp = Math.max(lastTimestamp + 1, physicalTime.getAsLong());
    return lastTimestamp;
  }

  /** Makes all later timestamps exceed {@code timestamp}. */
  public void observeTimestamp(long timestamp) {
    lastTimestamp = Math.max(lastTimestamp, timestamp);
  }

  /** Returns the highest timestamp that the shard has issued or observed. */
  public long getLastTimestamp() {
    return lastTimestamp;
  }

  /**
   * Must be called before PostgreSQL gets a commit that wrote {@code buckets}. An empty set means
   * that they are unknown, as for a reference table or DDL.
   */
  public void recordCommit(long timestamp, BucketSet buckets) {
    observeTimestamp(timestamp);
    BucketSet written = buckets.isEmpty() ? BucketSet.ALL : buckets;
    if (timestamp >= newestTimestamp) {
      newestTimestamp = timestamp;
      newestBuckets = written;
    }
    if (written.size() == Buckets.COUNT) {
      allBucketsTimestamp = Math.max(allBucketsTimestamp, timestamp);
      return;
    }
    for (int bucket = written.findNext(0); bucket >= 0; bucket = written.findNext(bucket + 1)) {
      newestTimestampsByBucket[bucket] = Math.max(newestTimestampsByBucket[bucket], timestamp);
    }
  }

  /**
   * Returns the highest timestamp of a commit that can be visible in {@code buckets}. An empty set
   * means any bucket.
   */
  public long getNewestTimestamp(BucketSet buckets) {
    if (buckets.isEmpty() || buckets.intersects(newestBuckets)) {
      return newestTimestamp;
    }
    long timestamp = allBucketsTimestamp;
    for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
      timestamp = Math.max(timestamp, newestTimestampsByBucket[bucket]);
    }
    return timestamp;
  }

  /** Returns the lowest timestamp at which the shard can serve a read. */
  public long getHorizon() {
    return horizon;
  }

  /** Records that the shard cannot reconstruct its state below {@code timestamp}. */
  public void raiseHorizon(long timestamp) {
    observeTimestamp(timestamp);
    horizon = Math.max(horizon, timestamp);
  }
}
