package io.kiloshard.proxy.engine.paging;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.FetchSizes;
import io.kiloshard.core.shard.PageCall;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.SortKey;
import io.kiloshard.proxy.engine.bucket.KeyPruner;
import io.kiloshard.proxy.engine.merge.MergeStream;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.routing.ScatterGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.sql.plan.CacheablePage;
import io.kiloshard.sql.plan.ShortKeyList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies ORDER BY, OFFSET and LIMIT to the union of a query's results on several shards.
 * Thread-safe.
 */
public final class ScatterPlan {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** A longer page is streamed, since a page search holds all its rows in memory. */
  private static final int MAX_PAGE_ROWS = 10_000;

  /** Keeps the rank arithmetic from overflowing. */
  private static final long MAX_SEARCH_OFFSET = Long.MAX_VALUE >> 16;

  private final PageStatements statements;
  private final @Nullable ShortKeyList shortList;
  private final PageStatements unfilteredStatements;
  private final PageStatements shortListStatements;
  private final int visibleColumnCount;
  private final int columnCount;
  private final boolean isSorted;
  private final boolean withTies;
  private final boolean isRepeatable;
  private final boolean locksInOrder;

  /**
   * Creates a plan.
   *
   * @param query without ORDER BY, OFFSET, LIMIT and locking clauses. Its visible columns are
   *     followed by the hidden columns that {@code sortKeys} refer to
   * @param sortKeys empty to concatenate the results
   */
  public ScatterPlan(
      ShardStatement query,
      int visibleColumnCount,
      List<SortKey> sortKeys,
      boolean withTies,
      String lockingClause,
      @Nullable CacheablePage cacheable,
      @Nullable ShortKeyList shortList) {
    String locking = lockingClause.strip();
    this.statements = new PageStatements(query, sortKeys, withTies, locking, cacheable);
    this.shortList = shortList;
    unfilteredStatements =
        new PageStatements(query.withoutBucketFilter(), sortKeys, withTies, locking, null);
    shortListStatements =
        shortList == null
            ? statements
            : new PageStatements(
                shortList.statement().withoutBucketFilter(), sortKeys, withTies, locking, null);
    this.visibleColumnCount = visibleColumnCount;
    this.withTies = withTies;
    columnCount =
        sortKeys.stream()
            .mapToInt(key -> key.columnIndex() + 1)
            .reduce(visibleColumnCount, Math::max);
    isSorted = !sortKeys.isEmpty();
    isRepeatable = locking.isEmpty() && query.access() == ShardStatement.Access.READ;
    locksInOrder = isSorted && !locking.isEmpty();
  }

  /** Returns the selected rows without the hidden columns. Neither count may be negative. */
  public CompletableFuture<Result> execute(
      ScatterGateway gateway, BucketSet buckets, Parameters parameters, long offset, long limit) {
    return execute(gateway, buckets, parameters, () -> KeyPruner.NONE, offset, limit);
  }

  /** The same, with a pruner for the case that each shard gets a request of its own. */
  public CompletableFuture<Result> execute(
      ScatterGateway gateway,
      BucketSet buckets,
      Parameters parameters,
      Supplier<KeyPruner> pruner,
      long offset,
      long limit) {
    var range = new RowRange(limit == 0 ? 0 : offset, limit, withTies);
    Parameters arguments = parameters.withBinaryColumns(visibleColumnCount, columnCount);
    if (!canSearchPage(range)) {
      return streamRows(gateway, buckets, arguments, pruner.get(), range);
    }
    return new PageSearch(gateway.asOneRead(), statements, arguments, range, visibleColumnCount)
        .findPage(buckets)
        .thenCompose(
            page ->
                page.isPresent()
                    ? CompletableFuture.completedFuture(Result.ofRows(page.get()))
                    : streamRows(gateway, buckets, arguments, pruner.get(), range));
  }

  /**
   * Returns all rows of each shard, sorted and with their hidden columns.
   *
   * @param trailingFormats the result formats of the columns after the sort columns
   */
  public CompletableFuture<List<Result>> readShards(
      ScatterGateway gateway, BucketSet buckets, Parameters parameters, short[] trailingFormats) {
    short[] formats =
        parameters
            .withBinaryColumns(visibleColumnCount, columnCount + trailingFormats.length)
            .resultFormats();
    System.arraycopy(trailingFormats, 0, formats, columnCount, trailingFormats.length);
    return scatterQuery(
        gateway, buckets, parameters.withResultFormats(formats), KeyPruner.NONE, NO_LIMIT);
  }

