package io.kiloshard.agent.isolation;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import java.util.ArrayDeque;
import java.util.Deque;

/** When the transactions of one kind in a {@link CommitHistory} committed. */
final class CommitTimes {
  static final int MAX_RECENT_COUNT = 32;

  private record RecentCommit(long time, BucketSet buckets, BucketSet remoteBuckets) {}

  private final long[] timesByBucket = new long[Buckets.COUNT];
  private final long[] startTimesByBucket = new long[Buckets.COUNT];

  /** The cross-shard commits after {@link #forgottenTime}, newest first. */
  private final Deque<RecentCommit> recentCommits = new ArrayDeque<>();

  private long forgottenTime;

  void addCommit(long startTime, long time, BucketSet buckets, BucketSet remoteBuckets) {
    for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
      timesByBucket[bucket] = time;
      startTimesByBucket[bucket] = Math.max(startTimesByBucket[bucket], startTime);
    }
    if (!remoteBuckets.isEmpty()) {
      if (recentCommits.size() == MAX_RECENT_COUNT) {
        forgottenTime = recentCommits.removeLast().time();
      }
      recentCommits.addFirst(new RecentCommit(time, buckets, remoteBuckets));
    }
  }

  /** Adds the commits of {@code other}, without their remote buckets. */
  void addAll(CommitTimes other) {
    for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
      timesByBucket[bucket] = Math.max(timesByBucket[bucket], other.timesByBucket[bucket]);
      startTimesByBucket[bucket] =
          Math.max(startTimesByBucket[bucket], other.startTimesByBucket[bucket]);
      forgottenTime = Math.max(forgottenTime, other.timesByBucket[bucket]);
    }
  }

  long findLastStartTime(BucketSet buckets) {
    return findMaximum(startTimesByBucket, buckets);
  }

  long findLastTime(BucketSet buckets) {
    return findMaximum(timesByBucket, buckets);
  }

  private static long findMaximum(long[] times, BucketSet buckets) {
    long lastTime = 0;
    for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
      lastTime = Math.max(lastTime, times[bucket]);
    }
    return lastTime;
  }

  /**
   * Returns an upper bound for the commits that also wrote {@code remoteBuckets} on another shard.
   */
  long findLastTime(BucketSet buckets, BucketSet remoteBuckets) {
    for (RecentCommit commit : recentCommits) {
      if (commit.buckets().intersects(buckets)
          && commit.remoteBuckets().intersects(remoteBuckets)) {
        return commit.time();
      }
    }
    return Math.min(forgottenTime, findLastTime(buckets));
  }
}
