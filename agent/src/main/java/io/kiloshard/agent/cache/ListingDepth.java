package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.ListingPolicy.MAX_READ_ROW_COUNT;

import io.kiloshard.core.shard.ShardGroup.Assignment;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** How many rows a listing keeps for cursors that inserts displace, and how many it may query. */
final class ListingDepth {
  /** A deep listing whose stale shards hold more than this is read again from its start. */
  static final int MAX_REFRESHED_BYTES = 4 << 20;

  /** The same for one shard, whose rows must fit in one reply. */
  private static final int MAX_REFRESHED_SHARD_BYTES = 256 << 10;

  /** Rows from inserts cost no query, so a shared listing may keep this many. */
  private static final int MAX_INSERTED_ROW_COUNT = 1 << 18;

  /** They may take up to one part in this many of the cache. */
  private static final int MAX_CACHE_SHARE_DIVISOR = 8;

  private ListingDepth() {}

  /** Doubles the rows that {@code listing} may keep, after a page beyond its known rows. */
  static void increaseDepth(Listing listing, ListingPolicy policy, long maxCacheBytes) {
    long limit = policy.maxRowCount();
    long rowBytes = estimateRowBytes(listing);
    if (policy.isShared() && rowBytes > 0) {
      long affordableCount = maxCacheBytes / MAX_CACHE_SHARE_DIVISOR / rowBytes;
      limit = Math.clamp(affordableCount, limit, MAX_INSERTED_ROW_COUNT);
    }
    listing.maxRowCount = (int) Math.min(2L * listing.maxRowCount, limit);
  }

  /** Returns the first of {@code rows}, as many as a refresh may keep. */
  static SortedRows selectRefreshedRows(SortedRows rows, ListingPolicy policy) {
    return rows.getRowCount() > policy.maxRowCount() * 5 / 4
        ? rows.copyRange(0, policy.maxRowCount())
        : rows;
  }

  /**
   * Returns the end of {@code oldRows} that {@code newRows} lack, or null if that is short. The two
   * overlap, so that a page at the boundary lies within one of them.
   */
  static @Nullable SortedRows selectSegmentRows(SortedRows oldRows, SortedRows newRows) {
    int newCount = newRows.getRowCount();
    return oldRows.getRowCount() > Math.max(newCount * 9 / 8, MAX_READ_ROW_COUNT)
        ? oldRows.copyRange(newCount * 15 / 16, oldRows.getRowCount())
        : null;
  }

  /**
   * Returns how many rows a shared listing reads for the cursors that its writes have displaced.
   */
  static int computeDeepRowCount(Listing listing, ListingPolicy policy, int shardCount) {
    long rowBytes = estimateRowBytes(listing);
    if (!policy.isShared() || rowBytes == 0) {
      return 0;
    }
    long maxBytes =
        Math.min(MAX_REFRESHED_BYTES, (long) shardCount * MAX_REFRESHED_SHARD_BYTES / 4);
    int maxRowCount = Math.min(listing.maxRowCount, policy.maxRowCount());
    return (int) Math.min(Math.min(maxRowCount, 2 * listing.writeCount), maxBytes / rowBytes);
  }

  /** A shard with a busy shard key has several times the mean number of rows. */
  static boolean isRefreshable(SortedRows rows, List<Assignment> assignments, BitSet staleIndexes) {
    if (rows.getRowCount() <= MAX_READ_ROW_COUNT) {
      return true;
    }
    long rowBytes = rows.estimateHeapBytes() / rows.getRowCount();
    int meanRowCount = rows.getRowCount() / assignments.size();
    LongSummaryStatistics shardBytes =
        staleIndexes.stream()
            .map(index -> Math.max(meanRowCount, rows.countRows(assignments.get(index).buckets())))
            .mapToLong(rowCount -> rowCount * rowBytes)
            .summaryStatistics();
    return shardBytes.getMax() <= MAX_REFRESHED_SHARD_BYTES
        && shardBytes.getSum() <= MAX_REFRESHED_BYTES;
  }

  /** Returns 0 for a listing without rows. */
  private static long estimateRowBytes(Listing listing) {
    Listing.Snapshot snapshot = listing.getSnapshot();
    return snapshot == null || snapshot.rows().getRowCount() == 0
        ? 0
        : snapshot.rows().estimateHeapBytes() / snapshot.rows().getRowCount();
  }
}
