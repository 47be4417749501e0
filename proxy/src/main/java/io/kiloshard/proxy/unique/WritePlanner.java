package io.kiloshard.proxy.unique;

import io.kiloshard.proxy.engine.PreparedQuery;
import io.kiloshard.proxy.engine.QueryContext;
import java.util.concurrent.CompletableFuture;

/** Plans a statement to which all rewrites have been applied, without maintaining unique keys. */
public interface WritePlanner {
  CompletableFuture<PreparedQuery> planWrite(
      QueryContext context, String sql, int[] parameterTypes);
}
