package io.kiloshard.proxy.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.RoutedCall;
import io.kiloshard.proxy.routing.RoutedStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.plan.Invalidation;
import io.kiloshard.sql.plan.RouteNode;
import io.kiloshard.sql.plan.ShardQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link RouteNode}. */
record RouteOperator(RouteNode node, int maxBytes) implements CursorOperator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return executeOnBucket(context, findBucket(parameters), createCall(context, parameters));
  }

  @Override
  public CompletableFuture<Optional<RoutedStatement>> routeStatement(
      QueryContext context, Parameters parameters) {
    int bucket = findBucket(parameters);
    ShardStatement statement = node.query().statement();
    if (bucket == BucketResolver.MANY_BUCKETS
        || bucket == BucketResolver.NO_BUCKET && statement.access() != Access.READ) {
      return NOT_ROUTED;
    }
    var call =
        new RoutedCall(
            bucket == BucketResolver.NO_BUCKET ? RoutedCall.ANY_SHARD : bucket,
            createCall(context, parameters),
            statement.effects().hasKeyedTarget());
    return CompletableFuture.completedFuture(
        RoutedStatement.createIfGroupable(List.of(call), context.getGateway().getCatalog()));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    int bucket = findBucket(parameters);
    ShardStatement statement = node.query().statement();
    var details = new ArrayList<>(List.of("Shard Query: " + statement.sql()));
    if (statement.effects().hasIncrements()) {
      details.add("Escrow: true");
    }
    if (node.invalidation() != null && !CompiledBinding.hasUnknownRows(parameters)) {
      var explain =
          new ShardCall(
              ShardStatement.of(
                  Access.READ,
                  "EXPLAIN (COSTS OFF) " + statement.sql(),
                  statement.parameterTypes()),
              parameters.withResultFormats());
      context
          .querySession(
              session ->
                  sendCall(session.getGateway().withoutValidation(), bucket, explain)
                      .thenCompose(result -> Results.collectRows(result, maxBytes)))
          .ifPresent(
              result -> {
                details.add("Shard Plan:");
                result
                    .rows()
                    .decodeRows()
                    .forEach(row -> details.add("  " + new String(row[0], UTF_8)));
              });
    }
    return new Explanation(
        bucket == BucketResolver.NO_BUCKET ? "Any Shard" : "Single Shard (bucket=" + bucket + ")",
        details,
        List.of());
  }

  @Override
  public boolean isPlainRead() {
    return node.query().statement().access() == Access.READ;
  }

  @Override
  public boolean canOpenCursor() {
    return !isPlainRead();
  }

  @Override
  public CompletableFuture<Result> openCursor(
      QueryContext context, Parameters parameters, int maxFetchBytes) {
    return executeOnBucket(
        context, findBucket(parameters), createCall(context, parameters).withFetchSize(0));
  }

  int findBucket(Parameters parameters) {
    return new BucketResolver(node.query().parameterTypes(), parameters)
        .findSingleBucket(node.query().buckets());
  }

  ShardCall createCall(QueryContext context, Parameters parameters) {
    ShardQuery query = node.query();
    Invalidation invalidation = node.invalidation();
    Parameters arguments = query.selectArguments(parameters);
    ShardCall call =
        invalidation == null
            ? new ShardCall(query.statement(), arguments)
            : invalidation.createCall(query.statement(), arguments);
    return call.withRouting(
        new BucketResolver(query.parameterTypes(), parameters).findKeyHash(node.singleKey()),
        !context.isSubstatement());
  }

  CompletableFuture<Result> executeOnBucket(QueryContext context, int bucket, ShardCall call) {
    if (context.getSubstituteShardId() >= 0) {
      return context.getGateway().executeOnShard(context.getSubstituteShardId(), call);
    }
    return sendCall(
        node.readsNoState() ? context.getDetachedGateway() : context.getGateway(), bucket, call);
  }

  /** Runs {@code call} on one bucket or, if it reads and needs no bucket, on any shard. */
  private static CompletableFuture<Result> sendCall(
      ShardGateway gateway, int bucket, ShardCall call) {
    if (bucket != BucketResolver.NO_BUCKET) {
      return gateway.execute(bucket, call);
    }
    return call.statement().access() == Access.READ
        ? gateway.executeOnAnyShard(call)
        : gateway.execute(Buckets.HOME_BUCKET, call);
  }
}
