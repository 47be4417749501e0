package io.kiloshard.proxy.engine;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.engine.bucket.BucketResolver;
import io.kiloshard.proxy.engine.bucket.KeyPruner;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.sql.plan.ShardQuery;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs a {@link ModifyNode}. */
record ModifyOperator(ShardQuery query) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    Parameters arguments = query.selectArguments(parameters);
    KeyPruner pruner = KeyPruner.createPruner(query, parameters);
    return scatterAtomically(
        context,
        resolveBuckets(parameters),
        share -> new ShardCall(query.statement(), pruner.pruneKeys(arguments, share)));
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
      QueryContext context, BucketSet buckets, Function<BucketSet, ShardCall> callFactory) {
    return context
        .getGateway()
        .runAtomically(
            gateway ->
                gateway
                    .scatterCall(buckets, callFactory)
                    .thenApply(
                        replies ->
                            Results.concatenate(
                                replies.stream().map(ShardResult::result).toList())));
  }

  private BucketSet resolveBuckets(Parameters parameters) {
    return new BucketResolver(query.parameterTypes(), parameters).resolveNonEmpty(query.buckets());
  }
}
