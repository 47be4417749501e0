package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The outboxes, feeds and entries of a global index on a {@link PageSimulation}. Each step of a
 * round is one of its events.
 */
final class IndexSimulation {
  private record OutboxRecord(long id, long key) {}

  /** {@code value} is null in a tombstone. */
  private record Entry(Long value, long version) {}

  final PageQuery.Coverage coverage;
  private final PageSimulation simulation;
  private final List<OutboxRecord> outbox = new ArrayList<>();
  private final TreeMap<Long, Entry> entries = new TreeMap<>();
  private long lastNumber;

  IndexSimulation(PageSimulation simulation, PageQuery.Coverage coverage) {
    this.simulation = simulation;
    this.coverage = coverage;
    simulation.committedRows.forEach((key, value) -> entries.put(key, new Entry(value, 0)));
  }

  void recordCommit(long key) {
    outbox.add(new OutboxRecord(++lastNumber, key));
  }

  /** Returns the value of each entry, or -1 if entries have only keys. */
  NavigableMap<Long, Long> readEntries() {
    var rows = new TreeMap<Long, Long>();
    entries.forEach(
        (key, entry) -> {
          if (entry.value() != null) {
            rows.put(key, coverage == PageQuery.Coverage.ROWS ? entry.value() : -1);
          }
        });
    return rows;
  }

  void startFeed(int shardId) {
    IndexBacklog backlog = simulation.shardPublishers.get(shardId).getIndexBacklog();
    backlog
        .awaitChange()
        .thenCompose(_ -> simulation.awaitEvent())
        .thenCompose(_ -> runRound(shardId, backlog))
        .thenRun(() -> startFeed(shardId));
  }

  private CompletableFuture<Void> runRound(int shardId, IndexBacklog backlog) {
    backlog.beginRound();
    BucketSet buckets = simulation.moves.findOwnedBuckets(shardId);
    return simulation
        .awaitEvent()
        .thenCompose(
            _ -> {
              List<OutboxRecord> records =
                  outbox.stream()
                      .filter(record -> buckets.contains(simulation.bucketByKey.get(record.key())))
                      .toList();
              if (simulation.isFeedPaused
                  || !simulation.moves.admitsRequest(shardId, buckets, false)) {
                return awaitRetry();
              }
              long version = ++lastNumber;
              var changes = new TreeMap<Long, Entry>();
              records.forEach(
                  record ->
                      changes.put(
                          record.key(),
                          new Entry(simulation.committedRows.get(record.key()), version)));
              return backlog
                  .announceEntries(
                      PageSimulation.TABLE,
                      changes.keySet().stream()
                          .map(
                              key ->
                                  PageMessages.hashPartition(key % PageSimulation.PARTITION_COUNT))
                          .toList())
                  .thenCompose(_ -> storeEntries(changes))
                  .thenCompose(
                      isStored ->
                          isStored && simulation.moves.admitsRequest(shardId, buckets, true)
                              ? finishRound(backlog, buckets, records)
                              : awaitRetry());
            });
  }

  /** Completes with false after a timeout, although the entries may still be stored. */
  private CompletableFuture<Boolean> storeEntries(Map<Long, Entry> changes) {
    var stores = new ArrayList<CompletableFuture<Void>>();
    changes.forEach(
        (key, entry) ->
            stores.add(
                simulation
                    .awaitEvent()
                    .thenRun(
                        () ->
                            entries.merge(
                                key,
                                entry,
                                (old, _) -> old.version() > entry.version() ? old : entry))));
    return simulation.random.nextInt(10) == 0
        ? CompletableFuture.completedFuture(false)
        : CompletableFuture.allOf(stores.toArray(CompletableFuture<?>[]::new)).thenApply(_ -> true);
  }

  private CompletableFuture<Void> finishRound(
      IndexBacklog backlog, BucketSet buckets, List<OutboxRecord> records) {
    outbox.removeAll(records);
    return simulation
        .awaitEvent()
        .thenCompose(_ -> backlog.finishRound(buckets, 1) ? Deliveries.DELIVERED : awaitRetry());
  }

  /** An event would keep the simulation from ever becoming idle. */
  private CompletableFuture<Void> awaitRetry() {
    var retry = new CompletableFuture<Void>();
    simulation.channel.eventLoop().schedule(() -> retry.complete(null), 1, TimeUnit.MICROSECONDS);
    return retry;
  }
}
