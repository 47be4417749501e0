package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.WitnessTerm;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One subscription of a {@link ChangeSubscriber}. It keeps one poll pending on one connection, and
 * applies each batch. Confined to the event loop.
 */
final class ChangePoller {
  /** {@code number} counts the watches of the connection, from 1. */
  private record Watch(long number, long partitionHash) {}

  private record PartitionLag(int shardId, long partitionHash) {}

  final LoopAddress address;
  final PublisherConnection connection;
  final int subscriptionId;

  private final ChangeSubscriber subscriber;
  private final EventLoop loop;
  private final PageCache cache;
  private final SubscriberNetwork network;
  private final WitnessQuorum witnesses;
  private final BucketClaims claims;
  private final IntObjectHashMap<HeldLease> leases;
  private final PublisherHistory history = new PublisherHistory();
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private List<HeldLease> grantedLeases = new ArrayList<>();
  private Map<Long, PendingWrites.Entry> pendingWritesById = new HashMap<>();
  private final Set<PartitionLag> lags = new HashSet<>();
  private final Map<Long, CompletableFuture<Void>> confirmationsByWatchHash = new HashMap<>();

  /** The new listings whose watches the publisher had not received at its last batch. */
  private final Queue<Watch> unconfirmedWatches = new ArrayDeque<>();

  private long watchCount;

  private long batchNumber;
  private long revokedBatchNumber;

  ChangePoller(
      ChangeSubscriber subscriber,
      LoopAddress address,
      PublisherConnection connection,
      int subscriptionId) {
    this.subscriber = subscriber;
    this.subscriptionId = subscriptionId;
    this.address = address;
    this.connection = connection;
    loop = subscriber.loop;
    cache = subscriber.cache;
    network = subscriber.network;
    witnesses = subscriber.witnesses;
    claims = subscriber.claims;
    leases = subscriber.leases;
  }

  /** Completes when the subscription has ended. */
  CompletableFuture<Void> start() {
    if (witnesses.getTermId() != WitnessTerm.INITIAL_ID) {
      beginTerm();
    }
    sendPoll(Set.of());
    return end;
  }

  void beginTerm() {
    grantedLeases.forEach(lease -> lease.isSuspended = true);
    connection.beginTerm(witnesses.createTerm(subscriptionId));
  }

  /** A later batch has already told whether the revocation took effect. */
  void revokeLeases(long lastBatchNumber) {
    if (lastBatchNumber > revokedBatchNumber && lastBatchNumber >= batchNumber) {
      revokedBatchNumber = lastBatchNumber;
      history.revocationTime = subscriber.recordInterruption();
      grantedLeases.forEach(lease -> lease.isSuspended = true);
    }
  }

  CompletableFuture<Void> watchIndex(long watchHash, int tableSlot) {
    sendWatch(watchHash, tableSlot);
    subscriber.unconfirmedIndexWatchCount++;
    return confirmationsByWatchHash.computeIfAbsent(watchHash, _ -> new CompletableFuture<>());
  }

  boolean hasUnconfirmedWatch(long watchHash) {
    return !grantedLeases.isEmpty() && confirmationsByWatchHash.containsKey(watchHash);
  }

  boolean hasUnconfirmedPartition(long partitionHash) {
    return unconfirmedWatches.stream().anyMatch(watch -> watch.partitionHash() == partitionHash);
  }

  boolean hasValidLease(long nowNanos) {
    return grantedLeases.stream().anyMatch(lease -> lease.isValid(nowNanos));
  }

  void watchPartition(long partitionHash, int tableSlot) {
    sendWatch(partitionHash, tableSlot);
    unconfirmedWatches.add(new Watch(watchCount, partitionHash));
  }

  void sendWatch(long partitionHash, int tableSlot) {
    watchCount++;
    connection.watchPartition(partitionHash, tableSlot);
  }

