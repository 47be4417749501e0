package io.kiloshard.agent.batch;

/**
 * The kind of a queue, which decides its batches while the shard is disk-bound. A backend reads one
 * page at a time, so statements that wait for the disk are then spread over many backends. See
 * journal/beyond-memory.md.
 */
enum Lane {
  /** All reads, or on a disk-bound shard the {@link RecentReads}. */
  CACHED_READS(4, 4),

  /** The other reads of a disk-bound shard. */
  DISK_READS(12, 32),

  /** The page cache's queries, while the other reads have a backlog. */
  LISTING_READS(2, 2),

  WRITES(6, 12);

  /** A longer queue gets larger batches, which take about as long as their statements waited. */
  private static final int MAX_SPREAD_BATCH_SIZE = 16;

  private final int minConcurrency;

  /** The shards of an agent divide this, since they usually share a disk. */
  private final int hostConcurrency;

  Lane(int minConcurrency, int hostConcurrency) {
    this.minConcurrency = minConcurrency;
    this.hostConcurrency = hostConcurrency;
  }

  /** Returns how many batches may run at once on one of an agent's {@code shardCount} shards. */
  int computeDiskBoundConcurrency(int shardCount) {
    return Math.max(minConcurrency, hostConcurrency / Math.max(1, shardCount));
  }

  /**
   * Returns how many of {@code queuedCount} statements one of {@code concurrency} batches takes.
   */
  int computeDiskBoundSize(int queuedCount, int concurrency) {
    return this == CACHED_READS
        ? queuedCount
        : Math.min(Math.ceilDiv(queuedCount, concurrency), MAX_SPREAD_BATCH_SIZE);
  }
}
