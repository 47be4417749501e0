package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.rewrite.TimeTextGuard.ParameterCast;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link CheckTimeTextNode}. */
record CheckTimeTextOperator(List<ParameterCast> casts, Operator input) implements Operator {

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    var suspectTypeNames = new HashSet<String>();
    for (ParameterCast cast : casts) {
      byte[] value = parameters.values()[cast.index()];
      if (value != null && RelativeWords.containsWord(value, 0, value.length)) {
        suspectTypeNames.add(cast.typeName());
      }
    }
    return suspectTypeNames.isEmpty()
        ? input.execute(context, parameters)
        : Futures.runSequentially(suspectTypeNames, typeName -> checkType(context, typeName))
            .thenCompose(_ -> input.execute(context, parameters));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, parameters);
  }

  private static CompletableFuture<Result> checkType(QueryContext context, String typeName) {
    return context
        .getDetachedGateway()
        .executeOnAnyShard(
            ShardCall.ofCatalogRead("SELECT kiloshard.check_time_text('now', $1)", typeName));
  }
}
