package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.sql.plan.DeferredPlan;
import io.kiloshard.sql.plan.ShardQuery;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What an {@link Operator} needs to describe itself. */
public interface ExplainContext {
  Operator compileDeferred(DeferredPlan plan);

  /** Runs {@code action} on the session's event loop. Returns nothing if there is no session. */
  <T> Optional<T> querySession(Function<QueryContext, CompletableFuture<T>> action);

  /** Predicts the size of the query's result from a shard's statistics. */
  long estimateBytes(ShardQuery query, Parameters parameters);
}
