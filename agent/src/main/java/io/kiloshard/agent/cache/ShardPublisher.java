package io.kiloshard.agent.cache;

import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.agent.waits.WaitStatistics;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.MoveAttempt;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.core.shard.WrittenRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard runtime's committed changes to the agents that cache its rows, and tells when a
 * write may be acknowledged. Confined to the event loop.
 */
public final class ShardPublisher {
  final CommitStarts commitStarts;

  /** The same for the time at which the agent has learned a commit's changes, after its end. */
  final CommitStarts commitEnds;

  /** The commits that no reply waits for any more, and whose changes are unknown. */
  int overdueCommitCount;

  /** Is replaced by those of the shard's executor, which is created later. */
  WaitStatistics waits = new WaitStatistics();

  private final ChangePublisher publisher;
  private final ReplyFence fence;
  private final IndexBacklog indexBacklog;
  private final int shardId;
  private final LongSupplier schemaVersion;
  private final long epoch;
  private final BooleanSupplier grantsLeases;
  private final List<MoveAttempt> exports = new ArrayList<>();
  private final Map<TransactionId, CompletableFuture<Void>> transactionDeliveries = new HashMap<>();
  private CompletableFuture<Void> unassignedDelivery = Deliveries.DELIVERED;
  private CompletableFuture<Void> schemaDelivery = Deliveries.DELIVERED;
  private CompletableFuture<Void> activationDelivery = Deliveries.DELIVERED;
  private long publishedSchemaVersion;
  private BucketSet ownedBuckets = BucketSet.EMPTY;
  private List<MoveAttempt> imports = List.of();

  /** Set once the runtime has closed. Its timers can still run. */
  boolean isRemoved;

  /** {@code grantsLeases} is false while the shard does not serve reads. */
  ShardPublisher(
      ChangePublisher publisher,
      int shardId,
      long epoch,
      LongSupplier schemaVersion,
      Supplier<Map<TableName, IndexBacklog.IndexedTable>> indexedTables,
      BooleanSupplier grantsLeases) {
    indexBacklog = new IndexBacklog(this, publisher, shardId, schemaVersion, indexedTables);
    this.publisher = publisher;
    fence = new ReplyFence(publisher.loop);
    commitStarts = new CommitStarts(publisher.loop.ticker().nanoTime());
    commitEnds = new CommitStarts(publisher.loop.ticker().nanoTime());
    this.shardId = shardId;
    this.schemaVersion = schemaVersion;
    this.epoch = epoch;
    this.grantsLeases = grantsLeases;
    publishedSchemaVersion = schemaVersion.getAsLong();
  }

  /**
   * Must follow the last write to the moved buckets. Completes once every subscriber with a lease
   * has those writes and also requires the target's lease. The buckets may then be released.
   */
  public CompletableFuture<Void> beginExport(MoveAttempt move) {
    exports.add(move);
    // A subscriber orders the source's rows before the target's by the expiry of its lease alone.
    return publisher.awaitReceipts();
  }

  /** Must follow {@link #setOwnership} if the buckets were released. */
  public void endExport(MoveAttempt move) {
    exports.remove(move);
    publisher.replaceLeases();
  }

  boolean hasExport(MoveAttempt move) {
    return exports.contains(move);
  }

  /** Must be called before any request for a gained bucket is admitted. */
  public void setOwnership(BucketSet newOwnedBuckets, List<MoveAttempt> newImports) {
    BucketSet gained = newOwnedBuckets.subtract(ownedBuckets);
    BucketSet unobserved = gained;
    ownedBuckets = newOwnedBuckets;
    // The other gains are those of a new epoch, whose first lease invalidates them.
    for (MoveAttempt move : imports) {
      if (gained.intersects(move.buckets())) {
        publishChange(publisher.getSubscriptions(), new ChangeBatch.Activation(move));
        // The local cache has all writes of a source that this agent serves.
        if (publisher.hasExport(move)) {
          unobserved = unobserved.subtract(move.buckets());
        }
      }
    }
    publisher.localCache.invalidateBuckets(unobserved);
    if (!gained.isEmpty()) {
      publisher.localCache.pendingWrites.recordObservationGap();
      // Their outboxes may have records.
      indexBacklog.recordChange(null, null);
    }
    recordWrittenKeys(WrittenKeys.ofBuckets(gained));
    activationDelivery = Deliveries.combine(activationDelivery, unassignedDelivery);
    unassignedDelivery = Deliveries.DELIVERED;
    imports = newImports;
    publisher.replaceLeases();
  }

  /** Completes once writes to the gained buckets no longer make subscribers query them. */
  public CompletableFuture<Void> awaitActivationDelivery() {
    return activationDelivery;
  }

