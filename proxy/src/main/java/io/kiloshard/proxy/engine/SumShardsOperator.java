package io.kiloshard.proxy.engine;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.engine.merge.Results;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.transport.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link SumShardsNode}. */
record SumShardsOperator(String measureSql, Operator input) implements Operator {
  private static final int MAX_REPLY_BYTES = 16 << 20;

  /** The JSON document of {@code measureSql}. */
  record Measurements(Map<String, Long> sums) {}

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    ShardGateway gateway = context.getGateway();
    var total = new Measurements(new HashMap<>());
    return Futures.mapConcurrently(
            gateway.getCatalog().shardIds(),
            shardId ->
                measureShard(gateway, shardId)
                    .thenApply(
                        measurements -> {
                          measurements.sums.forEach(
                              (key, value) ->
                                  total.sums.merge(
                                      key, value, key.startsWith("last_") ? Long::max : Long::sum));
                          return shardId;
                        }))
        .thenCompose(_ -> input.execute(context, appendSums(parameters, total)));
  }

  @Override
  public Explanation explain(ExplainContext context, Parameters parameters) {
    return input.explain(context, appendSums(parameters, new Measurements(Map.of())));
  }

  private CompletableFuture<Measurements> measureShard(ShardGateway gateway, int shardId) {
    return gateway
        .executeOnShard(shardId, ShardCall.ofText(ShardStatement.Access.READ, measureSql))
        .thenCompose(result -> Results.collectRows(result, MAX_REPLY_BYTES))
        .thenApply(
            result -> Json.decode(result.rows().decodeRows().getFirst()[0], Measurements.class));
  }

  private static Parameters appendSums(Parameters parameters, Measurements measurements) {
    return parameters.appendValue(Parameters.TEXT_FORMAT, Json.encode(measurements));
  }
}
