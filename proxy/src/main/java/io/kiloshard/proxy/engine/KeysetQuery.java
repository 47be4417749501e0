package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.sql.rewrite.KeysetRewrite;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs the result of a {@link KeysetRewrite} whenever the parameters make it equivalent. */
public record KeysetQuery(
    PreparedQuery original, PreparedQuery rewritten, Map<Integer, Integer> equalParameters)
    implements PreparedQuery {
  public static CompletableFuture<PreparedQuery> prepare(
      QueryEngine engine, QueryContext context, PreparedQuery original, KeysetRewrite rewrite) {
    int[] types = original.getDescription().parameterTypes();
    for (Map.Entry<Integer, Integer> pair : rewrite.equalParameters().entrySet()) {
      // A shard cannot infer a user-defined type for a parameter that the rewrite leaves unused.
      if (types[pair.getKey()] != types[pair.getValue()]
          || TypeOids.isUserDefined(types[pair.getKey()])) {
        return CompletableFuture.completedFuture(original);
      }
    }
    return engine
        .prepare(context, rewrite.sql(), types)
        .thenApply(rewritten -> new KeysetQuery(original, rewritten, rewrite.equalParameters()));
  }

  @Override
  public Description getDescription() {
    return original.getDescription();
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return selectQuery(parameters).execute(context, parameters);
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return selectQuery(parameters).explain(context, parameters);
  }

  private PreparedQuery selectQuery(Parameters parameters) {
    for (Map.Entry<Integer, Integer> pair : equalParameters.entrySet()) {
      if (parameters.getFormat(pair.getKey()) != parameters.getFormat(pair.getValue())
          || !Arrays.equals(
              parameters.values()[pair.getKey()], parameters.values()[pair.getValue()])) {
        return original;
      }
    }
    return rewritten;
  }
}
