package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.sql.plan.DistributedPlan;
import io.kiloshard.sql.plan.Merge;
import io.kiloshard.sql.plan.Step;
import java.util.concurrent.CompletableFuture;

/** Runs a locking query across shards for a client that may not read all of its rows. */
final class LockingCursor {
  private LockingCursor() {}

  /**
   * Returns a result that leaves no row locked before the client has fetched it, or fails with
   * 0A000.
   */
  static CompletableFuture<Result> openCursor(
      DistributedQuery query, QueryContext context, Parameters parameters) {
    DistributedPlan plan = query.getFirstPlan();
    Step step = plan.lastStep();
    Merge merge = step.merge();
    var resolver = new BucketResolver(plan.parameterTypes(), parameters);
    // A sorted merge needs the next row of every shard, which locks those rows.
    if (merge == null
        || !plan.intermediates().isEmpty()
        || !merge.sortColumns().isEmpty()
        || merge.lockCandidates() != null
        || resolver.resolveOffset(merge.range()) > 0) {
      return readInOneFetch(query, context, parameters);
    }
    ShardCall call =
        new ShardCall(
                step.statement().appendSql(" " + merge.locking()), step.selectArguments(parameters))
            .withFetchSize(0);
    return context
        .getGateway()
        .runAtomically(
            gateway ->
                gateway
                    .scatterCall(resolver.resolveNonEmpty(step.buckets()), _ -> call)
                    .thenApply(
                        replies ->
                            Results.concatenate(
                                replies.stream().map(ShardResult::result).toList())));
  }

  /** The error aborts the transaction, which releases the surplus locks. */
  private static CompletableFuture<Result> readInOneFetch(
      DistributedQuery query, QueryContext context, Parameters parameters) {
    long fetchSize = context.getFetchSize();
    if (fetchSize == 0) {
      return failedFuture(createError());
    }
    return query
        .execute(context, parameters)
        .thenCompose(
            result -> Results.collectRows(result, query.getMemory().getMaxStatementBytes()))
        .thenCompose(
            result ->
                result.rows().rowCount() <= fetchSize
                    ? completedFuture(result)
                    : failedFuture(createError()));
  }

  private static SqlException createError() {
    return SqlException.unsupported(
        "fetching part of a FOR UPDATE or FOR SHARE query with ORDER BY, LIMIT, OFFSET or a subquery is not supported across shards",
        "Read the whole result without a cursor or fetch size, and bound it with LIMIT.");
  }
}
