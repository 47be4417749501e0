package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.merge.RowRange;
import io.kiloshard.proxy.routing.CommitWatch;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.LockCalls;
import io.kiloshard.sql.plan.MergeSortNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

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
  private static final String FIND_OWN_TRANSACTION =
      """
      SELECT FROM pg_catalog.pg_locks
       WHERE pid = pg_catalog.pg_backend_pid() AND transactionid::pg_catalog.text = $1""";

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
                    rows.offset() > 0,
                    count -> readCandidates(results, results.getContext(), count),
                    count ->
                        readCandidates(
                            results,
                            SubstatementContext.createContext(
                                context, results.getContext().getGateway().withoutValidation()),
                            count),
                    batch -> lockCandidates(results, batch),
                    batch -> hasLockedRows(results, batch),
                    batch -> hasSeenCommit(results, batch),
                    context.getGateway()::requestRepetition)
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

  /** Completes with false if it cannot tell, as for a join or without access to xmax. */
  private CompletableFuture<Boolean> hasLockedRows(IntermediateResults results, RowBatch rows) {
    ShardGateway gateway = results.getContext().getGateway().withoutValidation();
    return Futures.mapConcurrently(
            IntStream.range(0, rows.rowCount()).boxed().toList(),
            index -> {
              RowBatch row = rows.sliceRows(index, index + 1);
              return hasLockedRow(
                  gateway,
                  LimitedLock.listBuckets(row)[0],
                  locker.createCall(bindCandidates(results, row)));
            })
        .thenApply(answers -> !answers.contains(false));
  }

  private static CompletableFuture<Boolean> hasLockedRow(
      ShardGateway gateway, int bucket, ShardCall rowQuery) {
    ShardCall call = LockCalls.createXmaxCall(rowQuery, gateway.getCatalog());
    if (call == null) {
      return completedFuture(false);
    }
    // An error must not abort the transaction, which may also hold a lock on the table.
    ShardGateway background =
        gateway.createBackgroundGateway().withSettings(Map.of("lock_timeout", "1"));
    return Futures.callSafely(() -> background.execute(bucket, call))
        .thenApply(result -> result.rows().decodeRows())
        .exceptionally(_ -> List.of())
        .thenCompose(
            versions ->
                versions.size() != 1
                    ? completedFuture(false)
                    : gateway
                        .execute(
                            bucket,
                            ShardCall.ofCatalogRead(
                                FIND_OWN_TRANSACTION, new String(versions.getFirst()[0], US_ASCII)))
                        .thenApply(result -> result.rows().rowCount() > 0));
  }

  /** Tests whether the buckets of {@code rows} may have had a commit since the statement began. */
  private CompletableFuture<Boolean> hasSeenCommit(IntermediateResults results, RowBatch rows) {
    List<TableName> tables =
        locker.createCall(bindCandidates(results, rows)).statement().effects().readTables();
    if (tables == null || tables.size() != 1) {
      return completedFuture(true);
    }
    var watch = new CommitWatch(tables.getFirst());
    ShardCall probe =
        ShardCall.ofText(ShardStatement.Access.READ, "SELECT")
            .withEffects(new Effects(tables, List.of(), Set.of()));
    return results
        .getContext()
        .getGateway()
        .withWatch(watch)
        .scatterCall(BucketSet.of(LimitedLock.listBuckets(rows)), _ -> probe)
        .thenApply(_ -> watch.hasSeenCommit());
  }

  private Parameters bindCandidates(IntermediateResults results, RowBatch rows) {
    var arrays = candidates.createArrays();
    arrays.appendRows(rows);
    return candidates.bindRows(results.getParameters(), arrays);
  }

  private CompletableFuture<List<Result>> lockCandidates(
      IntermediateResults results, RowBatch rows) {
    if (!skipsLockedRows) {
      // After a wait in the agent, the lock could find another row under a candidate's key.
      results.getContext().getGateway().validateNextLock();
    }
    return locker
        .readShards(
            results.getContext(),
            BucketSet.of(LimitedLock.listBuckets(rows)),
            bindCandidates(results, rows),
            candidates.getResultFormats())
        .thenCompose(parts -> Futures.mapConcurrently(parts, results::holdRows));
  }
}
