package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.RoutedStatement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Runs a {@link BindLiteralsNode} or a {@link SelectParametersNode}. */
record MapParametersOperator(UnaryOperator<Parameters> mapper, Operator input) implements Operator {
  static Operator bindLiterals(Parameters literals, Operator input) {
    return new MapParametersOperator(
        parameters -> literals.withResultFormats(parameters.resultFormats()), input);
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return input.execute(context, mapper.apply(parameters));
  }

  @Override
  public CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return input.routeStatement(context, mapper.apply(parameters));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, mapper.apply(parameters));
  }
}
