package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.MoveAttempt;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The agents that cache rows of this agent's shards, and the partitions that each of them watches.
 * See journal/shared-page-cache.md. Confined to the event loop.
 */
public final class ChangePublisher {
  private static final long TICK_MILLIS = 50;
  static final int MAX_WATCHED_PARTITION_COUNT = 1 << 18;

  /** The number of shard reads that a polled format counts as in {@link RowCaptures}. */
  private static final int READS_PER_POLL = 64;

  final PageCache localCache;
  final EventLoop loop;
  final LeaseRevoker revoker;
  final LeaseWitness witness;

  /** The overdue commits whose changes are unknown, so that all pages wait for them. */
  final Counter overdueCommits;

  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Map<Long, List<Subscription>> watchersByPartition = new HashMap<>();
  private final List<ShardPublisher> shards = new ArrayList<>();
  private final Map<PendingWrites.Entry, ShardPublisher> pendingWrites = new LinkedHashMap<>();
  private boolean isTickScheduled;
  private long lastPendingWriteId;

  /**
   * Creates a publisher for the writes that are observed for {@code localCache}. {@code connector}
   * and its connections are confined to {@code connectorLoop}.
   */
  ChangePublisher(
      EventLoop loop,
      PageCache localCache,
      MeterRegistry registry,
      AgentConnector connector,
      Executor connectorLoop) {
    this.loop = loop;
    this.localCache = localCache;
    revoker = new LeaseRevoker(loop, connector, connectorLoop, subscriptions);
    witness = new LeaseWitness(loop, revoker::getTimeoutNanos);
    overdueCommits = registry.counter("kiloshard.shared.page.overdue.commits");
    FunctionCounter.builder(
            "kiloshard.shared.page.revocations", revoker, LeaseRevoker::getRevocationCount)
        .register(registry);
  }

  void addShard(ShardPublisher shard) {
    shards.add(shard);
  }

  /** The outcomes of the shard's pending writes will not be observed. */
  void removeShard(ShardPublisher shard) {
    shards.remove(shard);
    shard.isRemoved = true;
    for (PendingWrites.Entry entry : List.copyOf(pendingWrites.keySet())) {
      if (shard.equals(pendingWrites.get(entry))) {
        abandonPendingWrite(shard, entry);
      }
    }
    shard.getIndexBacklog().close();
  }

  /** Registers a write that {@link #publishPendingWrite} must follow. */
  PendingWrites.Entry addPendingWrite(
      ShardPublisher shard,
      BucketSet buckets,
      int tableSlot,
      @Nullable Long partitionHash,
      boolean spansShards) {
    PendingWrites.Entry entry =
        localCache.pendingWrites.addWrite(
            new ChangeBatch.PendingWrite(
                ++lastPendingWriteId, buckets, tableSlot, partitionHash, spansShards));
    pendingWrites.put(entry, shard);
    if (shard.isRemoved) {
      // It would never end, and every page of the cluster would query the shard's next primary.
      abandonPendingWrite(shard, entry);
    }
    return entry;
  }

  private void abandonPendingWrite(ShardPublisher shard, PendingWrites.Entry entry) {
    shard.invalidateBuckets(entry.write.buckets());
    removePendingWrite(entry);
  }

  /** Must follow the publication of the write's changes. */
  void removePendingWrite(PendingWrites.Entry entry) {
    if (pendingWrites.remove(entry) != null) {
      entry.remove();
      publishPendingWrite(entry);
    }
  }

  /** Completes once the subscribers that watch {@code entry} know whether it is pending. */
  CompletableFuture<Void> publishPendingWrite(PendingWrites.Entry entry) {
    CompletableFuture<Void> delivery = Deliveries.DELIVERED;
    for (Subscription subscription : subscriptions) {
      if (isWatched(entry, subscription)) {
        if (entry.isPending()) {
          subscription.addLateWrite(entry.write);
        }
        delivery = Deliveries.combine(delivery, subscription.requestBatch());
      }
    }
    return delivery;
  }

  List<ChangeBatch.PendingWrite> listPendingWrites(Subscription subscription) {
    var writes = new ArrayList<ChangeBatch.PendingWrite>();
    for (PendingWrites.Entry entry : pendingWrites.keySet()) {
      if (isWatched(entry, subscription)) {
        writes.add(entry.write);
      }
    }
    return writes;
  }