  /** Returns {@code range} of the results of {@link #readShards}. */
  public CompletableFuture<Result> mergeResults(List<Result> results, RowRange range) {
    return MergeStream.mergeResults(
        results, statements.getRowComparator(), visibleColumnCount, range);
  }

  /** Starts a locking query on each shard, which takes its snapshot and locks no row yet. */
  public CompletableFuture<List<ShardResult>> openPortals(
      ScatterGateway gateway, BucketSet buckets, Parameters parameters) {
    ShardCall call =
        createCall(parameters.withBinaryColumns(visibleColumnCount, columnCount), false, NO_LIMIT);
    return gateway.scatterCall(buckets, _ -> call.withFetchSize(0));
  }

  /** Locks the rows of {@link #openPortals}, and returns {@code range} of them. */
  public CompletableFuture<Result> mergePortals(List<ShardResult> portals, RowRange range) {
    return OrderedLocks.lockRows(portals).thenCompose(results -> mergeResults(results, range));
  }

  /** How an execution finds its rows, and the SQL that it sends, as EXPLAIN prints them. */
  public record Method(String name, List<String> queries) {
    Method(String name, String... queries) {
      this(name, List.of(queries));
    }
  }

  public Method describeMethod(int shardCount, Parameters parameters, long offset, long limit) {
    var range = new RowRange(offset, limit, withTies);
    if (!canSearchPage(range)) {
      return new Method(
          "stream", "Shard Query: " + statements.getLimitedStatement(range.getEnd()).sql());
    }
    PageCalls calls = statements.getPageCalls();
    PageCall call =
        PageSearch.isShallow(range)
            ? calls.createCall(parameters, BucketSet.ALL)
            : calls.createOffsetCall(parameters, BucketSet.ALL, offset);
    if (call != null) {
      return call.indexLookup() != null
          ? calls.describeIndexMethod()
          : new Method(
              call.lookup() == null ? "page, merged in agents" : "page, cached in agents",
              "Shard Query: " + call.query().statement().sql());
    }
    if (offset > PageSearch.getSampleBudget(shardCount)) {
      return new Method(
          "rank search",
          "Sample Query: " + statements.getSampleStatement().sql(),
          "Shard Query: "
              + statements.createRowCall(Parameters.EMPTY, offset, 0).statement().sql());
    }
    int fetchCount =
        FetchSizes.estimateFetchCount((int) range.getEnd(), 1.0 / Math.max(shardCount, 1), 1);
    return new Method(
        "page with refill", "Shard Query: " + statements.getLimitedStatement(fetchCount).sql());
  }

  private boolean canSearchPage(RowRange range) {
    return isSorted
        && isRepeatable
        && !withTies
        && range.limit() > 0
        && range.limit() <= MAX_PAGE_ROWS
        && range.offset() <= MAX_SEARCH_OFFSET;
  }

  private CompletableFuture<Result> streamRows(
      ScatterGateway gateway,
      BucketSet buckets,
      Parameters parameters,
      KeyPruner pruner,
      RowRange range) {
    return scatterQuery(gateway, buckets, parameters, pruner, range.getEnd())
        .thenCompose(results -> mergeResults(results, range));
  }

  private CompletableFuture<List<Result>> scatterQuery(
      ScatterGateway gateway,
      BucketSet buckets,
      Parameters parameters,
      KeyPruner pruner,
      long rowCount) {
    Function<BucketSet, ShardCall> callFactory =
        share -> createCall(pruner.pruneKeys(parameters, share), pruner.isExact(), rowCount);
    if (locksInOrder && gateway.countShards(buckets) > 1) {
      return gateway
          .scatterCall(buckets, callFactory.andThen(call -> call.withFetchSize(0)))
          .thenCompose(OrderedLocks::lockRows);
    }
    return gateway
        .scatterCall(buckets, callFactory)
        .thenApply(replies -> replies.stream().map(ShardResult::result).toList());
  }

  private ShardCall createCall(Parameters arguments, boolean hasOnlyOwnKeys, long rowCount) {
    if (!hasOnlyOwnKeys) {
      return new ShardCall(statements.getLimitedStatement(rowCount), arguments);
    }
    Parameters shortened = shortList == null ? null : shortList.shortenArguments(arguments);
    return shortened == null
        ? new ShardCall(unfilteredStatements.getLimitedStatement(rowCount), arguments)
        : new ShardCall(shortListStatements.getLimitedStatement(rowCount), shortened);
  }
}
