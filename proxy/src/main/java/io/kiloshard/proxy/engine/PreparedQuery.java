package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.RoutedStatement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A statement that a session can run. That of a data statement is a {@link PlannedQuery}. */
public interface PreparedQuery {
  Description getDescription();

  /** Runs the statement. The rows have the formats in {@code parameters.resultFormats()}. */
  CompletableFuture<Result> execute(QueryContext context, Parameters parameters);

  /** See {@link Operator#routeStatement}. */
  default CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return Operator.NOT_ROUTED;
  }
}
