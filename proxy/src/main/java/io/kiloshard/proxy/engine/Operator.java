package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import java.util.concurrent.CompletableFuture;

/** The executor of one {@link PlanNode}. It holds no session state, and is thread-safe. */
public interface Operator {
  /**
   * Runs on the session's event loop. The rows have the formats in {@code
   * parameters.resultFormats()}.
   */
  CompletableFuture<Result> execute(QueryContext context, Parameters parameters);

  /** Describes an execution with {@code parameters}. It runs off the event loop, and may block. */
  Explanation explain(ExplainContext context, Parameters parameters);
}
