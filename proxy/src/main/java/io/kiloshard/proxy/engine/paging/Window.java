package io.kiloshard.proxy.engine.paging;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.RowBatch;

/**
 * Consecutive sorted rows of some buckets, as one statement on one shard returned them. A window is
 * replaced as a whole and never extended, so it always reflects a single snapshot.
 */
final class Window {
  final BucketSet buckets;

  /** The number of rows that the shard skips. */
  long position;

  /** The fraction of the next merged rows that is expected from one shard of this window. */
  double share;

  /** The number of shards that are assumed to skip {@link #position} rows each. */
  int shardCount = 1;

  int requestedCount;
  RowBatch rows = RowBatch.EMPTY;

  /** How many of {@link #rows} the last merge consumed. */
  int mergedCount;

  Window(BucketSet buckets, double share) {
    this.buckets = buckets;
    this.share = share;
  }

  boolean mayHaveMoreRows() {
    return rows.rowCount() >= requestedCount;
  }
}
