package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs an {@link AlternativesNode}. */
record AlternativesOperator(List<Operator> plans) implements CursorOperator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return executePlan(0, plan -> plan.execute(context, parameters));
  }

  @Override
  public boolean canOpenCursor() {
    return plans.stream()
        .allMatch(plan -> plan instanceof CursorOperator cursor && cursor.canOpenCursor());
  }

  @Override
  public CompletableFuture<Result> openCursor(
      QueryContext context, Parameters parameters, int maxBytes) {
    return executePlan(
        0, plan -> ((CursorOperator) plan).openCursor(context, parameters, maxBytes));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return plans.getFirst().explain(context, parameters);
  }

  private CompletableFuture<Result> executePlan(
      int index, Function<Operator, CompletableFuture<Result>> executor) {
    return executor
        .apply(plans.get(index))
        .exceptionallyCompose(
            failure ->
                index + 1 < plans.size()
                        && SqlException.from(failure).hasSqlState(SqlState.PROGRAM_LIMIT_EXCEEDED)
                    ? executePlan(index + 1, executor)
                    : failedFuture(failure));
  }
}
