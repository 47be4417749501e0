package io.kiloshard.agent.cache;

import io.kiloshard.core.concurrent.KeyedReadLimiter;
import io.kiloshard.core.concurrent.ReadLimiter;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.WitnessTerm;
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

  /** The same for a slow agent, whose pages the proxies send to others. */
  private static final long HANDOVER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Outlasts a failover, during which no read succeeds. */
  private static final long FORMAT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long DISCOVERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_FORMAT_COUNT = 16;

  /** Outlasts a lease, after which pages wait for the silent publisher's next one instead. */
  private static final long WATCH_TIMEOUT_MILLIS = 1_000;

  /** Lets most of the leases arrive that are requested together. */
  private static final long WITNESS_UPDATE_DELAY_MILLIS = 100;

  /** {@code confirmation} completes once all publishers report the lags, or at a timeout. */
  private record IndexWatch(int tableSlot, CompletableFuture<Void> confirmation) {}

  /** A lock on one table must not delay the queries of another. */
  private record ShardTable(int shardId, int tableSlot) {}

  private static final long REFRESH_PERMIT_MILLIS = 500;

  /** Outlasts a page, so that its repetition does not add to the queries in a shard's backlog. */
  private static final long INDEX_QUERY_PERMIT_MILLIS = 5_000;

  final WitnessQuorum witnesses;
  final RevocationBackoff backoff;
  final BucketClaims claims = new BucketClaims();

  private final BatchThrottle throttle;
  private final ReadLimiter refreshes;
  private final KeyedReadLimiter<ShardTable> indexQueries;

  final EventLoop loop;
  final PageCache cache;
  final SubscriberNetwork network;
  final SharedPageMetrics metrics;
  private final Runnable leaseListener;
  private final Set<LoopAddress> connectedAgents = new HashSet<>();
  final IntObjectHashMap<HeldLease> leases = new IntObjectHashMap<>();
  private final Map<RowFormat, Long> readNanosByFormat = new HashMap<>();
  private final List<ChangePoller> pollers = new ArrayList<>();
  private final Map<Long, IndexWatch> indexWatchesByHash = new HashMap<>();

  private long lastUseNanos;
  private long nextDiscoveryNanos;
  private long batchCount;
  private long clock;
  private long suspensionTime;
  private long interruptionTime;
  private int lastSubscriptionId;
  private boolean isWitnessUpdateScheduled;
  int unconfirmedIndexWatchCount;

  /** {@code leaseListener} runs when a lease becomes valid or changes. */
  ChangeSubscriber(
      EventLoop loop,
      PageCache cache,
      SubscriberNetwork network,
      SharedPageMetrics metrics,
      Runnable leaseListener) {
    this.loop = loop;
    refreshes = new ReadLimiter(loop, REFRESH_PERMIT_MILLIS);
    indexQueries = new KeyedReadLimiter<>(loop, INDEX_QUERY_PERMIT_MILLIS);
    witnesses = new WitnessQuorum(loop, this::applyRevocation);
    backoff = new RevocationBackoff(loop.ticker().nanoTime());
    throttle = new BatchThrottle(loop.ticker().nanoTime());
    this.cache = cache;
    this.network = network;
    this.metrics = metrics;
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

  /** A slow shard lags for longer, so more pages need it. */
  <T> CompletableFuture<T> runIndexQuery(
      int shardId, int tableSlot, Supplier<CompletableFuture<T>> query) {
    return indexQueries.runRead(
        new ShardTable(shardId, tableSlot), ReadLimiter.computeLoopLimit(pollers.size()), query);
  }

  long getBatchCount() {
    return batchCount;
  }

  /** Returns the logical time, which orders the starts of pages among the publishers' reports. */
  long getClock() {
    return clock;
  }

  long advanceClock() {
    return ++clock;
  }

  /** Returns when all leases were last suspended, which invalidates every page in progress. */
  long getSuspensionTime() {
    return suspensionTime;
  }

  /** Returns the latest lapse or revocation in any {@link PublisherHistory}. */
  long getInterruptionTime() {
    return interruptionTime;
  }

  /** Completes once the leases and their histories reflect every revocation until now. */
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
    for (ChangePoller poller : pollers) {
      connections.put(poller.address, poller.connection);
      if (poller.hasValidLease(nowNanos)) {
        responsive.add(poller.address);
      }
    }
    if (witnesses.updateMembers(
        connections,
        network.listWitnessCandidates().stream().filter(responsive::contains).toList())) {
      suspensionTime = advanceClock();
      pollers.forEach(ChangePoller::beginTerm);
    }
  }

  private void applyRevocation(WitnessTerm.Revocation revocation) {
    for (ChangePoller poller : pollers) {
      if (poller.subscriptionId == revocation.subscriptionId()) {
        poller.revokeLeases(revocation.batchNumber());
        return;
      }
    }
    // A page may have used the leases before the subscription ended.
    suspensionTime = advanceClock();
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
          .thenCompose(
              connection ->
                  startPoller(new ChangePoller(this, agent, connection, ++lastSubscriptionId)))
          .whenComplete(
              (_, _) ->
                  loop.schedule(
                      () -> connectedAgents.remove(agent),
                      RECONNECT_DELAY_MILLIS,
                      TimeUnit.MILLISECONDS));
    }
  }

  /** Completes when the subscription has ended. */
  private CompletableFuture<Void> startPoller(ChangePoller poller) {
    pollers.add(poller);
    // Half of the publisher's limit stays free, or all subscribers would start again at once.
    int agentCount = Math.max(1, network.listAllAgents().size());
    cache.retainPartitions(
        ChangePublisher.MAX_WATCHED_PARTITION_COUNT / 2 / agentCount, poller::sendWatch);
    indexWatchesByHash.forEach((hash, watch) -> poller.sendWatch(hash, watch.tableSlot()));
    return poller.start();
  }

  void removePoller(ChangePoller poller) {
    pollers.remove(poller);
    scheduleWitnessUpdate();
  }

  /** Tests whether the subscriptions should end, so that no write waits for this agent. */
  boolean isIdle(long nowNanos) {
    return nowNanos - lastUseNanos
        > (network.isHandingOver() ? HANDOVER_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS);
  }

  ChangePoll createPoll(List<Long> uncachedHashes, long nowNanos) {
    readNanosByFormat.values().removeIf(nanos -> nowNanos - nanos > FORMAT_TIMEOUT_NANOS);
    return new ChangePoll(
        uncachedHashes,
        List.copyOf(readNanosByFormat.keySet()),
        backoff.computeTimeoutNanos(nowNanos),
        throttle.recordBatch(nowNanos));
  }

  /** Returns the time of a lapse or revocation of one publisher's leases. */
  long recordInterruption() {
    interruptionTime = advanceClock();
    return interruptionTime;
  }

  /** Must be called once a poller has applied a batch. */
  void recordBatch(boolean hasNewLease, boolean isResumed) {
    batchCount++;
    if (hasNewLease) {
      scheduleWitnessUpdate();
    }
    if (hasNewLease || isResumed) {
      leaseListener.run();
    }
  }

  boolean hasConfirmedWatch(long partitionHash) {
    return pollers.stream().noneMatch(poller -> poller.hasUnconfirmedPartition(partitionHash));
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
}
