package io.kiloshard.agent.cache;

/**
 * How a cache sizes and refreshes its listings. See journal/shared-page-cache.md.
 *
 * @param minRowCount the rows that a listing holds even if its pages need fewer
 * @param maxRowCount the rows that a refresh may keep for cursors that inserts push deeper. See
 *     {@link ListingDepth} for the rows beyond them
 * @param maxRefillCount the listings that may be read from all shards at once
 * @param isShared whether all pages of a listing come to this agent. It then runs one refresh at a
 *     time and leaves most uncached pages to the proxies, because writes on all shards wait for it
 */
public record ListingPolicy(
    int minRowCount, int maxRowCount, int maxRefillCount, boolean isShared) {
  /** A read of all shards fetches at most this many rows for a listing. */
  static final int MAX_READ_ROW_COUNT = 1024;

  /** The refills that all caches together may have in one shard's queue. */
  static final int MAX_REFILLS_PER_SHARD = 128;

  /** All pages of a listing wait for its refresh, whose cost is proportional to the depth. */
  private static final int MAX_SHARED_ROW_COUNT = 16_384;

  static final ListingPolicy LOCAL =
      new ListingPolicy(0, MAX_READ_ROW_COUNT, MAX_REFILLS_PER_SHARD, false);

  /** A page beyond the cached rows costs a message for each shard, so listings are deeper. */
  static ListingPolicy createShared(int shardCount, int cacheCount) {
    int scale = Math.min(shardCount, 64);
    return new ListingPolicy(
        4 * scale,
        Math.min(MAX_READ_ROW_COUNT * scale, MAX_SHARED_ROW_COUNT),
        Math.max(MAX_REFILLS_PER_SHARD / Math.clamp(cacheCount, 1, shardCount), 4),
        true);
  }
}
