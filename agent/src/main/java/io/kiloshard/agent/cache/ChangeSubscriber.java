package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.ReadLimiter;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.WitnessTerm;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Polls the agents of all shards, applies their changes to a cache, and holds their leases. While a
 * shard's lease is valid, the cache has recorded every write that the shard has acknowledged.
 * Confined to the event loop.
 */
final class ChangeSubscriber {
  private static final long RECONNECT_DELAY_MILLIS = 100;

  /** Without reads for this long, writes should no longer wait for this agent. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Outlasts a failover, during which no read succeeds. */
  private static final long FORMAT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long DISCOVERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_FORMAT_COUNT = 16;
  private static final long WATCH_TIMEOUT_MILLIS = 100;

  /** Lets most of the leases arrive that are requested together. */
  private static final long WITNESS_UPDATE_DELAY_MILLIS = 100;

  /** {@code confirmation} completes once all publishers report the lags, or at a timeout. */
  private record IndexWatch(int tableSlot, CompletableFuture<Void> confirmation) {}

  private record PartitionLag(int shardId, long partitionHash) {}

  private static final long REFRESH_PERMIT_MILLIS = 500;

  final WitnessQuorum witnesses;
  final RevocationBackoff backoff;
  final BucketClaims claims = new BucketClaims();

  private final ReadLimiter refreshes;

  private final EventLoop loop;
  private final PageCache cache;
  private final SubscriberNetwork network;
  private final Runnable leaseListener;
  private final Set<LoopAddress> connectedAgents = new HashSet<>();
  private final IntObjectHashMap<HeldLease> leases = new IntObjectHashMap<>();
  private final Map<RowFormat, Long> readNanosByFormat = new HashMap<>();
  private final List<Poller> pollers = new ArrayList<>();
  private final Map<Long, IndexWatch> indexWatchesByHash = new HashMap<>();

  private long lastUseNanos;
  private long nextDiscoveryNanos;
  private long batchCount;
  private long suspensionCount;
  private int lastSubscriptionId;
  private boolean isWitnessUpdateScheduled;
  private int unconfirmedIndexWatchCount;

  /** {@code leaseListener} runs when a lease becomes valid or changes. */
  ChangeSubscriber(
      EventLoop loop, PageCache cache, SubscriberNetwork network, Runnable leaseListener) {
    this.loop = loop;
    refreshes = new ReadLimiter(loop, REFRESH_PERMIT_MILLIS);
    witnesses = new WitnessQuorum(loop, this::applyRevocation);
    backoff = new RevocationBackoff(loop.ticker().nanoTime());
    this.cache = cache;
    this.network = network;
    this.leaseListener = leaseListener;
    nextDiscoveryNanos = loop.ticker().nanoTime();
    cache.setCreationListener(
        (hash, tableSlot) -> pollers.forEach(poller -> poller.watchPartition(hash, tableSlot)));
  }

  int countPublishers() {
    return pollers.size();
  }

  /** After a failover, every listing of every agent queries the new primary. */
  <T> CompletableFuture<T> runRefresh(Supplier<CompletableFuture<T>> read) {
    return refreshes.runRead(ReadLimiter.computeLoopLimit(pollers.size()), read);
  }

  long getBatchCount() {
    return batchCount;
  }

  /** A page is invalid if this has changed between its start and its confirmation. */
  long getSuspensionCount() {
    return suspensionCount;
  }

  /** Completes once {@link #getSuspensionCount} includes every revocation until now. */
  CompletableFuture<Void> awaitRevocations() {
    CompletableFuture<Void> confirmation = witnesses.awaitRevocations();
    if (!confirmation.isDone()) {
      scheduleWitnessUpdate();
    }
    return confirmation;
  }

