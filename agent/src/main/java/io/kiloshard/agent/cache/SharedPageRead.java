package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * One page request over the shards of all agents. A shard's cached rows are current for it if the
 * shard's lease is valid at any time after the request has arrived. Confined to the event loop.
 */
final class SharedPageRead implements PageSource {
  final PageOrigin origin;

  final ReadPage request;
  final Consumer<ShardReply> replySink;
  private final ChangeSubscriber subscriber;
  private final List<Assignment> assignments;

  /** The proxy's query ID is unique only within its own connection. */
  final long forwardedQueryId;

  final long arrivalNanos;

  private final BitSet undecidedIndexes = new BitSet();
  private final BitSet leasedIndexes = new BitSet();
  private final BitSet queriedShardIds = new BitSet();
  private boolean isCancelled;
  int restartCount;

  /** The attempts that a suspended lease has invalidated. */
  int suspendedAttemptCount;

  /** The arrival of the request, or the end of the last such attempt. */
  long attemptNanos;

  SharedPageRead(
      ChangeSubscriber subscriber,
      PageOrigin origin,
      ReadPage request,
      long forwardedQueryId,
      long arrivalNanos,
      Consumer<ShardReply> replySink) {
    this.subscriber = subscriber;
    this.origin = origin;
    this.request = request;
    this.arrivalNanos = arrivalNanos;
    attemptNanos = arrivalNanos;
    this.forwardedQueryId = forwardedQueryId;
    this.replySink = replySink;
    assignments = request.group().getAssignments();
    undecidedIndexes.set(0, assignments.size());
  }

  /** Returns true once each shard has had a valid lease or fails {@code isAwaited}. */
  boolean checkLeases(long nowNanos, IntPredicate isAwaited) {
    for (int index = undecidedIndexes.nextSetBit(0);
        index >= 0;
        index = undecidedIndexes.nextSetBit(index + 1)) {
      Assignment shard = assignments.get(index);
      HeldLease lease = subscriber.requestLease(shard.shardId(), nowNanos);
      // Visiting the other shards too would multiply the cost of each waiting page by their count.
      if (lease == null && isAwaited.test(shard.shardId())) {
        return false;
      }
      undecidedIndexes.clear(index);
      leasedIndexes.set(index, lease != null);
    }
    return true;
  }

  /** Returns the range of the schema versions in the leases of {@code group}. */
  LongSummaryStatistics summarizeVersions(ShardGroup group) {
    var versions = new LongSummaryStatistics();
    group
        .getAssignments()
        .forEach(shard -> versions.accept(getLease(shard.shardId()).getGrant().schemaVersion()));
    return versions;
  }

  /** Makes the next attempt wait for each shard's lease again. */
  void recordSuspendedAttempt(long nowNanos) {
    suspendedAttemptCount++;
    attemptNanos = nowNanos;
    undecidedIndexes.set(0, assignments.size());
  }

  boolean hasAllLeases() {
    return leasedIndexes.cardinality() == assignments.size();
  }

  /** Returns the request for the buckets that leases cover, each assigned to its leased shard. */
  ReadPage createLeasedRequest(long nowNanos) {
    return createRequest(findLeasedGroup(nowNanos));
  }

  /** Returns the request for {@code group}, with {@link #forwardedQueryId}. */
  ReadPage createRequest(ShardGroup group) {
    return new ReadPage(
        group,
        request.call(),
        request.rowCount(),
        request.settings(),
        request.catalogVersion(),
        forwardedQueryId,
        request.holdBudgetMillis(),
        group.equals(request.group())
            ? request.commitCounters()
            : group.getAssignments().stream()
                .mapToLong(shard -> request.getCommitCounter(shard.shardId()))
                .toArray());
  }

