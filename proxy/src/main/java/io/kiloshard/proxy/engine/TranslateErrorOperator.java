package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.merge.Results;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Runs a {@link TranslateErrorNode}. */
record TranslateErrorOperator(UnaryOperator<SqlException> translator, Operator input, int maxBytes)
    implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return input
        .execute(context, parameters)
        .thenCompose(result -> Results.collectRows(result, maxBytes))
        .exceptionallyCompose(
            failure -> failedFuture(translator.apply(SqlException.from(failure))));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, parameters);
  }
}
