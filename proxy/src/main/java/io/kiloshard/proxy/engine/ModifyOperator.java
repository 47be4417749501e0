package io.kiloshard.proxy.engine;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.sql.plan.ShardQuery;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link ModifyNode}. */
record ModifyOperator(ShardQuery query) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return scatterAtomically(
        context,
        resolveBuckets(parameters),
        new ShardCall(query.statement(), query.selectArguments(parameters)));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    BucketSet buckets = resolveBuckets(parameters);
    return Explanation.ofLeaf(
        "Modify "
            + ScatterOperator.formatBuckets(buckets, ScatterOperator.countShards(context, buckets)),
        "Shard Query: " + query.statement().sql());
  }

  static CompletableFuture<Result> scatterAtomically(
      QueryContext context, BucketSet buckets, ShardCall call) {
    return context
        .getGateway()
        .runAtomically(
            gateway ->
                gateway
                    .scatterCall(buckets, _ -> call)
                    .thenApply(
                        replies ->
                            Results.concatenate(
                                replies.stream().map(ShardResult::result).toList())));
  }

  private BucketSet resolveBuckets(Parameters parameters) {
    return new BucketResolver(query.parameterTypes(), parameters).resolveNonEmpty(query.buckets());
  }
}
