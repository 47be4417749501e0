package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs an {@link AlternativesNode}. */
record AlternativesOperator(List<Operator> plans) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return executePlan(0, context, parameters);
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return plans.getFirst().explain(context, parameters);
  }

  private CompletableFuture<Result> executePlan(
      int index, QueryContext context, Parameters parameters) {
    return plans
        .get(index)
        .execute(context, parameters)
        .exceptionallyCompose(
            failure ->
                index + 1 < plans.size()
                        && SqlException.from(failure).hasSqlState(SqlState.PROGRAM_LIMIT_EXCEEDED)
                    ? executePlan(index + 1, context, parameters)
                    : failedFuture(failure));
  }
}