  /** Replaces witnesses that have failed. Pages then wait for new leases from all publishers. */
  private void scheduleWitnessUpdate() {
    if (!isWitnessUpdateScheduled) {
      isWitnessUpdateScheduled = true;
      loop.schedule(this::updateWitnesses, WITNESS_UPDATE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void updateWitnesses() {
    isWitnessUpdateScheduled = false;
    if (witnesses.hasWaiters()) {
      scheduleWitnessUpdate();
    }
    long nowNanos = loop.ticker().nanoTime();
    var connections = new HashMap<LoopAddress, PublisherConnection>();
    var responsive = new HashSet<LoopAddress>();
    for (Poller poller : pollers) {
      connections.put(poller.address, poller.connection);
      if (poller.grantedLeases.stream().anyMatch(lease -> lease.isValid(nowNanos))) {
        responsive.add(poller.address);
      }
    }
    if (witnesses.updateMembers(
        connections,
        network.listWitnessCandidates().stream().filter(responsive::contains).toList())) {
      suspensionCount++;
      pollers.forEach(Poller::beginTerm);
    }
  }

  private void applyRevocation(WitnessTerm.Revocation revocation) {
    for (Poller poller : pollers) {
      if (poller.subscriptionId == revocation.subscriptionId()) {
        poller.revokeLeases(revocation.batchNumber());
        return;
      }
    }
    // A page may have used the leases before the subscription ended.
    suspensionCount++;
  }

  /** Returns the shard's newest lease, which may have expired. */
  @Nullable HeldLease findLease(int shardId) {
    return leases.get(shardId);
  }

  /** Returns the shard's usable lease. Without one, it subscribes to the shard's agents. */
  @Nullable HeldLease requestLease(int shardId, long nowNanos) {
    lastUseNanos = nowNanos;
    if (nowNanos - nextDiscoveryNanos >= 0) {
      nextDiscoveryNanos = nowNanos + DISCOVERY_INTERVAL_NANOS;
      // Otherwise all pages would wait for a new shard's first lease during a cutover.
      network.listAllAgents().forEach(this::subscribeToAgent);
    }
    HeldLease lease = leases.get(shardId);
    if (lease != null && lease.isUsable(nowNanos)) {
      return lease;
    }
    network.listAgents(shardId).forEach(this::subscribeToAgent);
    return null;
  }

  List<HeldLease> listUsableLeases(long nowNanos) {
    return leases.values().stream().filter(lease -> lease.isUsable(nowNanos)).toList();
  }

  /**
   * Returns the buckets of {@code lease} whose acknowledged writes the cache has. An exported
   * bucket may already be written on its target, so it needs that shard's lease too.
   */
  BucketSet findCoveredBuckets(HeldLease lease, long nowNanos) {
    BucketSet buckets = lease.getGrant().buckets();
    for (MoveAttempt move : lease.getGrant().exports()) {
      HeldLease target = requestLease(move.targetShardId(), nowNanos);
      if (target == null || !target.getGrant().imports().contains(move)) {
        buckets = buckets.subtract(move.buckets());
      }
    }
    return buckets;
  }

  private void subscribeToAgent(LoopAddress agent) {
    if (connectedAgents.add(agent)) {
      network
          .connect(agent)
          .thenCompose(connection -> new Poller(agent, connection).start())
          .whenComplete(
              (_, _) ->
                  loop.schedule(
                      () -> connectedAgents.remove(agent),
                      RECONNECT_DELAY_MILLIS,
                      TimeUnit.MILLISECONDS));
    }
  }

  boolean hasConfirmedWatch(long partitionHash) {
    return pollers.stream().noneMatch(poller -> poller.unconfirmedWatches.contains(partitionHash));
  }

  /** See {@link PageSource#watchIndex}. */
  CompletableFuture<Boolean> watchIndex(int tableSlot, long partitionHash) {
    long watchHash = IndexLags.getWatchHash(tableSlot, partitionHash);
    return indexWatchesByHash
        .computeIfAbsent(watchHash, _ -> startIndexWatch(watchHash, tableSlot))
        .confirmation()
        .thenApply(
            _ ->
                unconfirmedIndexWatchCount == 0
                    || pollers.stream().noneMatch(poller -> poller.hasUnconfirmedWatch(watchHash)));
  }

  private IndexWatch startIndexWatch(long watchHash, int tableSlot) {
    var confirmation = new CompletableFuture<Void>();
    CompletableFuture.allOf(
            pollers.stream()
                .map(poller -> poller.watchIndex(watchHash, tableSlot))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> confirmation.complete(null));
    loop.schedule(() -> confirmation.complete(null), WATCH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    return new IndexWatch(tableSlot, confirmation);
  }

  /** Must follow a successful query, which proves that writes may return the same columns. */
  void recordRead(RowFormat format) {
    if (readNanosByFormat.replace(format, lastUseNanos) != null) {
      return;
    }
    readNanosByFormat.keySet().removeIf(format::hasSameColumns);
    if (readNanosByFormat.size() < MAX_FORMAT_COUNT) {
      readNanosByFormat.put(format, lastUseNanos);
    }
  }

  /** Keeps one poll pending on one connection. */
  private final class Poller {
    private final LoopAddress address;
    private final PublisherConnection connection;
    private final int subscriptionId = ++lastSubscriptionId;
    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private List<HeldLease> grantedLeases = new ArrayList<>();
    private Map<Long, PendingWrites.Entry> pendingWritesById = new HashMap<>();
    private final Set<PartitionLag> lags = new HashSet<>();
    private final Map<Long, CompletableFuture<Void>> confirmationsByWatchHash = new HashMap<>();

    /** The partitions that were watched since the poll before the pending one. */
    private final List<Long> unconfirmedWatches = new ArrayList<>();

    /** How many of them precede the pending poll. */
    private int polledWatchCount;

    private long batchNumber;
    private long revokedBatchNumber;

    Poller(LoopAddress address, PublisherConnection connection) {
      this.address = address;
      this.connection = connection;
    }

    /** Completes when the subscription has ended. */
    CompletableFuture<Void> start() {
      pollers.add(this);
      // Half of the publisher's limit stays free, or all subscribers would start again at once.
      int agentCount = Math.max(1, network.listAllAgents().size());
      cache.retainPartitions(
          ChangePublisher.MAX_WATCHED_PARTITION_COUNT / 2 / agentCount, connection::watchPartition);
      indexWatchesByHash.forEach(
          (hash, watch) -> connection.watchPartition(hash, watch.tableSlot()));
      if (witnesses.getTermId() != WitnessTerm.INITIAL_ID) {
        beginTerm();
      }
      sendPoll(List.of());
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
        suspensionCount++;
        grantedLeases.forEach(lease -> lease.isSuspended = true);
      }
    }

    CompletableFuture<Void> watchIndex(long watchHash, int tableSlot) {
      connection.watchPartition(watchHash, tableSlot);
      unconfirmedIndexWatchCount++;
      return confirmationsByWatchHash.computeIfAbsent(watchHash, _ -> new CompletableFuture<>());
    }

    boolean hasUnconfirmedWatch(long watchHash) {
      return !grantedLeases.isEmpty() && confirmationsByWatchHash.containsKey(watchHash);
    }

    void watchPartition(long partitionHash, int tableSlot) {
      connection.watchPartition(partitionHash, tableSlot);
      unconfirmedWatches.add(partitionHash);
    }

    private void sendPoll(List<Long> uncachedHashes) {
      long sendNanos = loop.ticker().nanoTime();
      if (sendNanos - lastUseNanos > IDLE_TIMEOUT_NANOS) {
        stop();
        return;
      }
      unconfirmedWatches.subList(0, polledWatchCount).clear();
      polledWatchCount = unconfirmedWatches.size();
      readNanosByFormat.values().removeIf(nanos -> sendNanos - nanos > FORMAT_TIMEOUT_NANOS);
      connection
          .pollChanges(
              new ChangePoll(
                  uncachedHashes,
                  List.copyOf(readNanosByFormat.keySet()),
                  backoff.computeTimeoutNanos(sendNanos)))
          .thenAccept(
              batch -> {
                batchCount++;
                boolean hasNewLease = replaceLeases(batch.leases(), sendNanos);
                boolean isResumed = updateSuspension(batch);
                replacePendingWrites(batch.pendingWrites());
                // No read may run before the poll, which ends the watches of absent listings.
                sendPoll(applyChanges(batch.changes()));
                if (hasNewLease) {
                  scheduleWitnessUpdate();
                }
                if (hasNewLease || isResumed) {
                  leaseListener.run();
                }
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
      suspensionCount += batch.followsRevocation() ? 1 : 0;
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
      pollers.remove(this);
      scheduleWitnessUpdate();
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
        pendingWritesById.put(
            write.id(), known != null ? known : cache.pendingWrites.addWrite(write));
      }
      ended.values().forEach(PendingWrites.Entry::remove);
    }

    /** Returns the hashes of the changed partitions that are not cached. */
    private List<Long> applyChanges(List<ChangeBatch.Change> changes) {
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
            cache.recordWrite(
                buckets,
                partitionHash,
                isOrdered(shardId, buckets) ? row : null,
                ReadScope.computeEventNanos(commitAgeNanos, loop.ticker().nanoTime()));
            // While a former caching agent watches too, the present one gets no rows.
            if (row == null && !network.receivesPages(partitionHash)) {
              cache.evictPartition(partitionHash);
            }
            changedHashes.add(partitionHash);
          }
          case ChangeBatch.TableChange(BucketSet buckets, TableName table) ->
              cache.invalidateTable(buckets, table);
          case ChangeBatch.BucketChange(BucketSet buckets) -> cache.invalidateBuckets(buckets);
          case ChangeBatch.Activation(MoveAttempt move) -> applyActivation(move);
          case ChangeBatch.IndexLag lag -> applyLag(lag);
          case ChangeBatch.WatchConfirmation(long watchHash) -> confirmWatch(watchHash);
        }
      }
      // A stall's backlog counts once, because no page could read the listing meanwhile.
      changedHashes.removeIf(hash -> !cache.evictUnreadListings(hash));
      return List.copyOf(changedHashes);
    }

    private void applyLag(ChangeBatch.IndexLag change) {
      var lag = new PartitionLag(change.shardId(), change.partitionHash());
      if (change.isLagging() && lags.add(lag)) {
        cache.indexLags.beginLag(lag.shardId(), lag.partitionHash());
      } else if (!change.isLagging() && lags.remove(lag)) {
        cache.indexLags.endLag(lag.shardId(), lag.partitionHash());
      }
    }

    /** Waiting reads continue in a later task, after the whole batch. */
    private void confirmWatch(long watchHash) {
      CompletableFuture<Void> confirmation = confirmationsByWatchHash.remove(watchHash);
      if (confirmation != null) {
        unconfirmedIndexWatchCount--;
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
      claims.recordOwnerChange(move.buckets(), loop.ticker().nanoTime());
      cache.pendingWrites.recordObservationGap();
      HeldLease source = leases.get(move.sourceShardId());
      if (source != null
          && source.isValid(loop.ticker().nanoTime())
          && source.hasClaimed(move.buckets())) {
        unconfirmedWatches.forEach(hash -> cache.invalidatePartition(move.buckets(), hash));
      } else {
        cache.invalidateBuckets(move.buckets());
      }
    }

    /** Returns whether a lease has become valid or has changed. */
    private boolean replaceLeases(List<ChangeBatch.Lease> grants, long pollNanos) {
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
          lease = new HeldLease(connection, grant, nowNanos);
          leases.put(grant.shardId(), lease);
          claims.recordOwnerChange(grant.buckets(), nowNanos);
          cache.invalidateBuckets(grant.buckets());
        }
        boolean hasLapsed =
            !previousLeases.contains(lease) || lease.previousExpiryNanos - nowNanos <= 0;
        if (hasLapsed) {
          cache.pendingWrites.recordObservationGap();
        }
        hasNewLease |= hasLapsed || !lease.getGrant().equals(grant);
        lease.setGrant(grant, pollNanos + ChangeBatch.Lease.DURATION_NANOS);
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
}