  /**
   * A bucket goes to another shard than the proxy's only if that one no longer claims it, because
   * an old disk can claim a bucket that has moved.
   */
  private ShardGroup findLeasedGroup(long nowNanos) {
    BucketSet released = BucketSet.EMPTY;
    for (int index = leasedIndexes.nextSetBit(0);
        index >= 0;
        index = leasedIndexes.nextSetBit(index + 1)) {
      Assignment shard = assignments.get(index);
      BucketSet covered = subscriber.findCoveredBuckets(getLease(shard.shardId()), nowNanos);
      if (!covered.containsAll(shard.buckets())) {
        released = released.union(shard.buckets().subtract(covered));
      }
    }
    if (released.isEmpty() && hasAllLeases()) {
      return request.group();
    }
    var bucketsByShard = new TreeMap<Integer, BucketSet>();
    for (Assignment shard : leasedIndexes.stream().mapToObj(assignments::get).toList()) {
      bucketsByShard.put(shard.shardId(), shard.buckets().subtract(released));
    }
    for (HeldLease lease : subscriber.listUsableLeases(nowNanos)) {
      BucketSet gained = subscriber.findCoveredBuckets(lease, nowNanos).intersect(released);
      bucketsByShard.merge(lease.getGrant().shardId(), gained, BucketSet::union);
      released = released.subtract(gained);
    }
    bucketsByShard.values().removeIf(BucketSet::isEmpty);
    return new ShardGroup(
        bucketsByShard.entrySet().stream()
            .map(entry -> new Assignment(entry.getKey(), entry.getValue()))
            .toList());
  }

  void cancelQueries() {
    isCancelled = true;
    queriedShardIds.stream()
        .forEach(
            shardId ->
                getLease(shardId)
                    .connection
                    .sendRequest(new ShardRequest.Cancel(shardId, forwardedQueryId)));
  }

  @Override
  public boolean canServeReads(
      int shardId, BucketSet buckets, long catalogVersion, long commitCounter) {
    HeldLease lease = getLease(shardId);
    return lease.getGrant().schemaVersion() == catalogVersion
        && lease.hasCommit(commitCounter)
        && !subscriber.claims.isContested(buckets);
  }

  @Override
  public void dispatchRequest(ShardRequest query, Consumer<ShardReply> querySink) {
    if (isCancelled) {
      querySink.accept(PageRead.DECLINED);
      return;
    }
    queriedShardIds.set(query.shardId());
    HeldLease lease = getLease(query.shardId());
    lease
        .connection
        .sendRequest(query)
        .thenAccept(
            reply -> {
              if (reply instanceof ShardReply.Completed
                  && query instanceof ShardRequest.Execute execute) {
                lease.recordAdmission(execute.commitCounter());
              }
              querySink.accept(reply);
            });
  }

  /** A shard of this agent is queried without a message. */
  @Override
  public void dispatchUnordered(ShardRequest.Execute query, Consumer<ShardReply> querySink) {
    if (!isCancelled
        && getLease(query.shardId()).hasCommit(query.commitCounter())
        && origin.ownsShard(query.shardId())) {
      origin.dispatchRequest(
          PageQueries.createQuery(
              request, new Assignment(query.shardId(), query.buckets()), query.call()),
          querySink);
    } else {
      dispatchRequest(query, querySink);
    }
  }

  @Override
  public long computeEventNanos(long ageNanos, long nowNanos) {
    return ReadScope.computeEventNanos(ageNanos, nowNanos);
  }

  @Override
  public CompletableFuture<Boolean> watchIndex(int tableSlot, long partitionHash) {
    return subscriber.watchIndex(tableSlot, partitionHash);
  }

  @Override
  public boolean hasConfirmedWatch(long partitionHash) {
    return subscriber.hasConfirmedWatch(partitionHash);
  }

  @Override
  public <T> CompletableFuture<T> runRefresh(Supplier<CompletableFuture<T>> read) {
    return subscriber.runRefresh(read);
  }

  @Override
  public <T> CompletableFuture<T> runIndexQuery(
      int shardId, int tableSlot, Supplier<CompletableFuture<T>> query) {
    return subscriber.runIndexQuery(shardId, tableSlot, query);
  }

  @Override
  public ListingPolicy getListingPolicy() {
    return ListingPolicy.createShared(assignments.size(), subscriber.countPublishers());
  }

  /** Other agents pace these queries like any read. */
  @Override
  public boolean isDiskBound() {
    return origin.isDiskBound();
  }

  @Override
  public void expediteBatches(int shardId) {}

  private HeldLease getLease(int shardId) {
    return Objects.requireNonNull(subscriber.findLease(shardId));
  }
}
