package io.kiloshard.bench.run;

import io.kiloshard.bench.data.KeyType;
import io.kiloshard.core.routing.BucketSet;

/** Tracks whether a client's current operation needs rows of the buckets that a fault affects. */
final class FaultScope {
  private final BucketSet affectedBuckets;
  private boolean isAffected;

  FaultScope(BucketSet affectedBuckets) {
    this.affectedBuckets = affectedBuckets;
  }

  void startOperation() {
    isAffected = false;
  }

  void recordKey(KeyType type, long key) {
    isAffected |= !affectedBuckets.isEmpty() && affectedBuckets.contains(type.computeBucket(key));
  }

  void recordAllBuckets() {
    isAffected = !affectedBuckets.isEmpty();
  }

  boolean isAffected() {
    return isAffected;
  }
}
