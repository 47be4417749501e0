package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ChangeBatch.PendingWrite;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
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
  private static final long MIN_TIMEOUT_MILLIS = 50;

  /** Leaves half of a page's time for the query. */
  private static final long MAX_TIMEOUT_MILLIS = 1_000;

  private static final long MAX_AGE_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final int PARTITION_SLOT_COUNT = 4093;
  private static final CompletableFuture<BucketSet> NO_BUCKETS =
      CompletableFuture.completedFuture(BucketSet.EMPTY);

  /** A registered write. */
  final class Entry {
    final PendingWrite write;

    /** In a publisher, whether the watchers of the write's index need not learn of it. */
    boolean isCoveredByLag;

    private final long startNanos = loop.ticker().nanoTime();
    private @Nullable CompletableFuture<Void> endOrTimeout;
    private boolean isPending = true;
    private boolean hasResumedWaiters;

    private Entry(PendingWrite write) {
      this.write = write;
    }

    boolean isPending() {
      return isPending;
    }

    /** Tests whether the task that ended this awaited write has passed, with all its changes. */
    boolean hasResumedWaiters() {
      return hasResumedWaiters;
    }

    /**
     * The write's changes must be recorded by the end of this task. Waiting pages continue in a
     * later one.
     */
    void remove() {
      entries.remove(this);
      isPending = false;
      // The other marks of one table can be locks, which last as long as their transactions.
      if (write.partitionHash() != null || write.tableSlot() == Invalidations.ALL_TABLES) {
        timeout.recordDuration(startNanos, loop.ticker().nanoTime());
      }
      if (write.spansShards()) {
        recordCrossShardWrite(write.tableSlot(), write.partitionHash());
      }
      CompletableFuture<Void> waiters = endOrTimeout;
      if (waiters != null) {
        loop.execute(
            () -> {
              hasResumedWaiters = true;
              waiters.complete(null);
            });
      }
    }

    private CompletableFuture<Void> awaitEndOrTimeout() {
      if (endOrTimeout == null) {
        var future = new CompletableFuture<Void>();
        long nowNanos = loop.ticker().nanoTime();
        loop.schedule(
            () -> future.complete(null),
            startNanos + timeout.computeTimeoutNanos(nowNanos) - nowNanos,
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

  private final AdaptiveTimeout timeout =
      new AdaptiveTimeout(MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);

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
   * Returns the partition's pending writes, except the commits of its rows that were registered
   * after {@code latestNanos}. Those were not visible anywhere at that time.
   */
  List<Entry> listWrites(int tableSlot, Long partitionHash, long latestNanos) {
    var writes = new ArrayList<Entry>();
    for (Entry entry : entries) {
      if (mayAffect(entry.write, tableSlot, partitionHash)
          && (entry.write.partitionHash() == null || entry.startNanos - latestNanos <= 0)) {
        writes.add(entry);
      }
    }
    return writes;
  }

  /** Returns the buckets of the partition's writes that are pending now. */
  BucketSet findBuckets(int tableSlot, Long partitionHash) {
    return listWrites(tableSlot, partitionHash, loop.ticker().nanoTime()).stream()
        .map(entry -> entry.write.buckets())
        .reduce(BucketSet.EMPTY, BucketSet::union);
  }

  /** Waits for the partition's writes that are pending now. */
  CompletableFuture<BucketSet> awaitWrites(int tableSlot, Long partitionHash) {
    return awaitWrites(listWrites(tableSlot, partitionHash, loop.ticker().nanoTime()));
  }

  /** Waits for {@code writes}. Completes with the buckets of those that have not ended in time. */
  static CompletableFuture<BucketSet> awaitWrites(List<Entry> writes) {
    CompletableFuture<BucketSet> overdueBuckets = NO_BUCKETS;
    for (Entry entry : writes) {
      overdueBuckets =
          overdueBuckets.thenCombine(
              entry.awaitEndOrTimeout(),
              (buckets, _) -> entry.isPending ? buckets.union(entry.write.buckets()) : buckets);
    }
    return overdueBuckets;
  }

  /** Invalidates the pages in progress, because cross-shard writes may have gone unobserved. */
  void recordObservationGap() {
    recordCrossShardWrite(Invalidations.ALL_TABLES, null);
  }

  /** The same for the pages of one partition, whose watch ends. */
  void recordObservationGap(long partitionHash) {
    partitionEndNanos[getPartitionSlot(partitionHash)] = loop.ticker().nanoTime();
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
