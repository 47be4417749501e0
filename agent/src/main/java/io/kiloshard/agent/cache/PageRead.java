package io.kiloshard.agent.cache;

import static io.kiloshard.agent.cache.ListingDepth.MAX_REFRESHED_BYTES;
import static io.kiloshard.agent.cache.ListingPolicy.MAX_READ_ROW_COUNT;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One page request. It queries only the shards whose cached rows are not current. */
final class PageRead {
  /** The second refresh that a request waits for has started after its arrival, but it may fail. */
  private static final int MAX_REFRESH_WAIT_COUNT = 4;

  /** A partition that lags on so many shards is written often enough to pay for a listing. */
  private static final int MIN_CACHED_LAG_COUNT = 4;

  static final ShardReply DECLINED = new ShardReply.PageDeclined(BucketSet.EMPTY);

  /** The refusal of a request whose listing was replaced while it waited, as after a cutover. */
  static final ShardReply EVICTED = new ShardReply.NotExecuted(ShardReply.Reason.NOT_OWNER);

  private final PageCache cache;
  private final PageSource source;
  private final ListingPolicy policy;
  private final PagePlan plan;
  private final ReadPage request;
  private final List<Assignment> assignments;
  private final PageQueries queries;
  private final @Nullable PageStart pageStart;

  /** The listing's versions when the request arrived, if it has waited for another refresh. */
  private long @Nullable [] arrivalVersions;

  /** The listing whose refresh the request has started or has waited for. */
  private @Nullable Listing awaitedListing;

  private int refreshWaitCount;
  private boolean awaitsRefillPermit;
  private boolean hasRefillPermit;

  /** Whether a {@link DeepPage} has proved that, whichever commits its queries have reported. */
  private boolean hasOrderedCommits;

  private @Nullable IndexRead indexRead;
  private @Nullable DeepPage deepPage;

  PageRead(PageCache cache, PageSource source, PagePlan plan, ReadPage request) {
    this.cache = cache;
    this.source = source;
    policy = source.getListingPolicy();
    this.plan = plan;
    this.request = request;
    pageStart = PageStart.computeBounds(request, source, cache.loop.ticker());
    queries = new PageQueries(cache.loop.ticker(), source, plan, request);
    assignments = request.group().getAssignments();
  }

  int getQueryCount() {
    return queries.queryCount;
  }

  void markAnswered() {
    queries.isAnswered = true;
  }

  /** Names the slow shards, so that the proxy waits for those and queries no other. */
  ShardReply createTimeoutReply() {
    if (indexRead != null) {
      return new ShardReply.PageDeclined(indexRead.findAwaitedBuckets());
    }
    if (deepPage != null) {
      return new ShardReply.PageDeclined(deepPage.getStaleBuckets());
    }
    if (awaitsRefillPermit) {
      // The proxy's own queries would cost as much as the refill, and fill nothing.
      return new ShardReply.PageDeclined(
          assignments.get(Math.floorMod(request.queryId(), assignments.size())).buckets());
    }
    if (awaitedListing == null || !policy.isShared()) {
      return DECLINED;
    }
    return new ShardReply.PageDeclined(
        needsAllShards(awaitedListing)
            ? awaitedListing.findSlowBuckets()
            : findStaleBuckets(awaitedListing, cache.readVersions(awaitedListing)));
  }

  /** The future never fails. */
  CompletableFuture<ShardReply> readPage() {
    PageCall.Lookup lookup = request.call().lookup();
    PageCall.IndexLookup indexLookup = request.call().indexLookup();
    CompletableFuture<RowBatch> page =
        indexLookup != null
            ? readIndexedPartition(indexLookup, lookup)
            : lookup == null || !cache.isEnabled()
                ? readFromShards()
                : readAfterPendingWrites(lookup);
    queries.isFirstRound = false;
    return page.handle(
        (rows, failure) -> {
          if (failure == null) {
            return new ShardReply.Page(
                rows,
                queries.fetchedRowCount,
                getCrossShardAgeNanos(),
                indexRead == null ? List.of() : indexRead.listQueriedShardIds(),
                measureCommitAgeNanos(),
                /* relayCount= */ 0);
          }
          return queries.refusal != null
              ? queries.refusal
              : new ShardReply.Failed(SqlException.from(failure));
        });
  }

