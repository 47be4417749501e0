package io.kiloshard.proxy.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Names user-defined types, whose OIDs are valid only on the home bucket's shard. */
public final class UserTypeNames {
  private static final String QUERY =
      "SELECT pg_catalog.json_agg(pg_catalog.format_type(oid, -1)) FROM pg_catalog.unnest($1::oid[]) oid";

  private UserTypeNames() {}

  /** Returns the name for each index of {@code typeOids} that holds a user-defined type. */
  public static CompletableFuture<Map<Integer, String>> queryNames(
      QueryContext context, int[] typeOids) {
    if (Arrays.stream(typeOids).noneMatch(TypeOids::isUserDefined)) {
      return completedFuture(Map.of());
    }
    return queryAllNames(context, typeOids)
        .thenApply(
            names ->
                IntStream.range(0, typeOids.length)
                    .filter(index -> TypeOids.isUserDefined(typeOids[index]))
                    .boxed()
                    .collect(Collectors.toMap(index -> index, names::get)));
  }

  /** Returns the name of each of {@code typeOids}. Built-in types do not need the home shard. */
  public static CompletableFuture<List<String>> queryAllNames(
      QueryContext context, int[] typeOids) {
    if (typeOids.length == 0) {
      return completedFuture(List.of());
    }
    String oids =
        Arrays.stream(typeOids).mapToObj(Integer::toUnsignedString).collect(joining(",", "{", "}"));
    ShardCall call = ShardCall.ofCatalogRead(QUERY, oids);
    // Only its own DDL makes the transaction necessary, which REPEATABLE READ confines to one
    // shard.
    ShardGateway gateway = context.getGateway();
    ShardGateway detached = gateway.withoutTransaction();
    ShardGateway reader =
        gateway.getCatalog().version() == detached.getCatalog().version() ? detached : gateway;
    return (Arrays.stream(typeOids).anyMatch(TypeOids::isUserDefined)
            ? reader.executeOnShard(gateway.getHomeShardId(), call)
            : reader.executeOnAnyShard(call))
        .thenApply(
            result ->
                List.of(Json.decode(result.rows().decodeRows().getFirst()[0], String[].class)));
  }
}
