package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.RoutedStatement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A data statement as a session runs it. */
public record PlannedQuery(Description description, Operator root) implements PreparedQuery {
  @Override
  public Description getDescription() {
    return description;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return root.execute(context, parameters);
  }

  @Override
  public CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return root.routeStatement(context, parameters);
  }
}
