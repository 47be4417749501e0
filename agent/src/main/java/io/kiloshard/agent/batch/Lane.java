package io.kiloshard.agent.batch;

/**
 * The kind of a queue, which decides its batches while the shard is disk-bound. A backend reads one
 * page at a time, so statements that wait for the disk are then spread over many backends. See
 * journal/beyond-memory.md.
 */
enum Lane {
  /** All reads, or on a disk-bound shard the {@link RecentReads}. */
  CACHED_READS(4),

  /** The other reads of a disk-bound shard. */
  DISK_READS(12),

  /** The page cache's queries, while the other reads have a backlog. */
  LISTING_READS(2),

  WRITES(6);

  /** A longer queue gets larger batches, which take about as long as their statements waited. */
  private static final int MAX_SPREAD_BATCH_SIZE = 16;

  /** Those of the others leave backends for the first, with the default connection limit. */
  final int diskBoundConcurrency;

  Lane(int diskBoundConcurrency) {
    this.diskBoundConcurrency = diskBoundConcurrency;
  }

  /** Returns how many of {@code queuedCount} statements one batch of a disk-bound shard takes. */
  int computeDiskBoundSize(int queuedCount) {
    return this == CACHED_READS
        ? queuedCount
        : Math.min(Math.ceilDiv(queuedCount, diskBoundConcurrency), MAX_SPREAD_BATCH_SIZE);
  }
}
