package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import java.util.concurrent.CompletableFuture;

/** Runs an {@link AtomicNode}. */
record AtomicOperator(Operator input) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    if (!context.getGateway().hasSingleSnapshot()) {
      // Validation can reject a step that follows a write.
      context.getGateway().makeWritesUndoable();
    }
    return SubstatementContext.runAtomically(
        context, transaction -> input.execute(transaction, parameters));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return Explanation.ofParent("Transaction", input.explain(context, parameters));
  }
}
