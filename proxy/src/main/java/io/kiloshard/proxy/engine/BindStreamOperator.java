package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.sql.plan.BindStreamNode;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link BindStreamNode}. */
record BindStreamOperator(Operator input) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return context
        .describeChangeStream()
        .thenCompose(
            json -> input.execute(context, parameters.appendValue(Parameters.TEXT_FORMAT, json)));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, parameters.appendValue(Parameters.TEXT_FORMAT, null));
  }
}
