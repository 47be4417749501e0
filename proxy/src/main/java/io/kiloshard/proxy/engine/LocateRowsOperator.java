package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.CommitWatch;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.LocateRowsNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link LocateRowsNode}. */
record LocateRowsOperator(
    LocateRowsNode node,
    CompiledBinding candidates,
    ScatterOperator candidateRows,
    DeferredOperator oneRow,
    DeferredOperator severalRows,
    Operator allShards,
    int maxBytes)
    implements Operator {
  /** More rows than this lie on most shards anyway. */
  private static final int MAX_CANDIDATE_COUNT = 64;

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    ShardGateway gateway = context.getGateway();
    if (context.isSubstatement()
        || !gateway.canSpeculate()
        || node.isQuery() && context.getFetchSize() != QueryContext.ALL_ROWS) {
      return allShards.execute(context, parameters);
    }
    gateway.expectWrite();
    return gateway
        .executeOnAnyShard(new ShardCall(node.tableLock(), Parameters.EMPTY))
        .thenCompose(_ -> readCandidates(context, parameters))
        .thenCompose(
            rows -> {
              gateway.supersedeReads();
              return rows.rowCount() > MAX_CANDIDATE_COUNT
                  ? allShards.execute(context, parameters)
                  : executeOnRows(context, parameters, rows);
            });
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofParent(
        "Locate Rows",
        candidates.explainWithInput(
            candidateRows.explainRange(context, parameters, 0, MAX_CANDIDATE_COUNT + 1)),
        severalRows.getOperator(context).explain(context, candidates.bindUnknownRows(parameters)));
  }

  private CompletableFuture<RowBatch> readCandidates(QueryContext context, Parameters parameters) {
    return candidateRows
        .readRange(
            context,
            parameters.withResultFormats(candidates.getResultFormats()),
            0,
            MAX_CANDIDATE_COUNT + 1)
        .thenCompose(result -> Results.collectRows(result, maxBytes))
        .thenApply(Result::rows);
  }

  private CompletableFuture<Result> executeOnRows(
      QueryContext context, Parameters parameters, RowBatch rows) {
    boolean isOneRow = rows.rowCount() <= (node.hasTriggers() ? 0 : 1);
    Parameters arguments = isOneRow ? bindRow(parameters, rows) : bindRows(parameters, rows);
    return (isOneRow ? oneRow : severalRows)
        .loadOperator(context)
        .thenCompose(
            operator -> {
              if (rows.rowCount() == 0) {
                return operator.execute(context, arguments);
              }
              context.getGateway().makeWritesUndoable();
              var watch =
                  new CommitWatch(node.table(), () -> checkCommits(context, parameters, rows));
              return SubstatementContext.runAtomically(
                  context,
                  transaction ->
                      operator
                          .execute(
                              SubstatementContext.createContext(
                                  transaction, transaction.getGateway().withWatch(watch)),
                              arguments)
                          .thenCompose(this::collectRows)
                          .thenCompose(
                              result ->
                                  watch
                                      .awaitChecks()
                                      .thenCompose(
                                          _ ->
                                              validateWrite(
                                                  transaction, parameters, rows, result, watch))
                                      .thenApply(_ -> result)));
            });
  }

  /** Without a candidate the keys are NULL, and the statement only checks its privileges. */
  private Parameters bindRow(Parameters parameters, RowBatch rows) {
    short[] formats = candidates.getResultFormats();
    return parameters.appendValues(
        formats, rows.rowCount() == 0 ? new byte[formats.length][] : rows.decodeRows().getFirst());
  }

  private Parameters bindRows(Parameters parameters, RowBatch rows) {
    var arrays = candidates.createArrays();
    arrays.appendRows(rows);
    return candidates.bindRows(parameters, arrays);
  }

  /** Rejects {@code result} unless it has the rows that one snapshot selects. */
  private CompletableFuture<Void> validateWrite(
      QueryContext context,
      Parameters parameters,
      RowBatch candidateKeys,
      Result result,
      CommitWatch watch) {
    if (watch.hasSeenWrite() && !watch.hasSeenCommit()) {
      // The write's snapshots select the rows that the first read did.
      return CompletableFuture.allOf();
    }
    // The write can have seen a transaction that committed after the first read, or waited for its
    // table lock. It must then see that transaction's other rows too.
    long rowCount = node.isQuery() ? result.rows().rowCount() : result.getAffectedRowCount();
    return rowCount >= candidateKeys.rowCount()
        ? requireNoNewCandidate(context, parameters, candidateKeys)
        : failedFuture(new ReadConflictException());
  }

  /**
   * Reads the candidates again while the write waits, before more rows can be committed. The
   * transaction is busy meanwhile, and may hold a lock on the table.
   */
  private CompletableFuture<CommitWatch.Verdict> checkCommits(
      QueryContext context, Parameters parameters, RowBatch candidateKeys) {
    ShardGateway background =
        context
            .getGateway()
            .createBackgroundGateway()
            .withSettings(Map.of("lock_timeout", "1"))
            .withoutValidation();
    return Futures.callSafely(
            () ->
                requireNoNewCandidate(
                    SubstatementContext.createContext(context, background),
                    parameters,
                    candidateKeys))
        .handle(
            (_, failure) -> {
              if (failure == null) {
                return CommitWatch.Verdict.HARMLESS;
              }
              return SqlException.from(failure) instanceof ReadConflictException
                  ? CommitWatch.Verdict.CONFLICT
                  : CommitWatch.Verdict.UNKNOWN;
            });
  }

  private CompletableFuture<Void> requireNoNewCandidate(
      QueryContext context, Parameters parameters, RowBatch candidateKeys) {
    List<byte[][]> keys = candidateKeys.decodeRows();
    return readCandidates(context, parameters)
        .thenAccept(
            rows -> {
              if (rows.rowCount() > MAX_CANDIDATE_COUNT
                  || !rows.decodeRows().stream()
                      .allMatch(
                          found -> keys.stream().anyMatch(key -> Arrays.deepEquals(key, found)))) {
                throw new ReadConflictException();
              }
            });
  }

  /** The last attempt at a statement runs on all shards, and streams a result of any size. */
  private CompletableFuture<Result> collectRows(Result result) {
    return Results.collectRows(result, maxBytes)
        .exceptionallyCompose(
            failure ->
                failedFuture(
                    SqlException.from(failure).hasSqlState(SqlState.PROGRAM_LIMIT_EXCEEDED)
                        ? new ReadConflictException()
                        : failure));
  }
}
