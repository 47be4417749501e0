package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.sql.plan.BindActivityNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a {@link BindActivityNode}. */
record BindActivityOperator(BindActivityNode node, Operator input) implements Operator {
  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    return context
        .getActivity()
        .gatherActivity(node.sections())
        .thenCompose(
            snapshot ->
                readBatch(
                    snapshot,
                    () ->
                        input.execute(
                            avoidShards(context, snapshot.getMissingShardIds()),
                            parameters.appendValue(
                                Parameters.TEXT_FORMAT, snapshot.getDocument()))));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, parameters.appendValue(Parameters.TEXT_FORMAT, null));
  }

  private QueryContext avoidShards(QueryContext context, List<Integer> missingShardIds) {
    ShardGateway gateway = context.getGateway();
    if (!node.runsOnAnyShard() || !missingShardIds.contains(gateway.getHomeShardId())) {
      return context;
    }
    return gateway.getCatalog().shardIds().stream()
        .filter(shardId -> !missingShardIds.contains(shardId))
        .findFirst()
        .map(shardId -> SubstatementContext.createOnShard(context, shardId))
        .orElse(context);
  }

  private static CompletableFuture<Result> readBatch(
      ActivityAccess.Snapshot snapshot, Supplier<CompletableFuture<Result>> read) {
    return snapshot
        .runActions(read)
        .thenApply(
            result ->
                result.continuation() == null
                    ? result
                    : new Result(
                        result.rows(),
                        result.commandTag(),
                        new Remainder(snapshot, result.continuation())));
  }

  private record Remainder(ActivityAccess.Snapshot snapshot, Result.Continuation source)
      implements Result.Continuation {
    @Override
    public CompletableFuture<Result> fetchNext() {
      return readBatch(snapshot, source::fetchNext);
    }

    @Override
    public CompletableFuture<Result> fetchNext(long maxRowCount) {
      return readBatch(snapshot, () -> source.fetchNext(maxRowCount));
    }

    @Override
    public CompletableFuture<Void> close() {
      return source.close();
    }
  }
}
