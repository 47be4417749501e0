package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.RoutedStatement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link SeparateStepsNode}. */
record SeparateStepsOperator(Operator input) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    context.getGateway().separateSteps();
    return input.execute(context, parameters);
  }

  @Override
  public CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return input.routeStatement(context, parameters);
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, parameters);
  }
}
