package io.kiloshard.proxy.engine.paging;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.routing.ScatterGateway;
import io.kiloshard.sql.plan.MergeSortNode;
import io.kiloshard.sql.plan.ScatterNode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads an unsorted query that usually has few rows as a page, which costs one request for each
 * agent instead of one for each shard. The page cache or a global index answers it if it selects
 * one partition. Thread-safe.
 */
public final class LookupSearch {
  /** The longest page. A result that fills it may have more rows. */
  private static final int MAX_ROW_COUNT = 96;

  /** A partition's page may be longer, because it is not read from every shard. */
  private static final int MAX_PARTITION_ROW_COUNT = 384;

  private static final int MAX_CREDIT = 8;

  private final PageStatements statements;
  private final int maxRowCount;
  private final int columnCount;
  private final int sortKeyCount;

  /**
   * Rises with each result that fits in a page, and falls with each other. A lost update only
   * wastes one search.
   */
  private volatile int credit;

  public LookupSearch(ScatterNode node) {
    MergeSortNode page = node.partitionPage();
    statements =
        page == null
            ? new PageStatements(node.query().statement(), List.of(), false, "", null)
            : new PageStatements(
                page.input().query().statement(), page.sortKeys(), false, "", page.cacheable());
    columnCount = node.visibleColumnCount();
    sortKeyCount = page == null ? 0 : page.sortKeys().size();
    maxRowCount = page == null ? MAX_ROW_COUNT : MAX_PARTITION_ROW_COUNT;
    credit = page != null && requireNonNull(page.cacheable()).indexQuery() != null ? 1 : 0;
  }

  /**
   * Returns any {@code limit} rows, or all if there are fewer.
   *
   * @param streamer reads them from each shard, through the gateway that it is given
   */
  public CompletableFuture<Result> readRows(
      ScatterGateway session,
      BucketSet buckets,
      Parameters parameters,
      long limit,
      Function<ScatterGateway, CompletableFuture<Result>> streamer) {
    ScatterGateway gateway = session.asOneRead();
    CompletableFuture<Optional<RowBatch>> page =
        credit > 0
            ? new PageSearch(
                    gateway,
                    statements,
                    parameters.withBinaryColumns(columnCount, columnCount + sortKeyCount),
                    new RowRange(0, Math.min(limit, maxRowCount), false),
                    columnCount)
                .mergeAgentPages(buckets)
            : completedFuture(Optional.empty());
    return page.thenCompose(
        rows ->
            rows.isPresent() && rows.get().rowCount() < maxRowCount
                ? completedFuture(recordResult(Result.ofRows(rows.get())))
                : streamer.apply(gateway).thenApply(this::recordResult));
  }

  private Result recordResult(Result result) {
    boolean fitsInPage = result.continuation() == null && result.rows().rowCount() < maxRowCount;
    int oldCredit = credit;
    credit = Math.clamp(oldCredit + (fitsInPage ? 1L : -2L), 0, MAX_CREDIT);
    return result;
  }
}
