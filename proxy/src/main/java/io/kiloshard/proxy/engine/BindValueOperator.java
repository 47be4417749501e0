package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.RoutedStatement;
import io.kiloshard.sql.plan.BindValueNode;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link BindValueNode}. */
record BindValueOperator(BindValueNode.Value value, Operator input) implements Operator {
  /** PostgreSQL counts time from 2000-01-01 UTC. */
  private static final long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return input.execute(context, appendValue(context, parameters));
  }

  @Override
  public CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return input.routeStatement(context, appendValue(context, parameters));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(
        context,
        context
            .querySession(session -> completedFuture(appendValue(session, parameters)))
            .orElseGet(() -> parameters.appendValue(Parameters.TEXT_FORMAT, null)));
  }

  private Parameters appendValue(QueryContext context, Parameters parameters) {
    return switch (value) {
      case TRANSACTION_TIME -> appendTime(parameters, context.getStartTimes().transactionMicros());
      case STATEMENT_TIME -> appendTime(parameters, context.getStartTimes().statementMicros());
      case SESSION -> parameters.appendValue(Parameters.TEXT_FORMAT, context.describeSession());
    };
  }

  private static Parameters appendTime(Parameters parameters, long unixMicros) {
    return parameters.appendBigint(unixMicros - POSTGRES_EPOCH_MICROS);
  }
}