  private boolean isWatched(PendingWrites.Entry entry, Subscription subscription) {
    ChangeBatch.PendingWrite write = entry.write;
    Long partitionHash = write.partitionHash();
    return subscription.watchesTable(write.tableSlot())
        && (partitionHash == null
            || getWatchers(partitionHash).contains(subscription)
            || !entry.isCoveredByLag
                && getWatchers(IndexLags.getWatchHash(write.tableSlot(), partitionHash))
                    .contains(subscription));
  }

  List<Subscription> listTableWatchers(int tableSlot) {
    return subscriptions.isEmpty()
        ? List.of()
        : subscriptions.stream()
            .filter(subscription -> subscription.watchesTable(tableSlot))
            .toList();
  }

  /** Tests whether any cache may hold rows of this agent's shards. */
  boolean hasCachedRows() {
    return !localCache.isEmpty() || !subscriptions.isEmpty();
  }

  /** The event loop of a standby has none, and need not renew its empty list of leases. */
  boolean hasShards() {
    return !shards.isEmpty();
  }

  boolean hasExport(MoveAttempt move) {
    return shards.stream().anyMatch(shard -> shard.hasExport(move));
  }

  /** {@code disconnector} closes the subscriber's connection. */
  Subscription addSubscription(Runnable disconnector) {
    var subscription = new Subscription(this, disconnector);
    subscriptions.add(subscription);
    scheduleTick();
    return subscription;
  }

  List<Subscription> getSubscriptions() {
    return subscriptions;
  }

  List<Subscription> getWatchers(long partitionHash) {
    return watchersByPartition.getOrDefault(partitionHash, List.of());
  }

  /** At the limit, all subscribers start again, which removes the watches of evicted listings. */
  void watchPartition(Subscription subscription, long partitionHash, int tableSlot) {
    if (watchersByPartition.size() >= MAX_WATCHED_PARTITION_COUNT && !subscription.isClosed()) {
      subscriptions.forEach(Subscription::close);
    }
    subscription.recordWatch(tableSlot);
    List<Subscription> watchers =
        watchersByPartition.computeIfAbsent(partitionHash, _ -> new ArrayList<>(1));
    if (!watchers.contains(subscription)) {
      watchers.add(subscription);
    }
    if (IndexLags.isWatchHash(partitionHash)) {
      shards.forEach(shard -> shard.getIndexBacklog().replayLags(subscription, partitionHash));
      subscription.publishChange(new ChangeBatch.WatchConfirmation(partitionHash));
    }
    pendingWrites.forEach(
        (entry, shard) -> {
          if (PendingWrites.mayAffect(entry.write, tableSlot, partitionHash)) {
            subscription.addLateWrite(entry.write);
            shard.delayReplies(entry.write.buckets(), subscription.requestBatch());
          }
        });
  }

  void handlePoll(Subscription subscription, ChangePoll poll, Consumer<ChangeBatch> replySink) {
    for (Long partitionHash : poll.uncachedPartitionHashes()) {
      watchersByPartition.computeIfPresent(
          partitionHash,
          (_, watchers) -> watchers.remove(subscription) && watchers.isEmpty() ? null : watchers);
    }
    poll.formats().forEach(format -> localCache.captures.recordRead(format, READS_PER_POLL));
    subscription.handlePoll(poll, replySink);
  }

  /** Completes once no subscriber answers a page under a lease from before this call. */
  CompletableFuture<Void> replaceLeases() {
    return awaitSubscribers(Subscription::requestBatch);
  }

  /**
   * Completes once the leases from before this call are replaced or have expired, even if revoked.
   */
  CompletableFuture<Void> awaitReceipts() {
    return awaitSubscribers(Subscription::requestReceipt);
  }

  private CompletableFuture<Void> awaitSubscribers(
      Function<Subscription, CompletableFuture<Void>> request) {
    return CompletableFuture.allOf(
        subscriptions.stream().map(request).toArray(CompletableFuture<?>[]::new));
  }

  List<ChangeBatch.Lease> grantLeases() {
    var leases = new ArrayList<ChangeBatch.Lease>(shards.size());
    shards.forEach(shard -> shard.grantLease().ifPresent(leases::add));
    return leases;
  }

  private void scheduleTick() {
    if (!isTickScheduled && !subscriptions.isEmpty()) {
      isTickScheduled = true;
      loop.schedule(this::checkTimeouts, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkTimeouts() {
    isTickScheduled = false;
    scheduleTick();
    for (Subscription subscription : List.copyOf(subscriptions)) {
      if (subscription.checkTimeouts()) {
        subscriptions.remove(subscription);
        watchersByPartition
            .values()
            .removeIf(watchers -> watchers.remove(subscription) && watchers.isEmpty());
      }
    }
  }
}
