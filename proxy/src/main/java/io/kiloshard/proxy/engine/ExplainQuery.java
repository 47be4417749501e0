package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.StatementStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** EXPLAIN. With ANALYZE it also runs the statement, and reports the work of the shards. */
record ExplainQuery(PreparedQuery query, boolean analyzes) implements PreparedQuery {
  private static final List<Description.Field> FIELDS =
      List.of(new Description.Field("QUERY PLAN", 0, (short) 0, TypeOids.TEXT, (short) -1, -1));

  @Override
  public Description getDescription() {
    return new Description(query.getDescription().parameterTypes(), FIELDS);
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    Parameters arguments = parameters.withResultFormats();
    return query
        .explain(context, arguments)
        .thenCompose(
            plan -> analyzes ? measureExecution(context, arguments, plan) : completedFuture(plan))
        .thenApply(
            lines ->
                Result.ofRows(
                    RowBatch.encodeRows(
                        lines.stream().map(line -> new byte[][] {line.getBytes(UTF_8)}).toList())));
  }

  private CompletableFuture<List<String>> measureExecution(
      QueryContext context, Parameters parameters, List<String> plan) {
    StatementStatistics statistics = context.getGateway().getStatistics();
    statistics.resetCounters();
    long startNanos = System.nanoTime();
    return query
        .execute(context, parameters)
        .thenCompose(result -> Results.consumeBatches(result, _ -> CompletableFuture.allOf()))
        .thenApply(
            _ -> {
              var lines = new ArrayList<>(plan);
              lines.add("Shards: " + statistics.getShardCount());
              lines.add("Rows From Shards: " + statistics.getRowCount());
              lines.add("Shard Requests: " + statistics.getRequestCount());
              lines.add(
                  String.format(
                      Locale.ROOT,
                      "Execution Time: %.3f ms",
                      (System.nanoTime() - startNanos) / 1e6));
              return lines;
            });
  }
}