  /** Returns the buckets that a cascade can write. Imported rows may be activated unchanged. */
  BucketSet findReachableBuckets() {
    return imports.stream().map(MoveAttempt::buckets).reduce(ownedBuckets, BucketSet::union);
  }

  Optional<ChangeBatch.Lease> grantLease() {
    indexBacklog.checkSchemaVersion();
    return grantsLeases.getAsBoolean()
        ? Optional.of(
            new ChangeBatch.Lease(
                shardId,
                epoch,
                schemaVersion.getAsLong(),
                ownedBuckets,
                List.copyOf(exports),
                imports,
                indexBacklog.hasShardLag()))
        : Optional.empty();
  }

  /**
   * With several watchers, one could show the row before another has it, so all must query. Until
   * an activation is delivered, some watches may not have arrived.
   */
  void publishWrite(
      BucketSet buckets, long partitionHash, @Nullable WrittenRow row, long commitAgeNanos) {
    List<Subscription> watchers = publisher.getWatchers(partitionHash);
    boolean sendsRow =
        row != null
            && watchers.size() == 1
            && activationDelivery.isDone()
            && !indexBacklog.mayOtherWatcherLackLag(
                watchers.getFirst(), row.format().table(), partitionHash);
    publishChange(
        watchers,
        new ChangeBatch.PartitionChange(
            shardId, buckets, partitionHash, sendsRow ? row : null, commitAgeNanos));
  }

  void publishTableChange(BucketSet buckets, TableName table) {
    publishChange(
        publisher.listTableWatchers(Invalidations.getTableSlot(table)),
        new ChangeBatch.TableChange(buckets, table));
  }

  /** Invalidates the buckets' rows in the local cache and in those of all subscribers. */
  void invalidateBuckets(BucketSet buckets) {
    publisher.localCache.invalidateBuckets(buckets);
    publishChange(publisher.getSubscriptions(), new ChangeBatch.BucketChange(buckets));
  }

  ReplyFence.Commit beginCommit(WrittenKeys keys) {
    return beginCommit(keys, () -> false);
  }

  /**
   * {@code changeMarker} runs if the commit is overdue. It adds a pending write for each change,
   * and removes those at the commit's end, or returns false if the changes are unknown.
   */
  ReplyFence.Commit beginCommit(WrittenKeys keys, BooleanSupplier changeMarker) {
    return fence.beginCommit(
        keys,
        /* isBatch= */ false,
        buckets -> {
          if (!changeMarker.getAsBoolean()) {
            return markOverdueCommit(buckets);
          }
          delayReplies(buckets, awaitPendingWrites());
          return () -> {};
        });
  }

  ReplyFence.Commit beginBatch(WrittenKeys keys) {
    return fence.beginCommit(keys, /* isBatch= */ true, this::markOverdueCommit);
  }

  boolean hasCachedRows() {
    return publisher.hasCachedRows() || indexBacklog.hasIndexes();
  }

  public IndexBacklog getIndexBacklog() {
    return indexBacklog;
  }

  BucketSet getExportedBuckets() {
    return exports.stream().map(MoveAttempt::buckets).reduce(BucketSet.EMPTY, BucketSet::union);
  }

  /**
   * Returns the buckets of a pending write to the whole shard. They are unknown while it starts.
   */
  BucketSet findMarkedBuckets() {
    BucketSet reachable = findReachableBuckets();
    return reachable.isEmpty() ? BucketSet.ALL : reachable;
  }

  /** Makes the next reply wait for {@code delivery}, as for a published change. */
  void addDelivery(CompletableFuture<Void> delivery) {
    unassignedDelivery = Deliveries.combine(unassignedDelivery, delivery);
  }

  /** Registers a write, whose delivery {@link #awaitPendingWrites} reports. */
  PendingWrites.Entry addPendingWrite(
      BucketSet buckets, int tableSlot, @Nullable Long partitionHash, boolean spansShards) {
    return addPendingWrite(buckets, tableSlot, partitionHash, spansShards, /* lagDelivery= */ null);
  }

  /**
   * With a {@code lagDelivery} from {@link PinnedLags}, that lag informs the index's watchers. They
   * still need a write that spans shards, to reject the pages that could show only a part of it.
   */
  PendingWrites.Entry addPendingWrite(
      BucketSet buckets,
      int tableSlot,
      @Nullable Long partitionHash,
      boolean spansShards,
      @Nullable CompletableFuture<Void> lagDelivery) {
    PendingWrites.Entry entry =
        publisher.addPendingWrite(this, buckets, tableSlot, partitionHash, spansShards);
    if (lagDelivery != null && !spansShards) {
      entry.isCoveredByLag = true;
      addDelivery(lagDelivery);
    }
    addDelivery(publisher.publishPendingWrite(entry));
    return entry;
  }

