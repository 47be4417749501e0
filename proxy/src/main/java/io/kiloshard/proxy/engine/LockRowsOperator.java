package io.kiloshard.proxy.engine;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.MergeSortNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link LockRowsNode}. */
record LockRowsOperator(
    CompiledBinding candidates,
    ScatterOperator candidateRows,
    ScatterOperator locker,
    LimitClause range,
    boolean skipsLockedRows,
    boolean hasImmutableKeys,
    IntermediateMemory memory)
    implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    RowRange requested = locker.resolveRange(range, parameters);
    // As in PostgreSQL, the rows that OFFSET skips are locked too.
    var rows =
        new RowRange(requested.limit() == 0 ? 0 : requested.offset(), requested.limit(), false);
    return IntermediateResults.runWithResults(
        context,
        parameters,
        memory,
        results ->
            new LimitedLock(
                    rows.getEnd(),
                    skipsLockedRows,
                    hasImmutableKeys,
                    candidates.node().input() instanceof MergeSortNode,
                    count -> readCandidates(results, results.getContext(), count),
                    count ->
                        readCandidates(
                            results,
                            SubstatementContext.createContext(
                                context, results.getContext().getGateway().withoutValidation()),
                            count),
                    batch -> lockCandidates(results, batch))
                .lockRows()
                .thenCompose(locked -> locker.mergeResults(locked, rows)));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    RowRange rows = locker.resolveRange(range, parameters);
    return Explanation.ofParent(
        "Lock Rows (" + ScatterOperator.formatRange(rows) + ")",
        candidates.explainWithInput(
            candidateRows.explainRange(context, parameters, 0, rows.getEnd())),
        locker.explain(context, candidates.bindUnknownRows(parameters)));
  }

  private CompletableFuture<RowBatch> readCandidates(
      IntermediateResults results, QueryContext context, long rowCount) {
    return candidateRows
        .readRange(
            context,
            results.getParameters().withResultFormats(candidates.getResultFormats()),
            0,
            rowCount)
        .thenCompose(results::holdRows)
        .thenApply(Result::rows);
  }

  private CompletableFuture<List<Result>> lockCandidates(
      IntermediateResults results, RowBatch rows) {
    var arrays = new ColumnArrays(candidates.node().columns());
    arrays.appendRows(rows);

    return locker
        .readShards(
            results.getContext(),
            BucketSet.of(LimitedLock.listBuckets(rows)),
            candidates.bindRows(results.getParameters(), arrays),
            candidates.getResultFormats())
        .thenCompose(parts -> Futures.mapConcurrently(parts, results::holdRows));
  }
}
