package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.MoveAttempt;
import java.util.List;

/** What a subscriber's leases say about the owners of buckets. Confined to the event loop. */
final class BucketClaims {
  /** For each bucket, when its last activation or first lease arrived. */
  private final long[] ownerChangeNanos = new long[Buckets.COUNT];

  private BucketSet contestedBuckets = BucketSet.EMPTY;

  void recordOwnerChange(BucketSet buckets, long nowNanos) {
    buckets.stream().forEach(bucket -> ownerChangeNanos[bucket] = nowNanos);
  }

  boolean hasChangedOwner(BucketSet buckets, long sinceNanos) {
    for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
      if (ownerChangeNanos[bucket] - sinceNanos >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Tests whether two shards claim one of the buckets, so that one of them has an old disk. */
  boolean isContested(BucketSet buckets) {
    return !contestedBuckets.isEmpty() && contestedBuckets.intersects(buckets);
  }

  /** Takes the newest lease of each shard, and returns the buckets that are no longer contested. */
  BucketSet updateContestedBuckets(List<ChangeBatch.Lease> grants) {
    BucketSet claimed = BucketSet.EMPTY;
    BucketSet contested = BucketSet.EMPTY;
    for (ChangeBatch.Lease grant : grants) {
      BucketSet buckets =
          grant.exports().stream()
              .map(MoveAttempt::buckets)
              .reduce(grant.buckets(), BucketSet::subtract);
      contested = contested.union(claimed.intersect(buckets));
      claimed = claimed.union(buckets);
    }
    BucketSet resolved = contestedBuckets.subtract(contested);
    contestedBuckets = contested;
    return resolved;
  }
}
