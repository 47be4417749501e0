package io.kiloshard.agent.cache;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the rows of one of the {@link Listing#segments} from a page's cursor on. Without those
 * of {@code staleBuckets}, which must be queried, they reach at least to the end of the page.
 *
 * @param commitStartNanos the start of the newest commit that the rows may show
 */
record SegmentPage(SortedRows rows, BucketSet staleBuckets, long commitStartNanos) {
  /** The copy has this multiple of the page's rows, because stale shards may have most of them. */
  private static final int ROW_COUNT_FACTOR = 8;

  /** Returns null unless a segment has the page for some shards. */
  static @Nullable SegmentPage find(
      PageCache cache, PagePlan plan, ReadPage request, PageQueries queries) {
    PageCall.Lookup lookup = requireNonNull(request.call().lookup());
    Listing listing = cache.findListing(lookup, Listing.Key.of(request), plan.getComparator());
    if (listing == null || !listing.key.group().equals(request.group())) {
      return null;
    }
    for (Listing.Snapshot segment : listing.segments) {
      // Unless the cursor excludes the first row, unknown rows can precede it on the page.
      int startIndex = plan.countRowsBeforePage(segment.rows(), lookup);
      if (startIndex == 0 || !segment.rows().coversRows(startIndex + request.rowCount())) {
        continue;
      }
      BucketSet staleBuckets =
          listing
              .findStaleBuckets(segment, cache.readVersions(listing))
              .union(queries.findBlockedBuckets());
      SortedRows rows = segment.rows().copyRange(startIndex, ROW_COUNT_FACTOR * request.rowCount());
      if (rows.isComplete()
          || rows.getRowCount() - rows.countRows(staleBuckets) >= request.rowCount()) {
        return new SegmentPage(rows, staleBuckets, segment.commitStartNanos());
      }
    }
    return null;
  }
}