  /** Completes once every cache has the pending writes that were just added. */
  CompletableFuture<Void> awaitPendingWrites() {
    return Deliveries.combine(takeDelivery(), activationDelivery);
  }

  void removePendingWrite(PendingWrites.Entry entry) {
    publisher.removePendingWrite(entry);
  }

  void delayReplies(BucketSet buckets, CompletableFuture<Void> delivery) {
    fence.addDelivery(WrittenKeys.ofBuckets(buckets), delivery);
  }

  /** Returns the action that removes the mark. */
  private Runnable markOverdueCommit(BucketSet buckets) {
    commitStarts.recordCommit(null, null, publisher.loop.ticker().nanoTime());
    PendingWrites.Entry entry =
        addPendingWrite(
            buckets.intersect(findReachableBuckets()), Invalidations.ALL_TABLES, null, false);
    delayReplies(buckets, awaitPendingWrites());
    publisher.overdueCommits.increment();
    overdueCommitCount++;
    return () -> {
      overdueCommitCount--;
      removePendingWrite(entry);
    };
  }

  /** Attributes the changes that were just published to {@code keys}. */
  void recordWrittenKeys(WrittenKeys keys) {
    fence.addDelivery(keys, unassignedDelivery);
  }

  /**
   * Sends the reply of a statement on {@code buckets} once the writes that it reveals are
   * delivered.
   */
  void sendAfterDelivery(BucketSet buckets, ShardReply reply, Consumer<ShardReply> replySink) {
    sendAfterDelivery(buckets, ShardCall.ANY_KEY, reply, replySink);
  }

  /** The same, for a statement on the shard key of {@code keyHash}. */
  void sendAfterDelivery(
      BucketSet buckets, long keyHash, ShardReply reply, Consumer<ShardReply> replySink) {
    if (hasCachedRows()) {
      var held = new HeldReply(reply, replySink);
      runAfterDelivery(buckets, keyHash, held);
      held.beginWait();
    } else {
      replySink.accept(reply);
    }
  }

  /** Reads the clock only if the reply is not sent at once. */
  private final class HeldReply implements Runnable {
    private final ShardReply reply;
    private final Consumer<ShardReply> replySink;
    private boolean isSent;
    private boolean isWaiting;
    private long startNanos;

    HeldReply(ShardReply reply, Consumer<ShardReply> replySink) {
      this.reply = reply;
      this.replySink = replySink;
    }

    void beginWait() {
      isWaiting = !isSent;
      startNanos = isWaiting ? publisher.loop.ticker().nanoTime() : 0;
    }

    @Override
    public void run() {
      isSent = true;
      if (isWaiting) {
        waits.recordWait(WaitReason.PAGE_CACHE, publisher.loop.ticker().nanoTime() - startNanos);
      }
      replySink.accept(reply);
    }
  }

  /** Runs {@code action} once the writes that are visible now are observed and delivered. */
  void runAfterDelivery(BucketSet buckets, long keyHash, Runnable action) {
    CompletableFuture<Void> delivery = takeDelivery();
    fence.runAfterVisibleWrites(buckets, keyHash, () -> Deliveries.runAfter(delivery, action));
  }

  /** Attributes the changes that were just published to a transaction that has ended. */
  void recordTransactionEnd(TransactionId id) {
    CompletableFuture<Void> delivery = takeDelivery();
    if (!delivery.isDone()) {
      transactionDeliveries.put(id, delivery);
      delivery.thenRun(() -> transactionDeliveries.remove(id));
    }
  }

  /** Delays every report of a transaction's end, whichever request has caused that end. */
  void runAfterTransactionDelivery(TransactionId id, Runnable acknowledgement) {
    Deliveries.runAfter(
        waits.measureWait(
            WaitReason.PAGE_CACHE, transactionDeliveries.getOrDefault(id, Deliveries.DELIVERED)),
        acknowledgement);
  }

  /**
   * After a schema change, replies also wait until no subscriber serves the old version, whose
   * listings can have other partition hashes.
   */
  private CompletableFuture<Void> takeDelivery() {
    if (publishedSchemaVersion != schemaVersion.getAsLong()) {
      publishedSchemaVersion = schemaVersion.getAsLong();
      schemaDelivery = publisher.replaceLeases();
      indexBacklog.checkSchemaVersion();
    }
    CompletableFuture<Void> delivery = Deliveries.combine(unassignedDelivery, schemaDelivery);
    unassignedDelivery = Deliveries.DELIVERED;
    return delivery;
  }

  private void publishChange(List<Subscription> subscriptions, ChangeBatch.Change change) {
    for (Subscription subscription : subscriptions) {
      addDelivery(subscription.publishChange(change));
    }
  }
}
