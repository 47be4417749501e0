package io.kiloshard.proxy.engine.paging;

import io.kiloshard.core.shard.Result;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Locks the rows of a sorted query on one shard after another, so that queries with the same ORDER
 * BY cannot deadlock.
 */
final class OrderedLocks {
  /** A shard's further rows are locked as the merge reads them. */
  private static final int MAX_SHARD_BYTES = 256 * 1024;

  private OrderedLocks() {}

  /** Takes over {@code portals}, which have their snapshots and have not read a row. */
  static CompletableFuture<List<Result>> lockRows(List<ShardResult> portals) {
    var results = new ArrayList<Result>();
    portals.stream()
        .sorted(Comparator.comparingInt(ShardResult::shardId))
        .forEach(portal -> results.add(portal.result()));
    CompletableFuture<Void> locked =
        Futures.runSequentially(
            IntStream.range(0, results.size()).boxed().toList(),
            index ->
                fetchRows(results.get(index), new RowBatchBuilder())
                    .thenAccept(rows -> results.set(index, rows)));
    return Results.cleanUpOnFailure(locked, () -> Results.closeAll(results))
        .thenApply(_ -> results);
  }

  private static CompletableFuture<Result> fetchRows(Result batch, RowBatchBuilder rows) {
    rows.appendBatch(batch.rows());
    Result.Continuation continuation = batch.continuation();
    return continuation == null || rows.getLength() >= MAX_SHARD_BYTES
        ? CompletableFuture.completedFuture(
            new Result(rows.build(), batch.commandTag(), continuation))
        : continuation.fetchNext().thenCompose(next -> fetchRows(next, rows));
  }
}