  private CompletableFuture<RowBatch> readIndexedPartition(
      PageCall.IndexLookup indexLookup, PageCall.@Nullable Lookup lookup) {
    if (lookup == null || !shouldUseCache(lookup)) {
      return readIndex(indexLookup);
    }
    return readAfterPendingWrites(lookup)
        .exceptionallyCompose(
            failure -> {
              if (!DECLINED.equals(queries.refusal)) {
                return CompletableFuture.failedFuture(failure);
              }
              queries.refusal = null;
              return readIndex(indexLookup);
            });
  }

  /** Only a listing with a projection survives writes without a query. */
  private boolean shouldUseCache(PageCall.Lookup lookup) {
    Listing.Key key = Listing.Key.of(request);
    return cache.isEnabled()
        && key.prefix().projection() != null
        && (cache.indexLags.countLags(lookup.partitionHash()) >= MIN_CACHED_LAG_COUNT
            || cache.findListing(lookup, key, plan.getComparator()) != null);
  }

  private CompletableFuture<RowBatch> readIndex(PageCall.IndexLookup lookup) {
    indexRead = new IndexRead(cache, source, plan, request, queries, lookup, getTableSlot());
    return indexRead.readPage();
  }

  /** The proxy's own comparison of an age has the round trip as its margin of error. */
  private long measureCommitAgeNanos() {
    if (hasOrderedCommits) {
      return ShardReply.NO_COMMIT;
    }
    long commitStartNanos = queries.getCommitStartNanos();
    if (pageStart == null) {
      return cache.loop.ticker().nanoTime() - commitStartNanos;
    }
    return commitStartNanos - pageStart.earliestNanos() > 0 ? 0 : ShardReply.NO_COMMIT;
  }

