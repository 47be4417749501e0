package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.plan.Invalidation;
import io.kiloshard.sql.plan.Route;
import io.kiloshard.sql.planner.CacheablePagePlanner;
import io.kiloshard.sql.planner.DistributedPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A statement that runs unchanged on one shard whenever its parameters confine it to one bucket.
 * Its distributed plan is made when an execution first needs it. Thread-safe.
 */
final class RoutedQuery implements PreparedQuery {
  private final Analysis analysis;
  private final Description description;
  private final BucketConstraint buckets;
  private final BucketConstraint.@Nullable Key singleKey;
  private final ShardStatement statement;
  private final Invalidation invalidation;
  private final boolean readsNoState;

  /** Whether evaluating a row takes a lock or changes a sequence, which rules out reading ahead. */
  private final boolean hasRowSideEffects;

  private final IntermediateMemory memory;
  private volatile @Nullable DistributedQuery distributedQuery;

  RoutedQuery(Analysis analysis, Description description, IntermediateMemory memory) {
    this.analysis = analysis;
    this.description = description;
    this.memory = memory;
    Route route = Route.planRoute(analysis);
    buckets = route.buckets();
    singleKey = new EffectAnalyzer(analysis).findSingleKey();
    invalidation = Invalidation.planInvalidation(analysis, description);
    String sql = analysis.sql().substring(0, analysis.root().getStatement().span().end());
    statement =
        invalidation.createStatement(
            route.access(),
            analysis.writes().isEmpty() ? analysis.sql() : sql,
            description.parameterTypes());
    readsNoState = analysis.readsNoState();
    hasRowSideEffects = analysis.writes().isEmpty() && route.access() != ShardStatement.Access.READ;
  }

  @Override
  public Description getDescription() {
    return description;
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    ShardGateway gateway = context.getGateway();
    int bucket = findBucket(parameters);
    boolean fetchesOnDemand = hasRowSideEffects && context.getFetchSize() != QueryContext.ALL_ROWS;
    if (bucket == BucketResolver.MANY_BUCKETS) {
      return planDistributed(context)
          .thenCompose(
              query ->
                  fetchesOnDemand
                      ? LockingCursor.openCursor(query, context, parameters)
                      : query.execute(context, parameters));
    }
    ShardCall call =
        invalidation
            .createCall(statement, parameters)
            .withRouting(
                new BucketResolver(description.parameterTypes(), parameters).findKeyHash(singleKey),
                !context.isSubstatement());
    return executeOnBucket(
        readsNoState ? detachGateway(gateway) : gateway,
        bucket,
        fetchesOnDemand ? call.withFetchSize(context.getFetchSize()) : call);
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    ShardGateway gateway = context.getGateway();
    int bucket = findBucket(parameters);
    if (bucket == BucketResolver.MANY_BUCKETS) {
      return planDistributed(context).thenApply(query -> query.explain(gateway, parameters));
    }
    var explain =
        ShardStatement.of(
            ShardStatement.Access.READ,
            "EXPLAIN (COSTS OFF) " + statement.sql(),
            statement.parameterTypes());
    return executeOnBucket(gateway, bucket, new ShardCall(explain, parameters.withResultFormats()))
        .thenCompose(result -> Results.collectRows(result, memory.getMaxStatementBytes()))
        .thenApply(
            result -> {
              var lines =
                  new ArrayList<>(
                      List.of(
                          formatRoute(bucket),
                          "  Shard Query: " + statement.sql(),
                          "  Shard Plan:"));
              result
                  .rows()
                  .decodeRows()
                  .forEach(row -> lines.add("    " + new String(row[0], UTF_8)));
              return lines;
            });
  }

  /** Runs {@code call} on one bucket or, if it reads and needs no bucket, on any shard. */
  static CompletableFuture<Result> executeOnBucket(
      ShardGateway gateway, int bucket, ShardCall call) {
    if (bucket != BucketResolver.NO_BUCKET) {
      return gateway.execute(bucket, call);
    }
    return call.statement().access() == ShardStatement.Access.READ
        ? gateway.executeOnAnyShard(call)
        : gateway.execute(Buckets.HOME_BUCKET, call);
  }

  /**
   * Returns a gateway for a statement that reads no row. It must not become the one shard of a
   * REPEATABLE READ transaction, but it must see the transaction's own DDL and share its locks.
   */
  static ShardGateway detachGateway(ShardGateway gateway) {
    return gateway.hasWritten() ? gateway : gateway.withoutTransaction();
  }

  static String formatRoute(int bucket) {
    return bucket == BucketResolver.NO_BUCKET
        ? "Any Shard"
        : "Single Shard (bucket=" + bucket + ")";
  }

  private int findBucket(Parameters parameters) {
    return new BucketResolver(description.parameterTypes(), parameters).findSingleBucket(buckets);
  }

  /**
   * Sessions do not share an unfinished plan, since its failure may be particular to one of them.
   */
  private CompletableFuture<DistributedQuery> planDistributed(QueryContext context) {
    DistributedQuery planned = distributedQuery;
    if (planned != null) {
      return completedFuture(planned);
    }
    var describer = new ShardDescriber(detachGateway(context.getGateway()));
    return PlanningTasks.runOffLoop(
            context,
            () ->
                new DistributedQuery(
                    DistributedPlanner.planStatement(analysis, description, describer),
                    memory,
                    CacheablePagePlanner.planPage(analysis, description.parameterTypes())))
        .whenComplete((query, _) -> distributedQuery = query);
  }
}
