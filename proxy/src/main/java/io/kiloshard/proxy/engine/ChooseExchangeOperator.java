package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.exchange.SizeEstimator;
import io.kiloshard.proxy.engine.exchange.TaskLimitException;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.plan.ChooseExchangeNode;
import io.kiloshard.sql.plan.ShardQuery;
import java.util.HashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs a {@link ChooseExchangeNode}. It asks for an estimate only at the first execution and after
 * a large one, so repeated small executions pay nothing. An exchange is planned for each execution,
 * because its plan depends on the parameters and takes little of its time.
 */
final class ChooseExchangeOperator implements Operator {
  private static final long OVERFLOW_MEMORY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Well below the proxy's limit, work on all shards already beats a final query on one. */
  private static final int LIMIT_TO_THRESHOLD_RATIO = 8;

  /** An execution that exceeded the proxy's limit, with its estimate or else Long.MAX_VALUE. */
  private record Overflow(long estimatedBytes, long expiryNanos) {}

  private final QueryEngine engine;
  private final ChooseExchangeNode node;
  private final Operator input;
  private volatile boolean needsEstimate = true;
  private volatile Optional<Overflow> lastOverflow = Optional.empty();

  ChooseExchangeOperator(QueryEngine engine, ChooseExchangeNode node, Operator input) {
    this.engine = engine;
    this.node = node;
    this.input = input;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    if (!needsEstimate || node.probes().isEmpty()) {
      return executeInput(context, parameters, 0);
    }
    return Futures.mapConcurrently(
            node.probes(), probe -> estimateBytes(context, probe, parameters))
        .thenCompose(
            estimates -> {
              long byteCount = estimates.stream().mapToLong(Long::longValue).sum();
              boolean isLarge = isLarge(byteCount);
              needsEstimate = isLarge;
              return isLarge
                  ? executeExchange(
                          context, parameters, false, () -> input.execute(context, parameters))
                      .thenApply(result -> recordSize(context, result))
                  : executeInput(context, parameters, byteCount);
            });
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    if (CompiledBinding.hasUnknownRows(parameters)) {
      return input.explain(context, parameters);
    }
    boolean isLarge =
        isLarge(
            node.probes().stream()
                .mapToLong(probe -> context.estimateBytes(probe, parameters))
                .sum());
    // EXPLAIN ANALYZE must not count a second estimate among the rows of a small execution.
    needsEstimate = isLarge;
    return (isLarge ? planExchange(context, parameters, false).orElse(input) : input)
        .explain(context, parameters);
  }

  static CompletableFuture<Long> estimateBytes(
      QueryContext context, ShardQuery query, Parameters parameters) {
    return SizeEstimator.estimateBytes(context.getDetachedGateway(), query, parameters);
  }

  private boolean isLarge(long estimatedBytes) {
    return estimatedBytes > getThresholdBytes()
        || findRecentOverflow()
            .filter(overflow -> estimatedBytes >= overflow.estimatedBytes())
            .isPresent();
  }

  private int getThresholdBytes() {
    return engine.getMaxIntermediateBytes() / LIMIT_TO_THRESHOLD_RATIO;
  }

  private Optional<Overflow> findRecentOverflow() {
    return lastOverflow.filter(overflow -> Environment.getNanos() - overflow.expiryNanos() < 0);
  }

  /** An estimate can be far too high, as for a table that has never been analyzed. */
  private Result recordSize(QueryContext context, Result result) {
    if (context.getGateway().getStatistics().getExchangedBytes() < getThresholdBytes()
        && findRecentOverflow().isEmpty()) {
      needsEstimate = false;
    }
    return result;
  }

  /** {@code estimatedBytes} is 0 without an estimate. */
  private CompletableFuture<Result> executeInput(
      QueryContext context, Parameters parameters, long estimatedBytes) {
    return input
        .execute(context, parameters)
        .exceptionallyCompose(
            failure -> {
              if (!(SqlException.from(failure) instanceof IntermediateMemory.LimitException)) {
                return failedFuture(failure);
              }
              needsEstimate = true;
              lastOverflow =
                  Optional.of(
                      new Overflow(
                          estimatedBytes > 0 ? estimatedBytes : Long.MAX_VALUE,
                          Environment.getNanos() + OVERFLOW_MEMORY_NANOS));
              return executeExchange(context, parameters, false, () -> failedFuture(failure));
            });
  }

  /** Runs {@code fallback} if the statement has no exchange plan. */
  private CompletableFuture<Result> executeExchange(
      QueryContext context,
      Parameters parameters,
      boolean distrustsEstimates,
      Supplier<CompletableFuture<Result>> fallback) {
    return engine
        .runPlanner(context, session -> planExchange(session, parameters, distrustsEstimates))
        .thenCompose(
            plan ->
                plan.isEmpty()
                    ? fallback.get()
                    : completedFuture(plan.get())
                        .thenCompose(exchange -> exchange.execute(context, parameters))
                        .exceptionallyCompose(
                            failure ->
                                !distrustsEstimates
                                        && SqlException.from(failure) instanceof TaskLimitException
                                    ? executeExchange(
                                        context, parameters, true, () -> failedFuture(failure))
                                    : failedFuture(failure)));
  }

  private Optional<Operator> planExchange(
      ExplainContext context, Parameters parameters, boolean distrustsEstimates) {
    var estimates = new HashMap<String, Long>();
    var costs =
        new ChooseExchangeNode.Costs(
            query ->
                estimates.computeIfAbsent(
                    query.statement().sql(), _ -> context.estimateBytes(query, parameters)),
            distrustsEstimates ? 0 : engine.getExchangeLimits().getBroadcastBytes());
    try {
      return Optional.of(
          context.compileDeferred(planning -> node.exchangePlanner().apply(planning, costs)));
    } catch (SqlException error) {
      if (error.hasSqlState(SqlState.FEATURE_NOT_SUPPORTED)) {
        return Optional.empty();
      }
      throw error;
    }
  }
}
