package io.kiloshard.agent.page;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.core.shard.WrittenRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard runtime's committed changes to the agents that cache its rows, and tells when a
 * write may be acknowledged. Confined to the event loop.
 */
public final class ShardPublisher {
  private final ChangePublisher publisher;
  private final ReplyFence fence;
  private final int shardId;
  private final LongSupplier schemaVersion;
  private final Supplier<Optional<ChangeBatch.Lease>> leaseSupplier;
  private final Map<TransactionId, CompletableFuture<Void>> transactionDeliveries = new HashMap<>();
  private CompletableFuture<Void> untakenDelivery = Deliveries.DELIVERED;
  private CompletableFuture<Void> schemaDelivery = Deliveries.DELIVERED;
  private long publishedSchemaVersion;

  private int suspensionCount;

  /** {@code leaseSupplier} returns nothing while the shard does not serve reads. */
  ShardPublisher(
      ChangePublisher publisher,
      int shardId,
      LongSupplier schemaVersion,
      Supplier<Optional<ChangeBatch.Lease>> leaseSupplier) {
    this.publisher = publisher;
    fence = new ReplyFence(publisher.loop);
    this.shardId = shardId;
    this.schemaVersion = schemaVersion;
    this.leaseSupplier = leaseSupplier;
    publishedSchemaVersion = schemaVersion.getAsLong();
  }

  /** Completes once no agent serves cached rows of this shard, which may then release buckets. */
  public CompletableFuture<Void> suspendLeases() {
    suspensionCount++;
    return publisher.replaceLeases();
  }

  /** Must be called once for each {@link #suspendLeases}. */
  public void resumeLeases() {
    suspensionCount--;
    publisher.replaceLeases();
  }

  Optional<ChangeBatch.Lease> grantLease() {
    return suspensionCount == 0 ? leaseSupplier.get() : Optional.empty();
  }

  /** With several watchers, one could show the row before another has it, so all must query. */
  void publishWrite(long partitionHash, @Nullable WrittenRow row) {
    List<Subscription> watchers = publisher.getWatchers(partitionHash);
    publishChange(
        watchers,
        new ChangeBatch.PartitionChange(shardId, partitionHash, watchers.size() == 1 ? row : null));
  }

  void publishTableChange(TableName table) {
    if (!publisher.getSubscriptions().isEmpty()) {
      publishChange(
          publisher.getSubscriptions().stream()
              .filter(subscription -> subscription.watchesTable(table))
              .toList(),
          new ChangeBatch.TableChange(shardId, table));
    }
  }

  void publishShardChange() {
    publishChange(publisher.getSubscriptions(), new ChangeBatch.ShardChange(shardId));
  }

  ReplyFence.Commit beginCommit(BucketSet buckets) {
    return fence.beginCommit(buckets);
  }

  /**
   * Attributes the changes that were just published to {@code buckets}, or to all if it is empty.
   */
  void recordWrittenBuckets(BucketSet buckets) {
    if (!untakenDelivery.isDone()) {
      fence.addDelivery(buckets.isEmpty() ? BucketSet.ALL : buckets, untakenDelivery);
    }
  }

  /**
   * Sends the reply of a statement on {@code buckets} once the writes that it reveals are
   * delivered.
   */
  void sendAfterDelivery(BucketSet buckets, ShardReply reply, Consumer<ShardReply> replySink) {
    if (publisher.getSubscriptions().isEmpty()) {
      replySink.accept(reply);
      return;
    }
    CompletableFuture<Void> delivery = takeDelivery();
    fence.runAfterVisibleWrites(
        buckets, () -> Deliveries.runAfter(delivery, () -> replySink.accept(reply)));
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
        transactionDeliveries.getOrDefault(id, Deliveries.DELIVERED), acknowledgement);
  }

  /**
   * A schema change can alter the partition hashes of later writes, which therefore also wait for
   * the invalidation of the older listings.
   */
  private CompletableFuture<Void> takeDelivery() {
    if (publishedSchemaVersion != schemaVersion.getAsLong()) {
      publishedSchemaVersion = schemaVersion.getAsLong();
      publishShardChange();
      schemaDelivery = untakenDelivery;
    }
    CompletableFuture<Void> delivery = Deliveries.combine(untakenDelivery, schemaDelivery);
    untakenDelivery = Deliveries.DELIVERED;
    return delivery;
  }

  private void publishChange(List<Subscription> subscriptions, ChangeBatch.Change change) {
    for (Subscription subscription : subscriptions) {
      untakenDelivery = Deliveries.combine(untakenDelivery, subscription.publishChange(change));
    }
  }
}