  private void sendPoll(Set<Long> uncachedHashes) {
    long sendNanos = loop.ticker().nanoTime();
    if (subscriber.isIdle(sendNanos)) {
      stop();
      return;
    }
    connection
        .pollChanges(subscriber.createPoll(List.copyOf(uncachedHashes), sendNanos))
        .thenAccept(
            batch -> {
              boolean hasNewLease =
                  replaceLeases(
                      batch.leases(),
                      sendNanos + Subscription.removeClockMargin(batch.pollAgeNanos()));
              boolean isResumed = updateSuspension(batch);
              replacePendingWrites(batch.pendingWrites());
              Set<Long> absentHashes = applyChanges(batch.changes(), uncachedHashes);
              // An activation in this batch can be older than these watches.
              unconfirmedWatches.removeIf(watch -> watch.number() <= batch.watchCount());
              // No read may run before the poll, which ends the watches of absent listings.
              sendPoll(absentHashes);
              subscriber.recordBatch(hasNewLease, isResumed);
            })
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                stop();
              }
            });
  }

  /** Returns whether a suspension has ended. */
  private boolean updateSuspension(ChangeBatch batch) {
    batchNumber++;
    if (batch.followsRevocation()) {
      history.revocationTime = subscriber.recordInterruption();
    }
    boolean isSuspended =
        batchNumber <= revokedBatchNumber || batch.termId() != witnesses.getTermId();
    boolean isResumed = false;
    for (HeldLease lease : grantedLeases) {
      isResumed |= lease.isSuspended && !isSuspended;
      lease.isSuspended = isSuspended;
    }
    return isResumed;
  }

  private void stop() {
    subscriber.removePoller(this);
    // The outcomes of the pending writes stay unknown.
    recordWrite(null);
    pendingWritesById.values().forEach(entry -> cache.invalidateBuckets(entry.write.buckets()));
    replacePendingWrites(List.of());
    replaceLeases(List.of(), 0);

    lags.forEach(lag -> cache.indexLags.endLag(lag.shardId(), lag.partitionHash()));
    lags.clear();
    List.copyOf(confirmationsByWatchHash.keySet()).forEach(this::confirmWatch);
    connection.unsubscribe();
    end.complete(null);
  }

  private void replacePendingWrites(List<ChangeBatch.PendingWrite> writes) {
    Map<Long, PendingWrites.Entry> ended = pendingWritesById;
    pendingWritesById = new HashMap<>();
    for (ChangeBatch.PendingWrite write : writes) {
      PendingWrites.Entry known = ended.remove(write.id());
      if (known == null) {
        history.recordPendingWrite(write, subscriber.advanceClock());
      }
      pendingWritesById.put(
          write.id(), known != null ? known : cache.pendingWrites.addWrite(write));
    }
    ended.keySet().forEach(history::endPendingWrite);
    ended.values().forEach(PendingWrites.Entry::remove);
  }

  /**
   * Returns the hashes of the changed partitions that are not cached.
   *
   * @param unwatchedHashes those whose watches the batch's poll has ended. Later writes may be
   *     missing, so their rows can be older than those of a listing that was created since
   */
  private Set<Long> applyChanges(List<ChangeBatch.Change> changes, Set<Long> unwatchedHashes) {
    var changedHashes = new LinkedHashSet<Long>();
    for (ChangeBatch.Change change : changes) {
      switch (change) {
        case ChangeBatch.PartitionChange(
                int shardId,
                var buckets,
                long partitionHash,
                var row,
                long commitAgeNanos) -> {
          network.recordLoad(partitionHash);
          recordWrite(partitionHash);
          cache.recordWrite(
              buckets,
              partitionHash,
              isOrdered(shardId, buckets) && !unwatchedHashes.contains(partitionHash) ? row : null,
              ReadScope.computeEventNanos(commitAgeNanos, loop.ticker().nanoTime()));
          // While a former caching agent watches too, the present one gets no rows.
          if (row == null && !network.receivesPages(partitionHash)) {
            cache.evictPartition(partitionHash);
          }
          changedHashes.add(partitionHash);
        }
        case ChangeBatch.TableChange(BucketSet buckets, TableName table) -> {
          recordWrite(null);
          cache.invalidateTable(buckets, table);
        }
        case ChangeBatch.BucketChange(BucketSet buckets) -> {
          recordWrite(null);
          cache.invalidateBuckets(buckets);
        }
        case ChangeBatch.ShardLag() -> recordWrite(null);
        case ChangeBatch.Activation(MoveAttempt move) -> applyActivation(move);
        case ChangeBatch.IndexLag lag -> applyLag(lag);
        case ChangeBatch.WatchConfirmation(long watchHash) -> confirmWatch(watchHash);
      }
    }
    // A stall's backlog counts once, because no page could read the listing meanwhile.
    changedHashes.removeIf(hash -> !cache.evictUnreadListings(hash));
    changedHashes.forEach(cache.pendingWrites::recordObservationGap);
    return changedHashes;
  }

  /** A null {@code partitionHash} stands for all partitions. */
  private void recordWrite(@Nullable Long partitionHash) {
    history.recordWrite(partitionHash, subscriber.advanceClock());
  }

  private void applyLag(ChangeBatch.IndexLag change) {
    var lag = new PartitionLag(change.shardId(), change.partitionHash());
    if (change.isLagging() && lags.add(lag)) {
      recordWrite(lag.partitionHash());
      cache.indexLags.beginLag(lag.shardId(), lag.partitionHash());
    } else if (!change.isLagging() && lags.remove(lag)) {
      cache.indexLags.endLag(lag.shardId(), lag.partitionHash());
    }
  }

  /** Waiting reads continue in a later task, after the whole batch. */
  private void confirmWatch(long watchHash) {
    CompletableFuture<Void> confirmation = confirmationsByWatchHash.remove(watchHash);
    if (confirmation != null) {
      subscriber.unconfirmedIndexWatchCount--;
      loop.execute(() -> confirmation.complete(null));
    }
  }

  /** An overdue batch can arrive after newer rows from the buckets' next agent or owner. */
  private boolean isOrdered(int shardId, BucketSet buckets) {
    HeldLease lease = leases.get(shardId);
    return lease != null
        && grantedLeases.contains(lease)
        && !claims.hasChangedOwner(buckets, lease.previousExpiryNanos);
  }

  /** Keeps the moved rows if no change of the source or the target can be missing. */
  private void applyActivation(MoveAttempt move) {
    recordWrite(null);
    claims.recordOwnerChange(move.buckets(), loop.ticker().nanoTime());
    cache.pendingWrites.recordObservationGap();
    HeldLease source = leases.get(move.sourceShardId());
    if (source != null
        && source.isValid(loop.ticker().nanoTime())
        && source.hasClaimed(move.buckets())) {
      unconfirmedWatches.forEach(
          watch -> cache.invalidatePartition(move.buckets(), watch.partitionHash()));
    } else {
      cache.invalidateBuckets(move.buckets());
    }
  }

  /**
   * Returns whether a lease has become valid or has changed. {@code grantNanos} is not after the
   * time at which the publisher sent {@code grants}.
   */
  private boolean replaceLeases(List<ChangeBatch.Lease> grants, long grantNanos) {
    long nowNanos = loop.ticker().nanoTime();
    for (HeldLease lease : grantedLeases) {
      lease.previousExpiryNanos = lease.expiryNanos;
      lease.expiryNanos = lease.isValid(nowNanos) ? nowNanos : lease.expiryNanos;
    }
    List<HeldLease> previousLeases = grantedLeases;
    grantedLeases = new ArrayList<>(grants.size());
    boolean hasNewLease = false;
    for (ChangeBatch.Lease grant : grants) {
      HeldLease lease = findContinuedLease(grant);
      if (lease == null) {
        lease = new HeldLease(connection, history, grant, nowNanos);
        leases.put(grant.shardId(), lease);
        claims.recordOwnerChange(grant.buckets(), nowNanos);
        cache.invalidateBuckets(grant.buckets());
      }
      boolean isRenewal = previousLeases.contains(lease);
      boolean hasLapsed = !isRenewal || lease.previousExpiryNanos - nowNanos <= 0;
      boolean hasChanged = !isRenewal || !lease.getGrant().equals(grant);
      if (!isRenewal) {
        cache.pendingWrites.recordObservationGap();
      } else if (hasLapsed) {
        subscriber.metrics.recordLapse();
      }
      if (hasLapsed) {
        history.lapseTime = subscriber.recordInterruption();
      }
      if (hasChanged) {
        recordWrite(null);
      }
      hasNewLease |= hasLapsed || hasChanged;
      lease.setGrant(grant, grantNanos + ChangeBatch.Lease.DURATION_NANOS);
      grantedLeases.add(lease);
      cache.indexLags.setShardLag(grant.shardId(), grant.hasIndexLag());
    }
    if (hasNewLease) {
      // Their rows may be those of an old disk.
      cache.invalidateBuckets(
          claims.updateContestedBuckets(
              leases.values().stream()
                  .map(HeldLease::getGrant)
                  .filter(grant -> !network.listAgents(grant.shardId()).isEmpty())
                  .toList()));
    }
    return hasNewLease;
  }

  /** Returns null if changes from before {@code grant} may be missing. */
  private @Nullable HeldLease findContinuedLease(ChangeBatch.Lease grant) {
    HeldLease lease = leases.get(grant.shardId());
    return lease != null
            && lease.connection.equals(connection)
            && lease.getGrant().epoch() == grant.epoch()
        ? lease
        : null;
  }
}
