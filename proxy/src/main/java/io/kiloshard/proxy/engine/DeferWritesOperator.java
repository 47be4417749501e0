package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.transport.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Runs a {@link DeferWritesNode}. */
record DeferWritesOperator(Operator input, List<Operator> writes, int maxBytes)
    implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return collectRows(input, context, parameters)
        .thenCompose(
            result ->
                Futures.runSequentially(
                        writes,
                        write -> collectRows(write, context, parameters.withResultFormats()))
                    .thenApply(_ -> result));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return new Explanation(
        "Defer Writes",
        List.of(),
        Stream.concat(Stream.of(input), writes.stream())
            .map(operator -> operator.explain(context, parameters))
            .toList());
  }

  private CompletableFuture<Result> collectRows(
      Operator operator, QueryContext context, Parameters parameters) {
    return operator
        .execute(context, parameters)
        .thenCompose(result -> Results.collectRows(result, maxBytes));
  }
}
