package io.kiloshard.proxy.engine.paging;

import io.kiloshard.sql.plan.MergeSortNode;
import static java.util.Objects.requireNonNull;
import io.kiloshard.sql.plan.ScatterNode;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.routing.ScatterGateway;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads an unsorted query that usually has few rows as a page, which costs one request for each
 * agent instead of one for each shard. The page cache or a global index answers it if it selects one partition. Thread-safe.
 */
public final class LookupSearch {
  /** The longest page. A result that fills it may have more rows. */
  private static final int MAX_ROW_COUNT = 96;

  private final PageStatements statements;
  private final int columnCount;
private final int sortKeyCount;

  /**
   * Whether the statement's last result would have fitted. A lost update only wastes one search.
   */
  private volatile boolean expectsFewRows;

  public LookupSearch(ScatterNode node) {
 MergeSortNode page = node.partitionPage();
 statements = page == null ? new PageStatements(node.query().statement(), List.of(), false, "", null)
   : new PageStatements(page.input().query().statement(), page.sortKeys(), false, "", page.cacheable());
 columnCount = node.visibleColumnCount();
 sortKeyCount = page == null ? 0 : page.sortKeys().size();
 expectsFewRows = page != null && requireNonNull(page.cacheable()).indexQuery() != null;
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
        expectsFewRows ? new PageSearch( gateway, statements, parameters.withBinaryColumns(columnCount, columnCount + sortKeyCount), new RowRange(0, Math.min(limit, MAX_ROW_COUNT), false), columnCount).mergeAgentPages(buckets)
            : completedFuture(Optional.empty());
    return page.thenCompose(
        rows ->
            rows.isPresent() && rows.get().rowCount() < MAX_ROW_COUNT
                ? completedFuture(Result.ofRows(rows.get()))
                : streamer.apply(gateway).thenApply(this::recordResult));
  }

  private Result recordResult(Result result) {
    expectsFewRows = result.continuation() == null && result.rows().rowCount() < MAX_ROW_COUNT;
    return result;
  }
}
