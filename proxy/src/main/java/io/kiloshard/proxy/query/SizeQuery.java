package io.kiloshard.proxy.query;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.gateway.Futures;
import io.kiloshard.proxy.gateway.ShardGateway;
import io.kiloshard.proxy.merge.Results;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Supplies the last parameter of {@code query}: each relation's sizes, summed over all shards. */
record SizeQuery(PreparedQuery query) implements PreparedQuery {
  private static final int MAX_REPLY_BYTES = 16 << 20;

  /** The JSON document of {@code kiloshard.measure_sizes}. */
  record Sizes(Map<String, Long> bytes) {}

  @Override
  public Description getDescription() {
    Description full = query.getDescription();
    return new Description(
        Arrays.copyOf(full.parameterTypes(), full.parameterTypes().length - 1), full.fields());
  }

  @Override
  public CompletableFuture<Result> execute(QueryContext context, Parameters parameters) {
    ShardGateway gateway = context.getGateway();
    var total = new Sizes(new HashMap<>());
    return Futures.mapConcurrently(
            gateway.getCatalog().shardIds(),
            shardId ->
                measureSizes(gateway, shardId)
                    .thenApply(
                        sizes -> {
                          sizes.bytes.forEach(
                              (key, byteCount) -> total.bytes.merge(key, byteCount, Long::sum));
                          return shardId;
                        }))
        .thenCompose(_ -> query.execute(context, appendSizes(parameters, total)));
  }

  @Override
  public CompletableFuture<List<String>> explain(QueryContext context, Parameters parameters) {
    return query.explain(context, appendSizes(parameters, new Sizes(Map.of())));
  }

  private static CompletableFuture<Sizes> measureSizes(ShardGateway gateway, int shardId) {
    return gateway
        .executeOnShard(
            shardId,
            ShardCall.ofText(ShardStatement.Access.READ, "SELECT kiloshard.measure_sizes()"))
        .thenCompose(result -> Results.collectRows(result, MAX_REPLY_BYTES))
        .thenApply(result -> Json.decode(result.rows().decodeRows().getFirst()[0], Sizes.class));
  }

  private static Parameters appendSizes(Parameters parameters, Sizes sizes) {
    return parameters.appendValue(Parameters.TEXT_FORMAT, Json.encode(sizes));
  }
}
