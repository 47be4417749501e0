package io.kiloshard.proxy.engine;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link CheckReferenceCopiesNode}. */
record CheckReferenceCopiesOperator(
    List<Table> lockedTables, List<Table> changedTables, Operator input) implements Operator {
  /** Without locks, another transaction's commit can fall between the checksums of two copies. */
  private static final int MAX_COMPARISON_COUNT = 3;

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    ShardGateway session = context.getGateway();
    boolean isSpeculative = !session.hasSingleSnapshot() && session.maySkipKeyLocks();
    if (isSpeculative) {
      session.makeWritesUndoable();
    }
    List<Table> tables = isSpeculative || session.hasSingleSnapshot() ? List.of() : lockedTables;
    return SubstatementContext.runAtomically(
        context,
        transaction -> {
          ShardGateway gateway = transaction.getGateway();
          return Futures.runSequentially(
                  tables,
                  table -> ReferenceCopies.lockCopies(gateway, table, "SHARE ROW EXCLUSIVE"))
              .thenCompose(_ -> input.execute(transaction, parameters))
              .thenCompose(
                  result ->
                      Futures.runSequentially(
                              changedTables,
                              table -> compareCopies(gateway, table, isSpeculative, 1))
                          .thenApply(_ -> result));
        });
  }

  private static CompletableFuture<Void> compareCopies(
      ShardGateway gateway, Table table, boolean isSpeculative, int comparisonNumber) {
    var call =
        new ShardCall(
            ShardStatement.ofTableWrite(table, ReferenceCopies.formatChecksumQuery(table)),
            Parameters.EMPTY);
    return ReferenceCopies.executeOnCopies(gateway, gateway.getCatalog().shardIds(), call)
        .thenCompose(
            results -> {
              if (results.stream()
                      .map(result -> ByteBuffer.wrap(result.rows().decodeRows().getFirst()[0]))
                      .distinct()
                      .count()
                  == 1) {
                return CompletableFuture.allOf();
              }
              if (!isSpeculative) {
                // The order and the grouping of the rows can differ between copies. An action also
                // sees commits after a transaction's snapshot, which a retry can avoid.
                throw new SqlException(
                        gateway.hasSingleSnapshot()
                            ? SqlState.SERIALIZATION_FAILURE
                            : SqlState.FEATURE_NOT_SUPPORTED,
                        "the copies of reference table %s would differ after the triggers or defaults of a foreign key action"
                            .formatted(table.name()))
                    .withHint("Change the referencing rows with a statement of their own first.");
              }
              if (comparisonNumber < MAX_COMPARISON_COUNT) {
                return compareCopies(gateway, table, true, comparisonNumber + 1);
              }
              gateway.requireKeyLocks();
              throw new ReadConflictException();
            });
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofParent(
        changedTables.stream()
            .map(table -> table.name().toString())
            .collect(joining(", ", "Check Reference Copies (", ")")),
        input.explain(context, parameters));
  }
}
