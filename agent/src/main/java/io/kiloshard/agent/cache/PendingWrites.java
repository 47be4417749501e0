package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch.PendingWrite;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a cache must not ignore although it lacks their changes, and the times at which
 * cross-shard writes last ended. See journal/page-cache-isolation.md. Confined to the event loop.
 */
final class PendingWrites {
  /**
   * A write that is pending for longer may have lost its proxy, which only its shard can detect.
   */
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_AGE_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final int PARTITION_SLOT_COUNT = 4093;
  private static final CompletableFuture<BucketSet> NO_BUCKETS =
      CompletableFuture.completedFuture(BucketSet.EMPTY);

  /** A registered write. */
  final class Entry {
    final PendingWrite write;
    private final long startNanos = loop.ticker().nanoTime();
    private @Nullable CompletableFuture<Void> endOrTimeout;

    private Entry(PendingWrite write) {
      this.write = write;
    }

    /** Must follow the write's changes. Waiting pages continue in a later task. */
    void remove() {
      entries.remove(this);
      if (write.spansShards()) {
        recordCrossShardWrite(write.tableSlot(), write.partitionHash());
      }
      CompletableFuture<Void> waiters = endOrTimeout;
      if (waiters != null) {
        loop.execute(() -> waiters.complete(null));
      }
    }

    private CompletableFuture<Void> awaitEndOrTimeout() {
      if (endOrTimeout == null) {
        var future = new CompletableFuture<Void>();
        loop.schedule(
            () -> future.complete(null),
            startNanos + WAIT_TIMEOUT_NANOS - loop.ticker().nanoTime(),
            TimeUnit.NANOSECONDS);
        endOrTimeout = future;
      }
      return endOrTimeout;
    }
  }

  private final EventLoop loop;
  private final Set<Entry> entries = new LinkedHashSet<>();

  /** For each table slot, the end of the last cross-shard write whose partitions are unknown. */
  private final long[] tableEndNanos = new long[Invalidations.ALL_TABLES + 1];

  /** The same for writes of any kind. The last slot covers all tables. */
  private final long[] anyEndNanos = new long[Invalidations.ALL_TABLES + 1];

  private final long[] partitionEndNanos = new long[PARTITION_SLOT_COUNT];

  PendingWrites(EventLoop loop) {
    this.loop = loop;
    for (long[] times : List.of(tableEndNanos, anyEndNanos, partitionEndNanos)) {
      Arrays.fill(times, loop.ticker().nanoTime() - MAX_AGE_NANOS);
    }
  }

  /** A null {@code partitionHash} stands for all partitions. */
  static boolean mayAffect(PendingWrite write, int tableSlot, @Nullable Long partitionHash) {
    return (write.tableSlot() == tableSlot
            || write.tableSlot() == Invalidations.ALL_TABLES
            || tableSlot == Invalidations.ALL_TABLES)
        && (write.partitionHash() == null
            || partitionHash == null
            || partitionHash.equals(write.partitionHash()));
  }

  Entry addWrite(PendingWrite write) {
    var entry = new Entry(write);
    entries.add(entry);
    return entry;
  }

  /**
   * Waits for the partition's writes that are pending now. Completes with the buckets of those that
   * have not ended in time.
   */
  CompletableFuture<BucketSet> awaitWrites(int tableSlot, Long partitionHash) {
    CompletableFuture<BucketSet> overdueBuckets = NO_BUCKETS;
    for (Entry entry : entries) {
      if (mayAffect(entry.write, tableSlot, partitionHash)) {
        overdueBuckets =
            overdueBuckets.thenCombine(
                entry.awaitEndOrTimeout(),
                (buckets, _) ->
                    entries.contains(entry) ? buckets.union(entry.write.buckets()) : buckets);
      }
    }
    return overdueBuckets;
  }

  /** Invalidates the pages in progress, because cross-shard writes may have gone unobserved. */
  void recordObservationGap() {
    recordCrossShardWrite(Invalidations.ALL_TABLES, null);
  }

  /** Returns the time since a cross-shard write to the rows ended, or 0 while one is pending. */
  long getCrossShardAgeNanos(int tableSlot, @Nullable Long partitionHash) {
    for (Entry entry : entries) {
      if (entry.write.spansShards() && mayAffect(entry.write, tableSlot, partitionHash)) {
        return 0;
      }
    }
    long nowNanos = loop.ticker().nanoTime();
    long ageNanos =
        partitionHash == null
            ? nowNanos - anyEndNanos[tableSlot]
            : Math.min(
                nowNanos - tableEndNanos[tableSlot],
                nowNanos - partitionEndNanos[getPartitionSlot(partitionHash)]);
    return Math.min(ageNanos, nowNanos - tableEndNanos[Invalidations.ALL_TABLES]);
  }

  private void recordCrossShardWrite(int tableSlot, @Nullable Long partitionHash) {
    long nowNanos = loop.ticker().nanoTime();
    anyEndNanos[tableSlot] = nowNanos;
    anyEndNanos[Invalidations.ALL_TABLES] = nowNanos;
    if (partitionHash == null) {
      tableEndNanos[tableSlot] = nowNanos;
    } else {
      partitionEndNanos[getPartitionSlot(partitionHash)] = nowNanos;
    }
  }

  private static int getPartitionSlot(long partitionHash) {
    return Math.floorMod(partitionHash, PARTITION_SLOT_COUNT);
  }
}
