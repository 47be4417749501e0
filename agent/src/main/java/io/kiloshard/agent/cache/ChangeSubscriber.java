package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.RowFormat;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  private static final long FORMAT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long DISCOVERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_FORMAT_COUNT = 16;

  /** Reaches the agents of a shard. */
  interface Network {
    /** Returns the agents of the shard's primary and standbys, or none if the shard is unknown. */
    List<LoopAddress> listAgents(int shardId);

    Set<LoopAddress> listAllAgents();

    CompletableFuture<PublisherConnection> connect(LoopAddress agent);
  }

  /** {@code confirmation} completes with the time from which all publishers report the lags. */
  private record IndexWatch(int indexSlot, CompletableFuture<Long> confirmation) {}

  private final EventLoop loop;
  private final PageCache cache;
  private final Network network;
  private final Runnable leaseListener;
  private final Set<LoopAddress> connectedAgents = new HashSet<>();
  private final IntObjectHashMap<HeldLease> leases = new IntObjectHashMap<>();
  private final Map<RowFormat, Long> readNanosByFormat = new HashMap<>();
  private final List<Poller> pollers = new ArrayList<>();
  private final Map<Long, IndexWatch> indexWatchesByHash = new HashMap<>();

  /** For each bucket, when its last activation or first lease arrived. */
  private final long[] ownerChangeNanos = new long[Buckets.COUNT];

  private BucketSet contestedBuckets = BucketSet.EMPTY;
  private long lastUseNanos;
  private long nextDiscoveryNanos;
  private long batchCount;

  /** {@code leaseListener} runs when a lease becomes valid or changes. */
  ChangeSubscriber(EventLoop loop, PageCache cache, Network network, Runnable leaseListener) {
    this.loop = loop;
    this.cache = cache;
    this.network = network;
    this.leaseListener = leaseListener;
    nextDiscoveryNanos = loop.ticker().nanoTime();
    cache.setCreationListener(
        (hash, tableSlot) -> pollers.forEach(poller -> poller.watchPartition(hash, tableSlot)));
  }

  long getBatchCount() {
    return batchCount;
  }

  /** Returns the shard's newest lease, which may have expired. */
  @Nullable HeldLease findLease(int shardId) {
    return leases.get(shardId);
  }

  /** Returns the shard's valid lease. Without one, it subscribes to the shard's agents. */
  @Nullable HeldLease requestLease(int shardId, long nowNanos) {
    lastUseNanos = nowNanos;
    if (nowNanos - nextDiscoveryNanos >= 0) {
      nextDiscoveryNanos = nowNanos + DISCOVERY_INTERVAL_NANOS;
      // Otherwise all pages would wait for a new shard's first lease during a cutover.
      network.listAllAgents().forEach(this::subscribeToAgent);
    }
    HeldLease lease = leases.get(shardId);
    if (lease != null && lease.isValid(nowNanos)) {
      return lease;
    }
    network.listAgents(shardId).forEach(this::subscribeToAgent);
    return null;
  }

  List<HeldLease> listValidLeases(long nowNanos) {
    return leases.values().stream().filter(lease -> lease.isValid(nowNanos)).toList();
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

  /** Tests whether two shards claim one of the buckets, so that one of them has an old disk. */
  boolean isContested(BucketSet buckets) {
    return !contestedBuckets.isEmpty() && contestedBuckets.intersects(buckets);
  }

  private void updateContestedBuckets() {
    BucketSet claimed = BucketSet.EMPTY;
    BucketSet contested = BucketSet.EMPTY;
    for (HeldLease lease : leases.values()) {
      ChangeBatch.Lease grant = lease.getGrant();
      if (!network.listAgents(grant.shardId()).isEmpty()) {
        BucketSet buckets =
            grant.exports().stream()
                .map(MoveAttempt::buckets)
                .reduce(grant.buckets(), BucketSet::subtract);
        contested = contested.union(claimed.intersect(buckets));
        claimed = claimed.union(buckets);
      }
    }
    // Their rows may be those of the old disk.
    cache.invalidateBuckets(contestedBuckets.subtract(contested));
    contestedBuckets = contested;
  }

  private void subscribeToAgent(LoopAddress agent) {
    if (connectedAgents.add(agent)) {
      network
          .connect(agent)
          .thenCompose(connection -> new Poller(connection).start())
          .whenComplete(
              (_, _) ->
                  loop.schedule(
                      () -> connectedAgents.remove(agent),
                      RECONNECT_DELAY_MILLIS,
                      TimeUnit.MILLISECONDS));
    }
  }

  /** See {@link PageSource#watchIndex}. */
  long watchIndex(int tableSlot, long partitionHash) {
    long watchHash = IndexLags.getWatchHash(tableSlot, partitionHash);
    IndexWatch watch = indexWatchesByHash.get(watchHash);
    if (watch == null) {
      int indexSlot = IndexLags.getIndexSlot(tableSlot);
      CompletableFuture<?>[] confirmations =
          pollers.stream()
              .map(poller -> poller.watchIndex(watchHash, indexSlot))
              .toArray(CompletableFuture<?>[]::new);
      watch =
          new IndexWatch(
              indexSlot,
              CompletableFuture.allOf(confirmations).thenApply(_ -> loop.ticker().nanoTime()));
      indexWatchesByHash.put(watchHash, watch);
    }
    return watch.confirmation().isDone()
        ? loop.ticker().nanoTime() - watch.confirmation().join()
        : 0;
  }

  /** Must follow a successful query, which proves that writes may return the same columns. */
  void recordRead(RowFormat format) {
    if (readNanosByFormat.size() < MAX_FORMAT_COUNT) {
      readNanosByFormat.put(format, lastUseNanos);
    }
  }

  /** Keeps one poll pending on one connection. */
  private final class Poller {
    private final PublisherConnection connection;
    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private List<HeldLease> grantedLeases = new ArrayList<>();
    private Map<Long, PendingWrites.Entry> pendingWritesById = new HashMap<>();

    private final Set<Long> laggingPartitions = new HashSet<>();

    /** Completes after the reply to the next poll, which has the lags of every earlier watch. */
    private CompletableFuture<Void> nextPollEnd = new CompletableFuture<>();

    /** The partitions that were watched since the poll before the pending one. */
    private final List<Long> unconfirmedWatches = new ArrayList<>();

    /** How many of them precede the pending poll. */
    private int polledWatchCount;

    Poller(PublisherConnection connection) {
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
          (hash, watch) -> connection.watchPartition(hash, watch.indexSlot()));
      sendPoll(List.of());
      return end;
    }

    CompletableFuture<?> watchIndex(long watchHash, int indexSlot) {
      connection.watchPartition(watchHash, indexSlot);
      return CompletableFuture.anyOf(nextPollEnd, end);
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
      CompletableFuture<Void> pollEnd = nextPollEnd;
      nextPollEnd = new CompletableFuture<>();
      connection
          .pollChanges(new ChangePoll(uncachedHashes, List.copyOf(readNanosByFormat.keySet())))
          .thenAccept(
              batch -> {
                batchCount++;
                boolean hasNewLease = replaceLeases(batch.leases(), sendNanos);
                replacePendingWrites(batch.pendingWrites());
                // No read may run before the poll, which ends the watches of absent listings.
                sendPoll(applyChanges(batch.changes()));
                pollEnd.complete(null);
                if (hasNewLease) {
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

    private void stop() {
      pollers.remove(this);
      pendingWritesById.values().forEach(entry -> cache.invalidateBuckets(entry.write.buckets()));
      replacePendingWrites(List.of());
      laggingPartitions.forEach(cache.indexLags::endLag);
      laggingPartitions.clear();
      replaceLeases(List.of(), 0);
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
      var uncachedHashes = new ArrayList<Long>();
      for (ChangeBatch.Change change : changes) {
        switch (change) {
          case ChangeBatch.PartitionChange(
                  int shardId,
                  var buckets,
                  long partitionHash,
                  var row) -> {
            cache.recordWrite(buckets, partitionHash, isOrdered(shardId, buckets) ? row : null);
            if (cache.evictUnreadListings(partitionHash)) {
              uncachedHashes.add(partitionHash);
            }
          }
          case ChangeBatch.TableChange(BucketSet buckets, TableName table) ->
              cache.invalidateTable(buckets, table);
          case ChangeBatch.BucketChange(BucketSet buckets) -> cache.invalidateBuckets(buckets);
          case ChangeBatch.Activation(MoveAttempt move) -> applyActivation(move);
          case ChangeBatch.IndexLag(long partitionHash, boolean isLagging) -> {
            if (isLagging && laggingPartitions.add(partitionHash)) {
              cache.indexLags.beginLag(partitionHash);
            } else if (!isLagging && laggingPartitions.remove(partitionHash)) {
              cache.indexLags.endLag(partitionHash);
            }
          }
        }
      }
      return uncachedHashes;
    }

    /** An overdue batch can arrive after newer rows from the buckets' next agent or owner. */
    private boolean isOrdered(int shardId, BucketSet buckets) {
      HeldLease lease = leases.get(shardId);
      if (lease == null || !grantedLeases.contains(lease)) {
        return false;
      }
      for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
        if (ownerChangeNanos[bucket] - lease.previousExpiryNanos >= 0) {
          return false;
        }
      }
      return true;
    }

    private void recordOwnerChange(BucketSet buckets) {
      long nowNanos = loop.ticker().nanoTime();
      buckets.stream().forEach(bucket -> ownerChangeNanos[bucket] = nowNanos);
    }

    /** Keeps the moved rows if no change of the source or the target can be missing. */
    private void applyActivation(MoveAttempt move) {
      recordOwnerChange(move.buckets());
      cache.pendingWrites.recordObservationGap();
      HeldLease source = leases.get(move.sourceShardId());
      if (source != null
          && source.isValid(loop.ticker().nanoTime())
          && source.hasClaimed(move.buckets())) {
        unconfirmedWatches.forEach(hash -> cache.recordWrite(move.buckets(), hash, null));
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
          recordOwnerChange(grant.buckets());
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
      }
      if (hasNewLease) {
        updateContestedBuckets();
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
