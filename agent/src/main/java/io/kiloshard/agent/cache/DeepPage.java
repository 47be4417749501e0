package io.kiloshard.agent.cache;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Observes a shared listing's writes while the shards are queried for a page beyond its rows. A
 * busy listing always has a commit during those queries, so a proxy's own would end in a cut. If no
 * such commit falls within the page, it is exact as of the queries' start. See
 * journal/slow-caching-agent.md. Confined to the event loop.
 */
final class DeepPage implements Listing.WriteObserver {
  private static final int MAX_WRITTEN_ROW_COUNT = 1024;

  /**
   * Keeps these queries to about a quarter of what an event loop can send. Proxies run the rest.
   */
  static final class QueryBudget {
    static final int QUERIES_PER_SECOND = 2_500;
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Ticker ticker;

    /** The time at which the queries so far would end at the permitted rate. */
    private long paidNanos;

    QueryBudget(Ticker ticker) {
      this.ticker = ticker;
      paidNanos = ticker.nanoTime();
    }

    boolean tryAcquire(int queryCount) {
      long nowNanos = ticker.nanoTime();
      if (paidNanos - nowNanos > SECOND_NANOS / 2) {
        return false;
      }
      paidNanos =
          CommitStarts.selectLater(paidNanos, nowNanos)
              + queryCount * SECOND_NANOS / QUERIES_PER_SECOND;
      return true;
    }
  }

  private final PageCache cache;
  private final Listing listing;
  private final PagePlan plan;
  private final ReadPage request;
  private final PageCall.Lookup lookup;
  private final long creationTime;

  /** The written rows that follow the cursor. */
  private final List<byte[]> writtenRows = new ArrayList<>();

  private boolean hasUnknownWrite;

  /** {@code listing} must be current, which proves that all its shards publish its writes. */
  DeepPage(PageCache cache, Listing listing, PagePlan plan, ReadPage request) {
    this.cache = cache;
    this.listing = listing;
    this.plan = plan;
    this.request = request;
    lookup = requireNonNull(request.call().lookup());
    creationTime = cache.getClock();
    listing.writeObservers.add(this);
  }

  @Override
  public void recordWrite(int bucket, byte @Nullable [] row, long startNanos) {
    if (row == null || writtenRows.size() == MAX_WRITTEN_ROW_COUNT) {
      hasUnknownWrite = true;
    } else if (plan.countRowsBeforePage(
            new SortedRows(new byte[][] {row}, new short[1], 1, true), lookup)
        == 0) {
      writtenRows.add(row);
    }
  }

  /**
   * Completes with whether no commit since the creation can have changed {@code page}. A query's
   * reply follows the changes that it reveals, unless they are pending.
   */
  CompletableFuture<Boolean> validatePage(SortedRows page) {
    return cache
        .pendingWrites
        .awaitWrites(listing.tableSlot, lookup.partitionHash())
        .thenApply(
            overdueBuckets ->
                overdueBuckets.isEmpty()
                    && !hasUnknownWrite
                    && !listing.isEvicted
                    && !cache.isInvalidatedAfter(
                        request.group().getBuckets(), listing.key.prefix().table(), creationTime)
                    && writtenRows.stream().noneMatch(row -> isWithinPage(row, page)));
  }

  void stopObserving() {
    listing.writeObservers.remove(this);
  }

  private boolean isWithinPage(byte[] row, SortedRows page) {
    var cursor = plan.getComparator().createCursor(new RowBatch(row, 0, row.length, 1));
    return page.coversRows(page.findRowIndex(0, cursor, false) + 1);
  }
}
