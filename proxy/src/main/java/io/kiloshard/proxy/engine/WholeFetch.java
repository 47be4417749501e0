package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.merge.Results;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The first fetch of a cursor that cannot lock only a part of its rows.
 *
 * @param portals have their snapshots and have not read a row
 * @param reader takes over {@code portals}, and returns the cursor's rows
 */
record WholeFetch(List<Result> portals, Supplier<CompletableFuture<Result>> reader, int maxBytes)
    implements Result.Continuation {
  /** Fails beyond {@code maxRowCount}. That aborts the transaction, which releases the locks. */
  static CompletableFuture<Result> collectRows(Result rows, long maxRowCount, int maxBytes) {
    return Results.collectRows(rows, maxBytes)
        .thenCompose(
            result ->
                result.rows().rowCount() <= maxRowCount
                    ? completedFuture(result)
                    : failedFuture(new PartialFetchException()));
  }

  @Override
  public CompletableFuture<Result> fetchNext() {
    return reader.get();
  }

  @Override
  public CompletableFuture<Result> fetchNext(long maxRowCount) {
    return maxRowCount == QueryContext.ALL_ROWS
        ? fetchNext()
        : fetchNext().thenCompose(rows -> collectRows(rows, maxRowCount, maxBytes));
  }

  @Override
  public CompletableFuture<Void> close() {
    return Results.closeAll(portals);
  }
}
