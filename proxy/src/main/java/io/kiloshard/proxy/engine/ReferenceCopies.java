package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs statements on the copies of a reference table, inside a transaction. */
public final class ReferenceCopies {
  private ReferenceCopies() {}

  /**
   * Excludes other writers from every copy, but not readers. All writers queue on the first shard,
   * so the other copies can be locked in parallel without a deadlock.
   */
  public static CompletableFuture<?> lockCopies(ShardGateway gateway, Table table) {
    String sql = "LOCK TABLE " + table.name().toSql() + " IN SHARE ROW EXCLUSIVE MODE";
    ShardStatement lock = ShardStatement.ofTableWrite(table, sql);
    var call =
        new ShardCall(lock, Parameters.EMPTY)
            .withEffects(lock.effects().withFlags(Effects.Flag.LOCKS_TABLES));
    List<Integer> shardIds = gateway.getCatalog().shardIds();
    return gateway
        .executeOnShard(shardIds.getFirst(), call)
        .thenCompose(_ -> gateway.executeOnShards(shardIds.subList(1, shardIds.size()), call));
  }
}
