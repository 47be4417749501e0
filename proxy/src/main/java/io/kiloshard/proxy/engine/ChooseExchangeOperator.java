package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.exchange.BroadcastLimitException;
import io.kiloshard.proxy.engine.exchange.SizeEstimator;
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
  private static final int LIMIT_TO_THRESHOLD_RATIO = 2;

  /** An execution whose estimate was too low. */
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
                  : executeInput(context, parameters, byteCount);
            });
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    long byteCount =
        CompiledBinding.hasUnknownRows(parameters)
            ? 0
            : node.probes().stream()
                .mapToLong(probe -> context.estimateBytes(probe, parameters))
                .sum();
    return (isLarge(byteCount) ? planExchange(context, parameters, false).orElse(input) : input)
        .explain(context, parameters);
  }

  static CompletableFuture<Long> estimateBytes(
      QueryContext context, ShardQuery query, Parameters parameters) {
    return SizeEstimator.estimateBytes(context.getDetachedGateway(), query, parameters);
  }

  private boolean isLarge(long estimatedBytes) {
    return estimatedBytes > engine.getMaxIntermediateBytes() / LIMIT_TO_THRESHOLD_RATIO
        || lastOverflow
            .filter(overflow -> Environment.getNanos() - overflow.expiryNanos() < 0)
            .filter(overflow -> estimatedBytes >= overflow.estimatedBytes())
            .isPresent();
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
              if (estimatedBytes > 0) {
                lastOverflow =
                    Optional.of(
                        new Overflow(
                            estimatedBytes, Environment.getNanos() + OVERFLOW_MEMORY_NANOS));
              }
              return executeExchange(context, parameters, false, () -> failedFuture(failure));
            });
  }

  /** Runs {@code fallback} if the statement has no exchange plan. */
  private CompletableFuture<Result> executeExchange(
      QueryContext context,
      Parameters parameters,
      boolean avoidsBroadcasts,
      Supplier<CompletableFuture<Result>> fallback) {
    return engine
        .runPlanner(context, session -> planExchange(session, parameters, avoidsBroadcasts))
        .thenCompose(
            plan ->
                plan.isEmpty()
                    ? fallback.get()
                    : completedFuture(plan.get())
                        .thenCompose(exchange -> exchange.execute(context, parameters))
                        .exceptionallyCompose(
                            failure ->
                                !avoidsBroadcasts
                                        && SqlException.from(failure)
                                            instanceof BroadcastLimitException
                                    ? executeExchange(
                                        context, parameters, true, () -> failedFuture(failure))
                                    : failedFuture(failure)));
  }

  private Optional<Operator> planExchange(
      ExplainContext context, Parameters parameters, boolean avoidsBroadcasts) {
    var estimates = new HashMap<String, Long>();
    var costs =
        new ChooseExchangeNode.Costs(
            query ->
                estimates.computeIfAbsent(
                    query.statement().sql(), _ -> context.estimateBytes(query, parameters)),
            avoidsBroadcasts ? 0 : engine.getExchangeLimits().getBroadcastBytes());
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
