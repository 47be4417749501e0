package io.kiloshard.agent.page;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.TransactionId;
import io.kiloshard.core.shard.WrittenRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard runtime's committed changes to the agents that cache its rows, and tells when a
 * write may be acknowledged. Confined to the event loop.
 */
public final class ShardPublisher {
  private final ChangePublisher publisher;
  private final int shardId;
  private final LongSupplier schemaVersion;
  private final Supplier<Optional<ChangeBatch.Lease>> leaseSupplier;
  private final Map<TransactionId, CompletableFuture<Void>> transactionDeliveries = new HashMap<>();
  private CompletableFuture<Void> untakenDelivery = Subscription.DELIVERED;
  private CompletableFuture<Void> schemaDelivery = Subscription.DELIVERED;
  private long publishedSchemaVersion;

  private int suspensionCount;

  /** {@code leaseSupplier} returns nothing while the shard does not serve reads. */
  ShardPublisher(
      ChangePublisher publisher,
      int shardId,
      LongSupplier schemaVersion,
      Supplier<Optional<ChangeBatch.Lease>> leaseSupplier) {
    this.publisher = publisher;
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

  void publishWrite(long partitionHash, @Nullable WrittenRow row) {
    publishChange(
        publisher.getWatchers(partitionHash),
        new ChangeBatch.PartitionChange(shardId, partitionHash, row));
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

  /** Runs {@code acknowledgement} once the changes that were just published are delivered. */
  void runAfterDelivery(Runnable acknowledgement) {
    runAfter(takeDelivery(), acknowledgement);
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
    runAfter(transactionDeliveries.getOrDefault(id, Subscription.DELIVERED), acknowledgement);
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
    CompletableFuture<Void> delivery = combineDeliveries(untakenDelivery, schemaDelivery);
    untakenDelivery = Subscription.DELIVERED;
    return delivery;
  }

  private void publishChange(List<Subscription> subscriptions, ChangeBatch.Change change) {
    for (Subscription subscription : subscriptions) {
      untakenDelivery = combineDeliveries(untakenDelivery, subscription.publishChange(change));
    }
  }

  private static CompletableFuture<Void> combineDeliveries(
      CompletableFuture<Void> first, CompletableFuture<Void> second) {
    if (first.isDone()) {
      return second;
    }
    return second.isDone() ? first : CompletableFuture.allOf(first, second);
  }

  private static void runAfter(CompletableFuture<Void> delivery, Runnable action) {
    if (delivery.isDone()) {
      action.run();
    } else {
      delivery.thenRun(action);
    }
  }
}
