package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.CallProfile;
import io.kiloshard.proxy.routing.StatementStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** Runs an {@link ExplainNode}. */
record ExplainOperator(QueryEngine engine, Operator input, boolean analyzes) implements Operator {
  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, parameters);
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    Parameters arguments = parameters.withResultFormats();
    return engine
        .runPlanner(context, session -> explain(session, arguments).formatLines())
        .thenCompose(
            plan -> analyzes ? measureExecution(context, arguments, plan) : completedFuture(plan))
        .thenApply(
            lines ->
                new Result(
                    RowBatch.encodeRows(
                        lines.stream().map(line -> new byte[][] {line.getBytes(UTF_8)}).toList()),
                    "EXPLAIN",
                    null));
  }

  private CompletableFuture<List<String>> measureExecution(
      QueryContext context, Parameters parameters, List<String> plan) {
    StatementStatistics statistics = context.getGateway().getStatistics();
    statistics.resetCounters();
    var profile = new CallProfile();
    statistics.setProfile(profile);
    long startNanos = Environment.getNanos();
    return input
        .execute(context, parameters)
        .thenCompose(result -> Results.consumeBatches(result, _ -> CompletableFuture.allOf()))
        .thenCompose(
            _ -> {
              statistics.setProfile(null);
              var lines = new ArrayList<>(plan);
              lines.addAll(statistics.getStageSummaries());
              int planLineCount = lines.size();
              lines.add("Shards: " + statistics.getShardCount());
              lines.add("Rows From Shards: " + statistics.getRowCount());
              lines.add("Shard Requests: " + statistics.getRequestCount());
              if (statistics.getStandbyReadCount() > 0) {
                lines.add("Standby Reads: " + statistics.getStandbyReadCount());
              }
              lines.add(
                  String.format(
                      Locale.ROOT,
                      "Execution Time: %.3f ms",
                      (Environment.getNanos() - startNanos) / 1e6));
              return new SlowestShard(engine, context)
                  .describeShard(profile.listCandidates())
                  .thenApply(
                      shardLines -> {
                        lines.addAll(planLineCount, shardLines);
                        return lines;
                      });
            });
  }
}
