package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.routing.RoutedStatement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link ChooseRouteNode}. */
record ChooseRouteOperator(
    RouteOperator route,
    DeferredOperator distributed,
    boolean hasRowSideEffects,
    boolean readsLatestRows,
    boolean readsSettings)
    implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    int bucket = route.findBucket(parameters);
    boolean isPartialFetch = context.getFetchSize() != QueryContext.ALL_ROWS;
    if (bucket == BucketResolver.MANY_BUCKETS) {
      return distributed
          .loadOperator(context)
          .thenCompose(
              operator ->
                  isPartialFetch && hasRowSideEffects
                      ? openLockingCursor(operator, context, parameters)
                      : mayOutlastInputs(context)
                              && operator instanceof ScatterOperator scatter
                              && scatter.returnsUnmergedRows(parameters)
                          ? scatter.openUnsortedCursor(context, parameters)
                          : operator.execute(context, parameters));
    }
    boolean fetchesOnDemand =
        isPartialFetch && (hasRowSideEffects || readsLatestRows) || mayOutlastInputs(context);
    ShardCall call = route.createCall(context, parameters);
    return route.executeOnBucket(
        context, bucket, fetchesOnDemand ? call.withFetchSize(context.getFetchSize()) : call);
  }

  @Override
  public CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    return route.routeStatement(context, parameters);
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return (route.findBucket(parameters) == BucketResolver.MANY_BUCKETS
            ? distributed.getOperator(context)
            : route)
        .explain(context, parameters);
  }

  /**
   * Tests for a cursor whose rows can depend on the transaction's next statements. Fetching on
   * demand pins a backend, so it is not done for a driver's read of only the first row, nor for
   * settings unless the cursor is opened without a fetch.
   */
  private boolean mayOutlastInputs(QueryContext context) {
    long fetchSize = context.getFetchSize();
    return (readsLatestRows && fetchSize != 1 && fetchSize != QueryContext.ALL_ROWS
            || readsSettings && fetchSize == 0)
        && context.getGateway().findAutocommitSession().isEmpty();
  }

  /** Leaves no row locked before the client has fetched it, or fails with 0A000. */
  private CompletableFuture<Result> openLockingCursor(
      Operator operator, QueryContext context, Parameters parameters) {
    if (operator instanceof ScatterOperator scatter && scatter.canFetchOnDemand(parameters)) {
      return scatter.openUnsortedCursor(context, parameters);
    }
    long fetchSize = context.getFetchSize();
    if (fetchSize == 0) {
      return operator instanceof CursorOperator cursor && cursor.canOpenCursor()
          ? cursor.openCursor(context, parameters, route.maxBytes())
          : failedFuture(new PartialFetchException());
    }
    return operator
        .execute(context, parameters)
        .thenCompose(result -> WholeFetch.collectRows(result, fetchSize, route.maxBytes()));
  }
}
