package io.kiloshard.agent.cache;

import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch;
import java.util.HashMap;
import java.util.Map;

/**
 * A subscriber's leases for one agent epoch of one shard, over one connection. The subscriber has
 * received every change that was published since the first of them.
 */
final class HeldLease {
  final PublisherConnection connection;
  final PublisherHistory history;

  /** For each earlier epoch, the highest commit counter that the shard has admitted. */
  private final Map<Long, Long> admittedCounters = new HashMap<>();

  private ChangeBatch.Lease grant;

  /** The highest epoch of an admitted counter. It exceeds the lease's epoch after 2^32 marks. */
  private long admittedEpoch;

  /** The buckets of all grants so far. */
  private BucketSet claimedBuckets = BucketSet.EMPTY;

  long expiryNanos;

  /** The expiry before the arrival of the last batch. */
  long previousExpiryNanos;

  /** Whether it may be revoked, or belongs to an earlier term. The next batch replaces it. */
  boolean isSuspended;

  HeldLease(
      PublisherConnection connection,
      PublisherHistory history,
      ChangeBatch.Lease grant,
      long nowNanos) {
    this.history = history;
    this.connection = connection;
    this.grant = grant;
    expiryNanos = nowNanos;
    previousExpiryNanos = nowNanos;
  }

  ChangeBatch.Lease getGrant() {
    return grant;
  }

  void setGrant(ChangeBatch.Lease newGrant, long newExpiryNanos) {
    grant = newGrant;
    claimedBuckets = claimedBuckets.union(newGrant.buckets());
    expiryNanos = newExpiryNanos;
  }

  boolean hasClaimed(BucketSet buckets) {
    return claimedBuckets.containsAll(buckets);
  }

  boolean isValid(long nowNanos) {
    return expiryNanos - nowNanos > 0;
  }

  /** Tests whether pages may rely on it, as far as the witnesses have reported. */
  boolean isUsable(long nowNanos) {
    return !isSuspended && isValid(nowNanos);
  }

  /** Returns false if only the shard can tell whether its disk has that commit. */
  boolean hasCommit(long commitCounter) {
    long counterEpoch = CommitCounter.extractEpoch(commitCounter);
    return counterEpoch == Math.max(grant.epoch(), admittedEpoch)
        || commitCounter <= admittedCounters.getOrDefault(counterEpoch, 0L);
  }

  void recordAdmission(long commitCounter) {
    long counterEpoch = CommitCounter.extractEpoch(commitCounter);
    admittedCounters.merge(counterEpoch, commitCounter, Math::max);
    admittedEpoch = Math.max(admittedEpoch, counterEpoch);
  }
}
