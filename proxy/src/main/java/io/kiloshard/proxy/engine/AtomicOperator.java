package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs an {@link AtomicNode}. */
record AtomicOperator(Operator input) implements CursorOperator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return runAtomically(context, transaction -> input.execute(transaction, parameters));
  }

  @Override
  public boolean canOpenCursor() {
    return input instanceof CursorOperator cursor && cursor.canOpenCursor();
  }

  @Override
  public CompletableFuture<Result> openCursor(
      QueryContext context, Parameters parameters, int maxBytes) {
    return runAtomically(
        context,
        transaction -> ((CursorOperator) input).openCursor(transaction, parameters, maxBytes));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofParent("Transaction", input.explain(context, parameters));
  }

  private static CompletableFuture<Result> runAtomically(
      QueryContext context, Function<QueryContext, CompletableFuture<Result>> body) {
    if (!context.getGateway().hasSingleSnapshot()) {
      // Validation can reject a step that follows a write.
      context.getGateway().makeWritesUndoable();
    }
    return SubstatementContext.runAtomically(context, body);
  }
}
