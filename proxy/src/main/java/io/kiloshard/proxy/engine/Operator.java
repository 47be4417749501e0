package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.RoutedStatement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The executor of one {@link PlanNode}. It holds no session state, and is thread-safe. */
public interface Operator {
  CompletableFuture<Optional<RoutedStatement>> NOT_ROUTED =
      CompletableFuture.completedFuture(Optional.empty());

  /**
   * Runs on the session's event loop. The rows have the formats in {@code
   * parameters.resultFormats()}.
   */
  CompletableFuture<Result> execute(QueryContext context, Parameters parameters);

  /**
   * Returns the calls that {@link #execute} would make, if a pipeline can group them. Sends none.
   */
  default CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return NOT_ROUTED;
  }

  /** Describes an execution with {@code parameters}. It runs off the event loop, and may block. */
  Explanation explain(ExplainContext context, Parameters parameters);
}
