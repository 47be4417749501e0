package io.kiloshard.agent.cache;

import io.kiloshard.agent.cache.ObservedWrite.Change;
import io.kiloshard.core.catalog.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The index lags that one transaction has begun at its writes instead of its commit. Indexed pages
 * then query the shard, so the commit need not wait for a message to their agent while it holds its
 * row locks. See journal/marketplace.md. Confined to the event loop.
 */
final class PinnedLags {
  /** Further partitions begin to lag at the commit. */
  static final int MAX_LAG_COUNT = 8;

  private record Partition(TableName table, long hash) {}

  private final IndexBacklog backlog;
  private final Map<Partition, IndexBacklog.Lag> lags = new HashMap<>();

  PinnedLags(IndexBacklog backlog) {
    this.backlog = backlog;
  }

  void pinLag(Change change) {
    Partition partition = findPartition(change);
    if (partition != null && lags.size() < MAX_LAG_COUNT) {
      lags.computeIfAbsent(partition, _ -> backlog.tryPinLag(partition.table(), partition.hash()));
    }
  }

  /** Returns the delivery of the lag that covers {@code change}, or null if none is pinned. */
  @Nullable CompletableFuture<Void> findDelivery(Change change) {
    IndexBacklog.Lag lag = lags.get(findPartition(change));
    return lag == null ? null : lag.delivery;
  }

  /** Must be called once, when the transaction has ended. */
  void unpinLags() {
    lags.values().forEach(backlog::unpinLag);
  }

  private static @Nullable Partition findPartition(Change change) {
    return change.table() == null || change.partitionHash() == null
        ? null
        : new Partition(change.table(), change.partitionHash());
  }
}
