package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.routing.CallProfile.TimedCall;
import io.kiloshard.proxy.transport.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Describes the slowest shard for EXPLAIN ANALYZE. PostgreSQL returns either a query's rows or its
 * measured plan, so a read runs a second time. Any other statement gets only its estimated plan.
 */
record SlowestShard(QueryEngine engine, QueryContext context) {
  private static final Pattern EXPLAINABLE =
      Pattern.compile(
          "\\s*(select|with|insert|update|delete|merge|table|\\()", Pattern.CASE_INSENSITIVE);

  private record ShardPlan(int shardId, long durationNanos, List<String> lines) {}

  CompletableFuture<List<String>> describeShard(List<TimedCall> candidates) {
    return Futures.mapConcurrently(candidates, call -> explainCall(call, candidates.size() > 1))
        .thenApply(
            plans ->
                plans.stream()
                    .max(Comparator.comparingLong(ShardPlan::durationNanos))
                    .map(this::formatPlan)
                    .orElse(List.of()));
  }

  private CompletableFuture<ShardPlan> explainCall(TimedCall timed, boolean measuresAgain) {
    ShardCall call = timed.call();
    ShardStatement statement = call.statement();
    // Only the agent has the input of an exchange's task.
    if (call.exchange() != null || !EXPLAINABLE.matcher(statement.sql()).lookingAt()) {
      return completedFuture(new ShardPlan(timed.shardId(), timed.durationNanos(), List.of()));
    }
    boolean repeats =
        statement.access() == ShardStatement.Access.READ
            && call.rowLimit() == 0
            && !statement.effects().hasFlag(Effects.Flag.CALLS_NEXTVAL);
    var explain =
        new ShardCall(
            ShardStatement.of(
                ShardStatement.Access.READ,
                (repeats ? "EXPLAIN (ANALYZE, BUFFERS, SUMMARY OFF) " : "EXPLAIN ")
                    + statement.sql(),
                statement.parameterTypes()),
            call.parameters().withResultFormats());
    long startNanos = Environment.getNanos();
    return context
        .getDetachedGateway()
        .withoutValidation()
        .executeOnShard(timed.shardId(), explain)
        .thenCompose(engine::collectRows)
        .thenApply(
            result ->
                result.rows().decodeRows().stream().map(row -> new String(row[0], UTF_8)).toList())
        .exceptionally(failure -> describeFailure(SqlException.from(failure)))
        .thenApply(
            lines ->
                new ShardPlan(
                    timed.shardId(),
                    measuresAgain ? Environment.getNanos() - startNanos : timed.durationNanos(),
                    lines));
  }

  /** An autocommit write has committed by now, so an error would misreport it. */
  private List<String> describeFailure(SqlException error) {
    if (context.isInTransactionBlock()) {
      throw error;
    }
    return List.of("No plan: " + error.getMessage());
  }

  private List<String> formatPlan(ShardPlan plan) {
    var lines = new ArrayList<String>();
    lines.add(
        String.format(
            Locale.ROOT,
            "Slowest Shard: %s (time=%.3f ms)",
            context.getActivity().getShardName(plan.shardId()),
            plan.durationNanos() / 1e6));
    plan.lines().forEach(line -> lines.add("  " + line));
    return lines;
  }
}
