package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The commits of one shard runtime that its covering indexes may lack. Pages do not use an index
 * for their partitions until a round, which began after the commit, has emptied the outboxes.
 * Confined to the event loop.
 */
public final class IndexBacklog {
  /** More partitions are replaced by their whole tables. */
  private static final int MAX_PARTITION_COUNT = 8192;

  /** Changes that are published as lags. */
  private final class Changes {
    final Set<Long> partitionHashes = new HashSet<>();
    final Map<TableName, PendingWrites.Entry> tables = new HashMap<>();

    void addTable(TableName table) {
      tables.computeIfAbsent(
          table,
          _ ->
              shard.addPendingWrite(
                  shard.findMarkedBuckets(),
                  IndexLags.getIndexSlot(Invalidations.getTableSlot(table)),
                  null,
                  false));
    }

    CompletableFuture<Void> addPartition(TableName table, long partitionHash) {
      CompletableFuture<Void> delivery =
          lags.retainLag(Invalidations.getTableSlot(table), partitionHash);
      if (!partitionHashes.add(partitionHash)) {
        lags.releaseLag(partitionHash);
      }
      return delivery;
    }

    void limitPartitions() {
      if (partitionHashes.size() > MAX_PARTITION_COUNT) {
        indexedTables.get().forEach(this::addTable);
        releasePartitions();
      }
    }

    void moveTo(Changes target) {
      partitionHashes.stream()
          .filter(hash -> !target.partitionHashes.add(hash))
          .forEach(lags::releaseLag);
      partitionHashes.clear();
      tables.forEach(
          (table, entry) -> {
            if (target.tables.putIfAbsent(table, entry) != null) {
              // A page that waits for the newer entry also waits for the older one.
              shard.removePendingWrite(entry);
            }
          });
      tables.clear();
    }

    void release() {
      releasePartitions();
      tables.values().forEach(shard::removePendingWrite);
      tables.clear();
    }

    boolean isEmpty() {
      return partitionHashes.isEmpty() && tables.isEmpty();
    }

    private void releasePartitions() {
      partitionHashes.forEach(lags::releaseLag);
      partitionHashes.clear();
    }
  }

  private final ShardPublisher shard;
  private final IndexLagPublisher lags;
  private final Supplier<Set<TableName>> indexedTables;

  /** The changes since the current round began. */
  private final Changes queued = new Changes();

  /** Those of the current round, and of the failed rounds before it. */
  private final Changes draining = new Changes();

  private CompletableFuture<Void> anyChange = new CompletableFuture<>();
  private CompletableFuture<Void> tableChange = new CompletableFuture<>();
  private boolean isClosed;

  IndexBacklog(
      ShardPublisher shard, IndexLagPublisher lags, Supplier<Set<TableName>> indexedTables) {
    this.shard = shard;
    this.lags = lags;
    this.indexedTables = indexedTables;
  }

  /** Completes once a round is needed. */
  public CompletableFuture<Void> awaitChange() {
    return draining.isEmpty() ? anyChange : Deliveries.DELIVERED;
  }

  /** Completes once a change of unknown partitions makes pages wait for the next round. */
  public CompletableFuture<Void> awaitTableChange() {
    return tableChange;
  }

  public void beginRound() {
    queued.moveTo(draining);
    anyChange = new CompletableFuture<>();
    tableChange = new CompletableFuture<>();
  }

  /** Entries of these partitions may be written once the result is complete. */
  public CompletableFuture<Void> announceEntries(
      TableName table, Collection<Long> partitionHashes) {
    if (isClosed) {
      return new CompletableFuture<>();
    }
    draining.limitPartitions();
    CompletableFuture<Void> delivery = shard.awaitPendingWrites();
    for (Long partitionHash : partitionHashes) {
      delivery = Deliveries.combine(delivery, draining.addPartition(table, partitionHash));
    }
    return delivery;
  }

  /**
   * Ends a round that has emptied the outboxes of {@code buckets}. Returns false if it must be
   * repeated, because a bucket has left and its new owner may not report its records yet.
   */
  public boolean finishRound(BucketSet buckets) {
    if (!buckets.containsAll(shard.getExportedBuckets())) {
      return false;
    }
    draining.release();
    return true;
  }

  boolean hasIndexes() {
    return !indexedTables.get().isEmpty();
  }

  /** Records a commit. Null stands for any table or any partition. */
  void recordChange(@Nullable TableName table, @Nullable Long partitionHash) {
    Set<TableName> tables = indexedTables.get();
    if (isClosed || tables.isEmpty() || table != null && !tables.contains(table)) {
      return;
    }
    if (table != null && partitionHash != null) {
      shard.addDelivery(queued.addPartition(table, partitionHash));
      queued.limitPartitions();
    } else {
      (table == null ? tables : Set.of(table)).forEach(queued::addTable);
      tableChange.complete(null);
    }
    anyChange.complete(null);
  }

  void close() {
    isClosed = true;
    queued.release();
    draining.release();
  }
}
