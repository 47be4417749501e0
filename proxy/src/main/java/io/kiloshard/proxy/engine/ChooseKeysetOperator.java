package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.RoutedStatement;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link ChooseKeysetNode}. */
record ChooseKeysetOperator(
    Map<Integer, Integer> equalParameters, Operator rewritten, Operator original)
    implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return selectOperator(parameters).execute(context, parameters);
  }

  @Override
  public CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return selectOperator(parameters).routeStatement(context, parameters);
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return selectOperator(parameters).explain(context, parameters);
  }

  private Operator selectOperator(Parameters parameters) {
    for (Map.Entry<Integer, Integer> pair : equalParameters.entrySet()) {
      if (parameters.getFormat(pair.getKey()) != parameters.getFormat(pair.getValue())
          || !Arrays.equals(
              parameters.values()[pair.getKey()], parameters.values()[pair.getValue()])) {
        return original;
      }
    }
    return rewritten;
  }
}
