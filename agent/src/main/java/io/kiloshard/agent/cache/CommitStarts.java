package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When the newest commit of one shard that changes each partition began. Partitions and tables
 * share slots by hash, which only makes a time later. Confined to the event loop.
 */
final class CommitStarts {
  private static final int PARTITION_SLOT_COUNT = 4093;
  private static final long MAX_AGE_NANOS = TimeUnit.DAYS.toNanos(1);

  private final long[] partitionNanos = new long[PARTITION_SLOT_COUNT];

  /** The commits whose partitions are unknown. The last slot has those of any table. */
  private final long[] tableNanos = new long[Invalidations.ALL_TABLES + 1];

  CommitStarts(long nowNanos) {
    Arrays.fill(partitionNanos, computeEarliestNanos(nowNanos));
    Arrays.fill(tableNanos, computeEarliestNanos(nowNanos));
  }

  /** Returns a time that precedes the start of every statement in progress. */
  static long computeEarliestNanos(long nowNanos) {
    return nowNanos - MAX_AGE_NANOS;
  }

  static long selectLater(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
  }

  /** Null stands for any table or any partition. */
  void recordCommit(@Nullable TableName table, @Nullable Long partitionHash, long startNanos) {
    if (table != null && partitionHash != null) {
      int slot = Math.floorMod(partitionHash, PARTITION_SLOT_COUNT);
      partitionNanos[slot] = selectLater(partitionNanos[slot], startNanos);
    } else {
      int slot = table == null ? Invalidations.ALL_TABLES : Invalidations.getTableSlot(table);
      tableNanos[slot] = selectLater(tableNanos[slot], startNanos);
    }
  }

  /** Returns the newest start for a query that reads one partition of one of {@code tables}. */
  long findStartNanos(List<TableName> tables, long partitionHash) {
    long startNanos =
        selectLater(
            tableNanos[Invalidations.ALL_TABLES],
            partitionNanos[Math.floorMod(partitionHash, PARTITION_SLOT_COUNT)]);
    for (TableName table : tables) {
      startNanos = selectLater(startNanos, tableNanos[Invalidations.getTableSlot(table)]);
    }
    return startNanos;
  }
}
