package io.kiloshard.agent.cache;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.kiloshard.core.shard.WrittenRow;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.pgwire.value.RowCursor;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Observes a partition's writes, through any shared listing of it, while the shards are queried for
 * a page beyond the cached rows. A busy listing always has a commit during those queries, so a
 * proxy's own would end in a cut. If no such commit falls within the page, it is exact as of the
 * queries' start. See journal/slow-caching-agent.md. Confined to the event loop.
 */
final class DeepPage implements Listing.WriteObserver {
  private static final int MAX_WRITTEN_ROW_COUNT = 8192;

  /** A page with this few queries needs no budget, so pages of all shards cannot starve it. */
  private static final int MAX_UNBUDGETED_QUERY_COUNT = 4;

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
  private final PageQuery.Projection projection;
  private final long creationTime;

  /** As of {@link #creationTime}. Null if all shards must be queried. */
  private final @Nullable SegmentPage cachedPage;

  private final List<WrittenRow> writtenRows = new ArrayList<>();

  private boolean hasUnknownWrite;

  private DeepPage(
      PageCache cache,
      Listing listing,
      PagePlan plan,
      ReadPage request,
      PageQuery.Projection projection,
      @Nullable SegmentPage cachedPage) {
    this.cachedPage = cachedPage;
    this.projection = projection;
    this.cache = cache;
    this.listing = listing;
    this.plan = plan;
    this.request = request;
    lookup = requireNonNull(request.call().lookup());
    creationTime = cache.getClock();
    listing.writeObservers.add(this);
  }

  /** Returns null if the request's writes cannot be observed, or the budget is exhausted. */
  static @Nullable DeepPage tryObserve(
      PageCache cache, PageSource source, PagePlan plan, ReadPage request, PageQueries queries) {
    PageCall.Lookup lookup = request.call().lookup();
    PageQuery.Prefix prefix = request.call().query().prefix();
    if (lookup == null || prefix == null || prefix.projection() == null) {
      return null;
    }
    SegmentPage cachedPage = SegmentPage.find(cache, plan, request, queries);
    int queryCount =
        cachedPage == null
            ? request.group().getAssignments().size()
            : queries.findIndexes(cachedPage.staleBuckets()).cardinality();
    Listing listing =
        cache.findAnyListing(lookup.partitionHash(), prefix.table(), request.group().getBuckets());
    return listing != null
            && source.hasConfirmedWatch(lookup.partitionHash())
            && (cachedPage != null && queryCount <= MAX_UNBUDGETED_QUERY_COUNT
                || cache.deepPageBudget.tryAcquire(queryCount))
        ? new DeepPage(cache, listing, plan, request, prefix.projection(), cachedPage)
        : null;
  }

  /** Returns the buckets that the page queries, or none if it queries all shards. */
  BucketSet getStaleBuckets() {
    return cachedPage == null ? BucketSet.EMPTY : cachedPage.staleBuckets();
  }

  CompletableFuture<SortedRows> readRows(PageQueries queries) {
    if (cachedPage == null) {
      return queries.createPageMerge().readAllShards();
    }
    queries.recordCommitStart(cachedPage.commitStartNanos());
    return queries
        .createPageMerge()
        .refreshShards(
            cachedPage.rows(),
            queries.findIndexes(cachedPage.staleBuckets()),
            /* retainsLastRow= */ false);
  }

  @Override
  public void recordWrite(int bucket, @Nullable WrittenRow row, long startNanos) {
    if (row == null
        || !row.format().table().equals(listing.key.prefix().table())
        || !row.format().projection().sortColumns().equals(projection.sortColumns())
        || writtenRows.size() == MAX_WRITTEN_ROW_COUNT) {
      hasUnknownWrite = true;
    } else {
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

  /** The row can have another select list and other formats. Its sort keys are last and binary. */
  private boolean isWithinPage(WrittenRow row, SortedRows page) {
    byte[][] values = new byte[projection.columns().size()][];
    int writtenCount = DataRows.getColumnCount(row.data(), 0);
    for (int distance = 1; distance <= projection.sortColumns().size(); distance++) {
      values[values.length - distance] = DataRows.copyValue(row.data(), 0, writtenCount - distance);
    }
    RowBatch keys = RowBatch.encodeRows(List.<byte[][]>of(values));
    RowCursor cursor = plan.getComparator().createCursor(keys);
    var single = new SortedRows(new byte[][] {cursor.copyRow()}, new short[1], 1, true);
    return plan.countRowsBeforePage(single, lookup) == 0
        && page.coversRows(page.findRowIndex(0, cursor, false) + 1);
  }
}
