package io.kiloshard.proxy.engine;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.transport.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link LockReferenceTablesNode}. */
record LockReferenceTablesOperator(List<Table> tables, Operator input) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return SubstatementContext.runAtomically(
        context,
        transaction ->
            Futures.runSequentially(
                    tables,
                    table ->
                        ReferenceCopies.lockCopies(transaction.getGateway(), table, "EXCLUSIVE"))
                .thenCompose(_ -> input.execute(transaction, parameters)));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofParent(
        tables.stream()
            .map(table -> table.name().toString())
            .collect(joining(", ", "Lock Reference Tables (", ")")),
        input.explain(context, parameters));
  }
}
