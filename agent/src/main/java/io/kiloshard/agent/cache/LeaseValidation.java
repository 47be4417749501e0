package io.kiloshard.agent.cache;

import static java.util.Objects.requireNonNull;

import io.kiloshard.agent.cache.SharedPageMetrics.FailureReason;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one attempt at a shared page may have missed a write. While a lease has lapsed or
 * is revoked, the shard's writes do not wait for the subscriber, but its next usable lease arrives
 * with all of them. If none concerns the page's partition, the attempt has read what it would have
 * read under an uninterrupted lease. See journal/lease-lapses.md. Confined to the event loop.
 */
final class LeaseValidation {
  private final ChangeSubscriber subscriber;
  private final ReadPage request;
  private final long startTime;

  /** For each interrupted shard, when its lease was first found usable after the read. */
  private final Map<Integer, Long> renewalTimesByShard = new HashMap<>();

  /** The shards that may still report a write which the attempt has missed. */
  private List<Assignment> awaitedShards;

  private @Nullable FailureReason failure;

  /** Must precede the attempt's first use of the cache. */
  LeaseValidation(ChangeSubscriber subscriber, ReadPage request) {
    this.subscriber = subscriber;
    this.request = request;
    startTime = subscriber.getClock();
    awaitedShards = request.group().getAssignments();
  }

  /**
   * Checks the awaited shards, whose leases need not be usable at the same time. The attempt must
   * have read its rows, and {@link ChangeSubscriber#awaitRevocations} must have completed since.
   */
  void checkLeases(long nowNanos) {
    var remainingShards = new ArrayList<Assignment>();
    for (Assignment shard : awaitedShards) {
      HeldLease lease = requireNonNull(subscriber.findLease(shard.shardId()));
      if (lease.history.isInterruptedAfter(startTime) && hasPartitionWrite(lease.history)) {
        recordFailure(lease.history);
      } else if (!hasReportedAllWrites(lease, nowNanos)) {
        subscriber.requestLease(shard.shardId(), nowNanos);
        remainingShards.add(shard);
      }
    }
    awaitedShards = remainingShards;
  }

  /** A slow shard often has an overdue commit, whose partitions are unknown until it ends. */
  private boolean hasReportedAllWrites(HeldLease lease, long nowNanos) {
    if (!lease.history.isInterruptedAfter(startTime)) {
      return lease.isUsable(nowNanos);
    }
    int shardId = lease.getGrant().shardId();
    if (lease.isUsable(nowNanos)) {
      renewalTimesByShard.putIfAbsent(shardId, subscriber.getClock());
    }
    Long renewalTime = renewalTimesByShard.get(shardId);
    return renewalTime != null && !lease.history.hasMarkBetween(startTime, renewalTime);
  }

  /** Must be called once, together with the first {@link #checkLeases}. */
  void checkOtherPublishers() {
    if (subscriber.getSuspensionTime() > startTime) {
      failure = FailureReason.REVOCATION;
    } else if (subscriber.getInterruptionTime() > startTime) {
      // The target of a cutover can write the page's buckets, although the request omits it.
      for (HeldLease lease : subscriber.leases.values()) {
        if (lease.history.isInterruptedAfter(startTime)
            && !includesShard(lease.getGrant().shardId())) {
          recordFailure(lease.history);
        }
      }
    }
  }

  /** Returns null unless the attempt may have missed a write. */
  @Nullable FailureReason getFailure() {
    return failure;
  }

  boolean hasAwaitedShards() {
    return !awaitedShards.isEmpty();
  }

  /** Returns the buckets of the awaited shards whose IDs pass {@code shardFilter}. */
  BucketSet findAwaitedBuckets(IntPredicate shardFilter) {
    return awaitedShards.stream()
        .filter(shard -> shardFilter.test(shard.shardId()))
        .map(Assignment::buckets)
        .reduce(BucketSet.EMPTY, BucketSet::union);
  }

  private boolean includesShard(int shardId) {
    return request.group().getAssignments().stream().anyMatch(shard -> shard.shardId() == shardId);
  }

  private boolean hasPartitionWrite(PublisherHistory history) {
    PageCall.Lookup lookup = request.call().lookup();
    Long partitionHash = request.call().findPartitionHash();
    return partitionHash == null
        || history.hasWriteAfter(partitionHash, startTime)
        || lookup != null && history.hasWriteAfter(lookup.partitionHash(), startTime);
  }

  private void recordFailure(PublisherHistory history) {
    failure = history.lapseTime > startTime ? FailureReason.LAPSE : FailureReason.REVOCATION;
  }
}
