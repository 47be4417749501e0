package io.kiloshard.proxy.engine;

import io.kiloshard.sql.plan.DeferredPlan;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What an {@link Operator} needs to describe itself. */
public interface ExplainContext {
  Operator compileDeferred(DeferredPlan plan);

  /** Runs {@code action} on the session's event loop. Returns nothing if there is no session. */
  <T> Optional<T> querySession(Function<QueryContext, CompletableFuture<T>> action);
}
