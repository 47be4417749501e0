package io.kiloshard.agent.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.FetchSizes;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.ReadPage;
import io.kiloshard.pgwire.value.PartitionHashes;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page from a global index. It replaces the entries of the shards that lag by queries of
 * those shards, and likewise all entries that lack columns. See journal/global-index.md. Confined
 * to the event loop.
 */
final class IndexRead {
  /** Writes on all shards wait for this agent, so a wider scatter is left to the proxy. */
  private static final int MAX_QUERIED_SHARD_COUNT = 32;

  /** Entries that ignore a condition help only if they are all of their partition. */
  private static final int CANDIDATE_LIMIT = 64;

  private static final long SLOW_ENTRY_QUERY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(PageService.READ_TIMEOUT_MILLIS * 3 / 4);

  private final PageCache cache;
  private final PageSource source;
  private final PagePlan plan;
  private final ReadPage request;
  private final PageQueries queries;
  private final PageCall.IndexLookup lookup;
  private final int tableSlot;
  private final PageQuery.Index index;
  private final List<Assignment> assignments;

  /** The assignments whose entries cannot be used. */
  private final BitSet staleIndexes = new BitSet();

  /** The buckets of the shards that are queried instead of their entries, and have not replied. */
  private BucketSet awaitedBuckets = BucketSet.EMPTY;

  /** When the query of the entries was sent. */
  private @Nullable Long entryQueryNanos;

  IndexRead(
      PageCache cache,
      PageSource source,
      PagePlan plan,
      ReadPage request,
      PageQueries queries,
      PageCall.IndexLookup lookup,
      int tableSlot) {
    this.tableSlot = tableSlot;
    this.cache = cache;
    this.source = source;
    this.plan = plan;
    this.request = request;
    this.queries = queries;
    this.lookup = lookup;
    index = Objects.requireNonNull(request.call().query().index());
    assignments = request.group().getAssignments();
  }

  CompletableFuture<RowBatch> readPage() {
    // A pending write ends as a lag.
    return checkAdmission()
        .thenCompose(_ -> source.watchIndex(tableSlot, lookup.partitionHash()))
        .thenCompose(
            isWatched ->
                isWatched
                    ? cache.pendingWrites.awaitWrites(tableSlot, lookup.partitionHash())
                    // The bucket makes the proxy ask again, instead of querying all shards.
                    : queries.refusePage(
                        new ShardReply.PageDeclined(BucketSet.of(getEntryBucket()))))
        .thenCompose(
            overdueBuckets -> {
              staleIndexes.or(
                  queries.findIndexes(overdueBuckets.union(queries.findBlockedBuckets())));
              return readEntries();
            });
  }

  /**
   * Returns the buckets for which the proxy should wait after a timeout. If the entries' query has
   * taken most of the time, none is returned, since a repetition may take as long.
   */
  BucketSet findAwaitedBuckets() {
    boolean isEntryQuerySlow =
        entryQueryNanos != null
            && cache.loop.ticker().nanoTime() - entryQueryNanos > SLOW_ENTRY_QUERY_NANOS;
    return awaitedBuckets.isEmpty() && !isEntryQuerySlow
        ? BucketSet.of(getEntryBucket())
        : awaitedBuckets;
  }

  List<Integer> listQueriedShardIds() {
    return IntStream.concat(
            staleIndexes.stream(), IntStream.of(request.group().findIndex(getEntryBucket())))
        .mapToObj(shardIndex -> assignments.get(shardIndex).shardId())
        .toList();
  }

