package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A planned statement. It holds no session state, and is valid for one catalog. */
public interface PreparedQuery {
  Description getDescription();

  /** Runs the statement. The rows have the formats in {@code parameters.resultFormats()}. */
  CompletableFuture<Result> execute(QueryContext context, Parameters parameters);

  /** Returns the lines that EXPLAIN prints for an execution with {@code parameters}. */
  default CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return CompletableFuture.completedFuture(List.of("Write: on the shards that store each row"));
  }
}
