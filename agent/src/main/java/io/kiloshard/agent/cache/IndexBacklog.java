package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The commits of one shard runtime that its global indexes may lack. Each is published as a lag,
 * during which pages query the shard instead of using its entries. A lag ends once a round, which
 * began after the commit, has emptied the outboxes. Confined to the event loop.
 */
public final class IndexBacklog {
  /** A lag of the whole shard replaces more partitions. */
  private static final int MAX_PARTITION_COUNT = 8192;

  /**
   * The global indexes of one table.
   *
   * @param splitHashes the partitions that have no entries in any of them
   */
  record IndexedTable(boolean hasReadyIndex, Set<Long> splitHashes) {}

  /** The lag of one partition. */
  static final class Lag {
    private final long watchHash;
    CompletableFuture<Void> delivery = Deliveries.DELIVERED;

    /** The round that ends it, or 0 while only its pins keep it. */
    private long round;

    /** The open or prepared transactions during which it must not end. */
    private int pinCount;

    private Lag(long watchHash) {
      this.watchHash = watchHash;
    }
  }

  private final ShardPublisher shard;
  private final ChangePublisher publisher;
  private final int shardId;
  private final LongSupplier schemaVersion;
  private final Supplier<Map<TableName, IndexedTable>> indexedTables;
  private final Map<Long, Lag> lagsByPartition = new HashMap<>();

  /** The round that ends the lag of the whole shard, or 0. */
  private long shardLagRound;

  private CompletableFuture<Void> shardLagDelivery = Deliveries.DELIVERED;

  /** The round that began last. */
  private long round;

  /** That of the last successful round. A newer one can have other indexes and partition hashes. */
  private long drainedSchemaVersion = -1;

  private CompletableFuture<Void> change = new CompletableFuture<>();
  private boolean isClosed;

  IndexBacklog(
      ShardPublisher shard,
      ChangePublisher publisher,
      int shardId,
      LongSupplier schemaVersion,
      Supplier<Map<TableName, IndexedTable>> indexedTables) {
    this.shard = shard;
    this.publisher = publisher;
    this.shardId = shardId;
    this.schemaVersion = schemaVersion;
    this.indexedTables = indexedTables;
  }

  /** Completes once a round is needed. */
  public CompletableFuture<Void> awaitChange() {
    return hasShardLag() || lagsByPartition.values().stream().anyMatch(lag -> lag.round > 0)
        ? Deliveries.DELIVERED
        : change;
  }

  /** Returns the number of lagging partitions, or the maximum if the whole shard lags. */
  public int countLags() {
    return hasShardLag() ? MAX_PARTITION_COUNT : lagsByPartition.size();
  }

  public void beginRound() {
    round++;
    change = new CompletableFuture<>();
  }

  /**
   * Entries of these partitions may be stored once the result is complete. A round can read a
   * commit before the observer has reported it.
   */
  public CompletableFuture<Void> announceEntries(
      TableName table, Collection<Long> partitionHashes) {
    if (isClosed) {
      return CompletableFuture.failedFuture(
          new CancellationException("the shard runtime is closed"));
    }
    CompletableFuture<Void> delivery = shard.awaitPendingWrites();
    for (Long partitionHash : partitionHashes) {
      delivery = Deliveries.combine(delivery, addPartitionLag(table, partitionHash, round));
    }
    return delivery;
  }

  /**
   * Ends a round that has emptied the outboxes of {@code buckets}. Returns false if it must be
   * repeated, because a bucket has left and its new owner may not report its records yet.
   */
  public boolean finishRound(BucketSet buckets, long roundSchemaVersion) {
    if (!buckets.containsAll(shard.getExportedBuckets())) {
      return false;
    }
    boolean hadShardLag = hasShardLag();
    drainedSchemaVersion = roundSchemaVersion;
    shardLagRound = shardLagRound > round ? shardLagRound : 0;
    endPartitionLags();
    if (hadShardLag && !hasShardLag()) {
      publisher.replaceLeases();
    }
    return true;
  }

  boolean hasIndexes() {
    return !indexedTables.get().isEmpty();
  }

  boolean hasShardLag() {
    return hasIndexes() && (shardLagRound > 0 || drainedSchemaVersion != schemaVersion.getAsLong());
  }

  /** Starts a round if the schema has changed, which the observer need not report as a write. */
  void checkSchemaVersion() {
    if (hasShardLag()) {
      change.complete(null);
    }
  }

  /** Records a commit. Null stands for any table or any partition. */
  void recordChange(@Nullable TableName table, @Nullable Long partitionHash) {
    if (isClosed || !hasIndexes()) {
      return;
    }
    IndexedTable indexed = table == null ? null : indexedTables.get().get(table);
    if (table == null || indexed != null && indexed.hasReadyIndex() && partitionHash == null) {
      shard.addDelivery(addShardLag(round + 1));
    } else if (indexed != null
        && indexed.hasReadyIndex()
        && partitionHash != null
        && !indexed.splitHashes().contains(partitionHash)) {
      shard.addDelivery(addPartitionLag(table, partitionHash, round + 1));
    } else if (indexed == null) {
      return;
    }
    change.complete(null);
  }