  /**
   * After a shard's restart, only a query shows whether its disk has the commits that the proxy has
   * seen.
   */
  private CompletableFuture<Void> checkAdmission() {
    GroupMerge.ShardReader reader =
        queries.createReader(request.call().query().statement(), request.call().parameters());
    return CompletableFuture.allOf(
        queries.findIndexes(queries.findBlockedBuckets()).stream()
            .mapToObj(shardIndex -> reader.readRows(shardIndex, 0))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<RowBatch> readEntries() {
    IndexLags.Observation lags = cache.indexLags.startObservation(lookup.partitionHash());
    addLaggingShards(lags);
    if (staleIndexes.cardinality() == assignments.size() || !canQueryShards()) {
      lags.finish();
      return queries.refusePage(PageRead.DECLINED);
    }
    int limit =
        (int)
            FetchSizes.roundLimit(
                Math.max(
                    request.rowCount() + 2,
                    index.coverage() == PageQuery.Coverage.CANDIDATES ? CANDIDATE_LIMIT : 0));
    entryQueryNanos = cache.loop.ticker().nanoTime();
    int shardId = assignments.get(request.group().findIndex(getEntryBucket())).shardId();
    return queries
        .queryShard(
            new Assignment(shardId, BucketSet.of(getEntryBucket())),
            createEntryCall(limit),
            source::dispatchUnordered)
        .whenComplete(
            (_, failure) -> {
              lags.finish();
              // A condition can fail on an outdated entry. The query on the table decides.
              if (failure != null
                  && queries.refusal instanceof ShardReply.Failed(SqlException error)
                  && error.getSqlState().startsWith("22")) {
                queries.refusal = PageRead.DECLINED;
              }
            })
        .thenCompose(
            batch -> {
              addLaggingShards(lags);
              return completePage(
                  SortedRows.ofBatch(plan.getComparator(), batch, batch.rowCount() < limit));
            });
  }

  private ShardCall createEntryCall(int limit) {
    Parameters parameters = plan.addBucketFormat(request.call().parameters());
    return lookup.offset() == 0
        ? new ShardCall(plan.limitStatement(index.statement(), limit), parameters)
        : new ShardCall(
            plan.limitStatement(plan.addOffsetParameter(index.statement()), limit),
            parameters.appendValue(
                Parameters.TEXT_FORMAT, Long.toString(lookup.offset()).getBytes(UTF_8)));
  }

  private CompletableFuture<RowBatch> completePage(SortedRows entries) {
    if (index.coverage() != PageQuery.Coverage.ROWS) {
      staleIndexes.or(queries.findIndexes(entries.findBuckets()));
    }
    if (staleIndexes.isEmpty()) {
      return completedFuture(entries.copyRows(0, request.rowCount()));
    }
    if (!canQueryShards()
        || index.coverage() == PageQuery.Coverage.CANDIDATES && !entries.isComplete()) {
      return queries.refusePage(PageRead.DECLINED);
    }
    // The last entry bounds the rows of the other shards. It may be stale, so it must not be in the
    // page.
    int mergedCount = request.rowCount() + 1;
    return queries
        .createMerge(this::queryStaleShard, /* hasBucketColumn= */ false, mergedCount, mergedCount)
        .refreshShards(entries, staleIndexes, /* retainsLastRow= */ !entries.isComplete())
        .thenCompose(
            rows ->
                rows.coversRows(mergedCount)
                    ? completedFuture(rows.copyRows(0, request.rowCount()))
                    : queries.refusePage(PageRead.DECLINED));
  }

  private CompletableFuture<RowBatch> queryStaleShard(int shardIndex, int limit) {
    Assignment shard = assignments.get(shardIndex);
    awaitedBuckets = awaitedBuckets.union(shard.buckets());
    var call =
        new ShardCall(
            plan.limitStatement(request.call().query().statement(), limit),
            request.call().parameters());
    CompletableFuture<RowBatch> rows =
        source.runIndexQuery(
            shard.shardId(),
            tableSlot,
            () ->
                queries.isAnswered
                    ? queries.refusePage(PageRead.DECLINED)
                    : queries.queryShard(shard, call, source::dispatchUnordered));
    return rows.whenComplete((_, _) -> awaitedBuckets = awaitedBuckets.subtract(shard.buckets()));
  }

  /** The rows that an offset skips cannot be replaced. */
  private boolean canQueryShards() {
    return staleIndexes.cardinality() <= (lookup.offset() == 0 ? MAX_QUERIED_SHARD_COUNT : 0);
  }

  private void addLaggingShards(IndexLags.Observation lags) {
    for (int shardIndex = 0;
        !lags.shardIds.isEmpty() && shardIndex < assignments.size();
        shardIndex++) {
      if (lags.shardIds.get(assignments.get(shardIndex).shardId())) {
        staleIndexes.set(shardIndex);
      }
    }
  }

  private int getEntryBucket() {
    return PartitionHashes.getEntryBucket(lookup.partitionHash());
  }
}
