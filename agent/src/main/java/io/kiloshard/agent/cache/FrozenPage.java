package io.kiloshard.agent.cache;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.kiloshard.core.shard.WrittenRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of one page of a current listing, for a request that waits for pending writes. The listing
 * meanwhile gets commits that began after the request, and a page with one of those is rejected.
 * The copy gets only the writes of a shard on which an awaited write is still pending. See
 * journal/busy-listing-cuts.md. Confined to the event loop.
 */
final class FrozenPage implements Listing.WriteObserver {
  private final PageCache cache;
  private final Listing listing;
  private final PagePlan plan;
  private final ReadPage request;
  private final PageCall.Lookup lookup;
  private final List<PendingWrites.Entry> awaitedWrites;
  private final SortedRows rows;
  private final long creationTime;
  private long commitStartNanos;
  private boolean hasUnknownWrite;

  /** The snapshot of {@code listing} must be current, and cover the page at {@code startIndex}. */
  FrozenPage(
      PageCache cache,
      Listing listing,
      int startIndex,
      PagePlan plan,
      ReadPage request,
      List<PendingWrites.Entry> awaitedWrites) {
    this.cache = cache;
    this.listing = listing;
    this.plan = plan;
    this.request = request;
    this.awaitedWrites = awaitedWrites;
    lookup = requireNonNull(request.call().lookup());
    Listing.Snapshot snapshot = requireNonNull(listing.getSnapshot());
    rows = snapshot.rows().copyRange(startIndex, request.rowCount());
    commitStartNanos = snapshot.commitStartNanos();
    creationTime = cache.getClock();
    listing.writeObservers.add(this);
  }

  /** Returns the start of the newest commit that the rows may show. */
  long getCommitStartNanos() {
    return commitStartNanos;
  }

  @Override
  public void recordWrite(int bucket, @Nullable WrittenRow row, long startNanos) {
    if (!isAwaitingShard(bucket)) {
      return;
    }
    if (row == null || !listing.acceptsRow(row)) {
      hasUnknownWrite = true;
    } else if (rows.putRow(row.data(), bucket, plan.getComparator(), Integer.MAX_VALUE)
        >= plan.countRowsBeforePage(rows, lookup)) {
      commitStartNanos = CommitStarts.selectLater(commitStartNanos, startNanos);
    }
  }

  /** Stops the updates, and returns the page, or null if it may lack an awaited write. */
  @Nullable RowBatch finishPage() {
    listing.writeObservers.remove(this);
    boolean isComplete =
        !hasUnknownWrite
            && !listing.isEvicted
            && awaitedWrites.stream().noneMatch(PendingWrites.Entry::isPending)
            && !cache.isInvalidatedAfter(
                request.group().getBuckets(), listing.key.prefix().table(), creationTime);
    return isComplete
        ? rows.copyRows(plan.countRowsBeforePage(rows, lookup), request.rowCount())
        : null;
  }

  private boolean isAwaitingShard(int bucket) {
    var shardBuckets =
        request.group().getAssignments().get(request.group().findIndex(bucket)).buckets();
    for (PendingWrites.Entry entry : awaitedWrites) {
      if (!entry.hasResumedWaiters() && entry.write.buckets().intersects(shardBuckets)) {
        return true;
      }
    }
    return false;
  }
}