  /**
   * Makes a partition lag until {@link #unpinLag}. Returns null if it has no entries, or if so many
   * partitions lag that pins could cause a lag of the whole shard.
   */
  @Nullable Lag tryPinLag(TableName table, long partitionHash) {
    IndexedTable indexed = indexedTables.get().get(table);
    if (isClosed
        || indexed == null
        || !indexed.hasReadyIndex()
        || indexed.splitHashes().contains(partitionHash)
        || lagsByPartition.size() >= MAX_PARTITION_COUNT / 2) {
      return null;
    }
    long watchHash = getWatchHash(table, partitionHash);
    Lag lag = lagsByPartition.computeIfAbsent(partitionHash, hash -> beginLag(watchHash, hash));
    if (lag.watchHash != watchHash) {
      return null;
    }
    lag.pinCount++;
    return lag;
  }

  /** The lag lasts until the end of the next round, which reads the transaction's records. */
  void unpinLag(Lag lag) {
    lag.pinCount--;
    lag.round = round + 1;
    change.complete(null);
  }

  /**
   * Tests whether a subscriber other than {@code watcher} may still answer the partition's pages
   * from entries that lack the last recorded commit.
   */
  boolean mayOtherWatcherLackLag(Subscription watcher, TableName table, long partitionHash) {
    Lag lag = lagsByPartition.get(partitionHash);
    return (!shardLagDelivery.isDone() || lag != null && !lag.delivery.isDone())
        && publisher.getWatchers(getWatchHash(table, partitionHash)).stream()
            .anyMatch(other -> !other.equals(watcher));
  }

  /** Sends a new watcher the lags that have already begun. */
  void replayLags(Subscription subscription, long watchHash) {
    lagsByPartition.forEach(
        (partitionHash, lag) -> {
          if (lag.watchHash == watchHash) {
            lag.delivery =
                Deliveries.combine(
                    lag.delivery,
                    subscription.publishChange(
                        new ChangeBatch.IndexLag(shardId, partitionHash, true)));
          }
        });
  }

  /** The next runtime begins with a lag of the whole shard. */
  void close() {
    isClosed = true;
    addShardLag(Long.MAX_VALUE);
    lagsByPartition.forEach(this::publishLagEnd);
    lagsByPartition.clear();
  }

  /** Completes once the partition's watchers know of the lag. */
  private CompletableFuture<Void> addPartitionLag(
      TableName table, long partitionHash, long endRound) {
    if (shardLagRound >= endRound) {
      return shardLagDelivery;
    }
    Lag lag = lagsByPartition.get(partitionHash);
    if (lag == null) {
      if (lagsByPartition.size() == MAX_PARTITION_COUNT) {
        return addShardLag(endRound);
      }
      lag = beginLag(getWatchHash(table, partitionHash), partitionHash);
      lagsByPartition.put(partitionHash, lag);
    }
    lag.round = Math.max(lag.round, endRound);
    return lag.delivery;
  }

  private static long getWatchHash(TableName table, long partitionHash) {
    return IndexLags.getWatchHash(Invalidations.getTableSlot(table), partitionHash);
  }

  private Lag beginLag(long watchHash, long partitionHash) {
    var lag = new Lag(watchHash);
    for (Subscription watcher : publisher.getWatchers(watchHash)) {
      lag.delivery =
          Deliveries.combine(
              lag.delivery,
              watcher.publishChange(new ChangeBatch.IndexLag(shardId, partitionHash, true)));
    }
    return lag;
  }

  private CompletableFuture<Void> addShardLag(long endRound) {
    if (shardLagRound == 0) {
      publisher
          .getSubscriptions()
          .forEach(subscription -> subscription.queueChange(new ChangeBatch.ShardLag()));
      shardLagDelivery = publisher.replaceLeases();
    }
    shardLagRound = Math.max(shardLagRound, endRound);
    return shardLagDelivery;
  }

  private void endPartitionLags() {
    lagsByPartition
        .entrySet()
        .removeIf(
            entry -> {
              Lag lag = entry.getValue();
              if (lag.round > round) {
                return false;
              }
              lag.round = 0;
              if (lag.pinCount == 0) {
                publishLagEnd(entry.getKey(), lag);
              }
              return lag.pinCount == 0;
            });
  }

  /** A late end costs only a query, so it travels with the next batch. */
  private void publishLagEnd(long partitionHash, Lag lag) {
    for (Subscription watcher : publisher.getWatchers(lag.watchHash)) {
      watcher.queueChange(new ChangeBatch.IndexLag(shardId, partitionHash, false));
    }
  }
}
