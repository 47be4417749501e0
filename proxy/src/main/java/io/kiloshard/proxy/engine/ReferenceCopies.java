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

  /** Excludes other writers from every copy, but not readers. */
  public static CompletableFuture<?> lockCopies(ShardGateway gateway, Table table) {
    return lockCopies(gateway, table, "SHARE ROW EXCLUSIVE");
  }

  /** All lockers queue on the first shard, so the other copies can be locked in parallel. */
  static CompletableFuture<?> lockCopies(ShardGateway gateway, Table table, String mode) {
    ShardCall call = createLockCall(table, mode);
    List<Integer> shardIds = gateway.getCatalog().shardIds();
    return gateway
        .executeOnShard(shardIds.getFirst(), call)
        .thenCompose(_ -> gateway.executeOnShards(shardIds.subList(1, shardIds.size()), call));
  }

  /**
   * Keeps the set of copies and their buckets fixed. A joining shard copies the table under a SHARE
   * lock on the first. Each shard registers all buckets as written, so no cutover falls between the
   * steps of the write, and the commit's fences cover every bucket.
   */
  static CompletableFuture<?> lockMembership(ShardGateway gateway, Table table) {
    return lockCopies(gateway, table, "ROW EXCLUSIVE");
  }

  private static ShardCall createLockCall(Table table, String mode) {
    ShardStatement lock =
        ShardStatement.ofTableWrite(
            table, "LOCK TABLE " + table.name().toSql() + " IN " + mode + " MODE");
    return new ShardCall(lock, Parameters.EMPTY)
        .withEffects(lock.effects().withFlags(Effects.Flag.LOCKS_TABLES));
  }
}
