package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.SessionGateway;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link io.kiloshard.sql.plan.RetryInPlaceNode}. */
record RetryInPlaceOperator(Operator input, DeferredOperator inPlace, boolean hasSubqueries)
    implements Operator {
  private static final String DATA_EXCEPTION_CLASS = "22";

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    ShardGateway gateway = context.getGateway();
    if (hasSubqueries
        && !context.isSubstatement()
        && !hasNoShardTransaction(gateway)
        && gateway instanceof SessionGateway session) {
      return session
          .runInSavepoint(() -> input.execute(context, parameters))
          .exceptionallyCompose(failure -> retryInPlace(context, parameters, failure));
    }
    return input
        .execute(context, parameters)
        .exceptionallyCompose(
            failure ->
                hasNoShardTransaction(gateway)
                    ? retryInPlace(context, parameters, failure)
                    : failedFuture(failure));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, parameters);
  }

  /** The error would have aborted such a transaction. */
  private static boolean hasNoShardTransaction(ShardGateway gateway) {
    return gateway.findAutocommitSession().or(gateway::findRestartableSession).isPresent();
  }

  private CompletableFuture<Result> retryInPlace(
      QueryContext context, Parameters parameters, Throwable firstFailure) {
    if (!SqlException.from(firstFailure).getSqlState().startsWith(DATA_EXCEPTION_CLASS)) {
      return failedFuture(firstFailure);
    }
    return inPlace
        .loadOperator(context)
        .thenCompose(operator -> operator.execute(context, parameters))
        .exceptionallyCompose(
            failure -> {
              SqlException error = SqlException.from(failure);
              return failedFuture(
                  error.hasSqlState(SqlState.FEATURE_NOT_SUPPORTED)
                          || error.hasSqlState(SqlState.PROGRAM_LIMIT_EXCEEDED)
                      ? firstFailure
                      : failure);
            });
  }
}