  private long getCrossShardAgeNanos() {
    Long partitionHash = request.call().findPartitionHash();
    if (partitionHash != null) {
      return cache.pendingWrites.getCrossShardAgeNanos(getTableSlot(), partitionHash);
    }
    List<TableName> tables = request.call().query().statement().effects().readTables();
    return (tables == null
            ? IntStream.of(Invalidations.ALL_TABLES)
            : tables.stream().mapToInt(Invalidations::getTableSlot))
        .mapToLong(slot -> cache.pendingWrites.getCrossShardAgeNanos(slot, null))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private int getTableSlot() {
    return Invalidations.getTableSlot(
        Objects.requireNonNull(request.call().query().prefix()).table());
  }

  /**
   * The buckets of an overdue write are queried, so that their shard decides whether it is visible.
   */
  private CompletableFuture<RowBatch> readAfterPendingWrites(PageCall.Lookup lookup) {
    // A subscriber can learn late of a write that has long been pending, as with a new lease.
    long latestNanos =
        pageStart == null || policy.isShared()
            ? cache.loop.ticker().nanoTime()
            : pageStart.latestNanos();
    List<PendingWrites.Entry> writes =
        cache.pendingWrites.listWrites(getTableSlot(), lookup.partitionHash(), latestNanos);
    FrozenPage frozen = writes.isEmpty() ? null : tryFreezePage(lookup, writes);
    return PendingWrites.awaitWrites(writes)
        .thenCompose(
            overdueBuckets -> {
              RowBatch rows = frozen == null ? null : frozen.finishPage();
              if (frozen != null && rows != null && queries.findBlockedBuckets().isEmpty()) {
                queries.recordCommitStart(frozen.getCommitStartNanos());
                return completedFuture(rows);
              }
              if (!overdueBuckets.isEmpty()) {
                cache.invalidatePartition(overdueBuckets, lookup.partitionHash());
              }
              arrivalVersions = null;
              return readThroughCache(lookup);
            });
  }

  /** Returns null unless a current listing has the page. */
  private @Nullable FrozenPage tryFreezePage(
      PageCall.Lookup lookup, List<PendingWrites.Entry> awaitedWrites) {
    arrivalVersions = null;
    Listing listing = cache.findListing(lookup, Listing.Key.of(request), plan.getComparator());
    Listing.Snapshot snapshot = listing == null ? null : listing.getSnapshot();
    if (listing == null
        || snapshot == null
        || !listing.key.group().equals(request.group())
        || !isCurrent(listing)) {
      return null;
    }
    int start = plan.countRowsBeforePage(snapshot.rows(), lookup);
    if (!snapshot.rows().coversRows(start + request.rowCount())) {
      return null;
    }
    recordRead(listing);
    return new FrozenPage(cache, listing, start, plan, request, awaitedWrites);
  }

  private CompletableFuture<RowBatch> readFromShards() {
    return (policy.isShared() ? readDeepPage() : queries.createPageMerge().readAllShards())
        .thenApply(rows -> rows.copyRows(0, request.rowCount()));
  }

  /** Leaves the page to a global index or the proxy unless a {@link DeepPage} can validate it. */
  private CompletableFuture<SortedRows> readDeepPage() {
    DeepPage page =
        request.call().indexLookup() != null
            ? null
            : DeepPage.tryObserve(cache, source, plan, request, queries);
    if (page == null) {
      return queries.refusePage(DECLINED);
    }
    deepPage = page;
    return page.readRows(queries)
        .thenCompose(
            rows ->
                page.validatePage(rows)
                    .thenApply(
                        isValid -> {
                          hasOrderedCommits = isValid;
                          return rows;
                        }))
        .whenComplete((_, _) -> page.stopObserving());
  }

  private CompletableFuture<RowBatch> readThroughCache(PageCall.Lookup lookup) {
    return readListing(
        lookup, cache.findListing(lookup, Listing.Key.of(request), plan.getComparator()));
  }

  private CompletableFuture<RowBatch> readListing(PageCall.Lookup lookup, @Nullable Listing found) {
    Listing.Snapshot snapshot = found == null ? null : found.getSnapshot();
    int start = snapshot == null ? 0 : plan.countRowsBeforePage(snapshot.rows(), lookup);
    int end = start + request.rowCount();
    boolean isCovered = snapshot != null && snapshot.rows().coversRows(end);
    if (found != null
        && snapshot != null
        && isCovered
        && isCurrent(found)
        && !maySplitWrite(found, lookup)) {
      recordRead(found);
      plan.recordLookup(/* hasListing= */ true);
      queries.recordCommitStart(snapshot.commitStartNanos());
      return slicePage(snapshot.rows(), start);
    }
    // A cursor beyond the known rows may be at any depth.
    boolean isDepthKnown =
        lookup.cursor().length == 0 || snapshot != null && snapshot.rows().coversRows(start + 1);
    boolean isRefreshIrrelevant =
        found != null
            && !isDepthKnown
            && found.isRefreshingSomeShards()
            && found.key.group().equals(request.group());
    if (found != null
        && found.refreshCount > 0
        && !isRefreshIrrelevant
        && (policy.isShared() || snapshot == null)) {
      awaitedListing = found;
      // The pending writes of a new listing arrive with its first rows.
      return refreshWaitCount++ < MAX_REFRESH_WAIT_COUNT
          ? awaitRefresh(found)
              .thenCompose(
                  _ -> snapshot == null ? readAfterPendingWrites(lookup) : readThroughCache(lookup))
          : policy.isShared() ? queries.refusePage(createTimeoutReply()) : readFromShards();
    }
    if (found != null && !found.key.group().equals(request.group())) {
      arrivalVersions = null;
      return readListing(lookup, cache.regroupListing(found, lookup, request.group()));
    }
    if (!isCovered && (!isDepthKnown || end > MAX_READ_ROW_COUNT)) {
      if (found != null) {
        // Inserts push a busy partition's cursors deeper, so the rows that they displace are kept.
        ListingDepth.increaseDepth(found, policy, cache.maxBytes);
        if (snapshot != null
            && !isRefreshIrrelevant
            && ListingDepth.computeDeepRowCount(found, policy, assignments.size())
                >= 2 * snapshot.rows().getRowCount()) {
          // Otherwise each such page queries all shards until inserts have refilled the listing.
          return readAllShards(found, MAX_READ_ROW_COUNT)
              .thenCompose(rows -> slicePage(rows, plan.countRowsBeforePage(rows, lookup)));
        }
      }
      return readFromShards();
    }
    if (!hasRefillPermit && (found == null || found.refreshCount == 0 && needsAllShards(found))) {
      awaitsRefillPermit = policy.isShared();
      // Another read may fill the listing meanwhile.
      return cache.refills.runRead(
          policy.maxRefillCount(),
          () -> {
            awaitsRefillPermit = false;
            hasRefillPermit = true;
            return queries.isAnswered
                ? queries.refusePage(DECLINED)
                : readAfterPendingWrites(lookup);
          });
    }
    Listing listing = found != null ? found : cache.createListing(lookup, Listing.Key.of(request));
    plan.recordLookup(found != null);
    awaitedListing = listing;
    BitSet staleIndexes =
        queries.findIndexes(findStaleBuckets(listing, cache.readVersions(listing)));
    SortedRows kept =
        snapshot != null && isCovered
            ? ListingDepth.selectRefreshedRows(snapshot.rows(), policy)
            : null;
    CompletableFuture<SortedRows> current =
        snapshot != null
                && kept != null
                && ListingDepth.isRefreshable(kept, assignments, staleIndexes)
            ? refreshShards(listing, snapshot, kept, staleIndexes, start)
            : readAllShards(listing, end);
    return current.thenCompose(rows -> slicePage(rows, plan.countRowsBeforePage(rows, lookup)));
  }

  private boolean needsAllShards(Listing listing) {
    return listing
        .findStaleBuckets(cache.readVersions(listing))
        .containsAll(request.group().getBuckets());
  }

  /** Queries the stale shards of a listing for a page at {@code start}. */
  private CompletableFuture<SortedRows> refreshShards(
      Listing listing, Listing.Snapshot snapshot, SortedRows rows, BitSet staleIndexes, int start) {
    listing.isLastRefreshPartial = true;
    // Each refresh costs in proportion to the depth, which therefore decays after a deep read.
    int neededCount =
        Math.min(start + request.rowCount() * PagePlan.READ_AHEAD_FACTOR, policy.maxRowCount());
    listing.maxRowCount =
        Math.max(Math.max(neededCount, listing.maxRowCount - 1), policy.minRowCount());
    int keptCount =
        Math.min(listing.maxRowCount, Math.max(rows.getRowCount() * 9 / 8, MAX_READ_ROW_COUNT));
    queries.maxFetchedBytes += keptCount > MAX_READ_ROW_COUNT ? 2 * MAX_REFRESHED_BYTES : 0;
    return storeRows(
        listing,
        reader -> {
          // While the refresh has waited for its permit, changes may have been applied to these
          // rows.
          queries.recordCommitStart(snapshot.commitStartNanos());
          queries.recordCommitStart(
              Objects.requireNonNull(listing.getSnapshot()).commitStartNanos());
          return queries
              .createMerge(reader, /* hasBucketColumn= */ true, keptCount, keptCount)
              .refreshShards(rows, staleIndexes, /* retainsLastRow= */ false);
        });
  }

  /** Replaces all rows of a listing, for a page that ends at {@code end}. */
  private CompletableFuture<SortedRows> readAllShards(Listing listing, int end) {
    listing.isLastRefreshPartial = false;
    int neededCount =
        plan.computeRowCount(end, listing.getSnapshot() == null, policy, source.isDiskBound());
    listing.maxRowCount = Math.max(listing.maxRowCount, neededCount);
    int readCount =
        Math.max(
            Math.min(listing.maxRowCount, MAX_READ_ROW_COUNT),
            ListingDepth.computeDeepRowCount(listing, policy, assignments.size()));
    // Wide rows need this too: a listing that is refused costs each later page the same queries.
    queries.maxFetchedBytes += (readCount > MAX_READ_ROW_COUNT ? 2L : 1L) * MAX_REFRESHED_BYTES;
    return storeRows(
        listing,
        reader ->
            queries
                .createMerge(
                    reader,
                    /* hasBucketColumn= */ true,
                    readCount > MAX_READ_ROW_COUNT ? readCount * 3 / 4 : Math.min(end, readCount),
                    readCount)
                .readAllShards()
                .thenApply(SortedRows::packRows));
  }

  private CompletableFuture<SortedRows> storeRows(
      Listing listing, Function<GroupMerge.ShardReader, CompletableFuture<SortedRows>> merge) {
    long[] versions = cache.readVersions(listing);
    Listing.Key key = listing.key;
    Supplier<CompletableFuture<SortedRows>> read =
        () ->
            merge.apply(
                queries.shareQueries(
                    queries.createReader(
                        key.prefix().statement(), plan.addBucketFormat(key.parameters())),
                    listing,
                    versions));
    CompletableFuture<SortedRows> current = source.runRefresh(read);
    listing.refreshCount++;
    listing.hasSharedRefreshes = policy.isShared();
    CompletableFuture<SortedRows> stored =
        current
            .whenComplete((_, _) -> listing.refreshCount--)
            .thenApply(
                rows -> {
                  recordRead(listing);
                  listing.setSnapshot(
                      new Listing.Snapshot(rows, versions, queries.getCommitStartNanos()));
                  cache.updateSize(listing);
                  return rows;
                });
    listing.lastRefresh = stored.handle((_, _) -> true);
    return stored;
  }

  private CompletableFuture<Void> awaitRefresh(Listing listing) {
    // An outdated group can split one shard's transaction over two assignments.
    if (arrivalVersions == null
        && listing.key.group().equals(request.group())
        && queries.findBlockedBuckets().isEmpty()) {
      arrivalVersions = cache.readVersions(listing);
    }
    return listing.lastRefresh.thenRun(
        () -> {
          // A local read has waited only for the first rows, and then looks the listing up again.
          if (listing.isEvicted && policy.isShared()) {
            queries.refusal = EVICTED;
            throw new CancellationException();
          }
        });
  }

  /** Tests whether {@code listing} has every write from before the request's arrival. */
  private boolean isCurrent(Listing listing) {
    long[] versions = arrivalVersions != null ? arrivalVersions : cache.readVersions(listing);
    return listing.key.group().getBuckets().equals(request.group().getBuckets())
        && findStaleBuckets(listing, versions).isEmpty();
  }

  /** An outdated group's refresh can have read only some buckets of one shard's pending write. */
  private boolean maySplitWrite(Listing listing, PageCall.Lookup lookup) {
    return !listing.key.group().equals(request.group())
        && !cache.pendingWrites.findBuckets(listing.tableSlot, lookup.partitionHash()).isEmpty();
  }

  /** Must follow a successful query, which proves that writes may return the same columns. */
  private void recordRead(Listing listing) {
    RowFormat format = listing.getFormat(request.catalogVersion());
    if (format != null) {
      cache.captures.recordRead(format, assignments.size());
    }
  }

  private BucketSet findStaleBuckets(Listing listing, long[] versions) {
    return listing.findStaleBuckets(versions).union(queries.findBlockedBuckets());
  }

  /** Writes may have moved the page beyond the known rows. */
  private CompletableFuture<RowBatch> slicePage(SortedRows known, int start) {
    int end = start + request.rowCount();
    return known.coversRows(end)
        ? completedFuture(known.copyRows(start, request.rowCount()))
        : readFromShards();
  }
}
