package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The shard calls for an index that is being built or dropped concurrently. */
final class HiddenIndexes {
  private HiddenIndexes() {}

  /**
   * Makes the agent drop the index unless this call is repeated in time. A failure is ignored,
   * because a shard at bookkeeping version 3 lacks the function.
   */
  static CompletableFuture<Boolean> renewIndex(ShardGateway gateway, int shardId, TableName name) {
    ShardCall call =
        ShardCall.ofText(
                Access.MAINTENANCE, InternalCall.createSql("renew_index_build($1)"), name.toSql())
            .withWriteScope(WriteScope.EMPTY)
            .withEffects(Effects.READS_SETTINGS);
    return gateway
        .createBackgroundGateway()
        .executeOnShard(shardId, call)
        .handle((_, failure) -> failure == null);
  }

  static CompletableFuture<Result> dropIndex(ShardGateway gateway, int shardId, TableName name) {
    return gateway.executeOnShard(
        shardId,
        ShardCall.ofText(Access.MAINTENANCE, "DROP INDEX CONCURRENTLY IF EXISTS " + name.toSql())
            .withWriteScope(WriteScope.EMPTY));
  }

  /** The drop waits for open transactions, beyond the statement's timeouts and its cancellation. */
  static CompletableFuture<Result> dropInBackground(
      ShardGateway gateway, int shardId, TableName name) {
    return dropIndex(
        gateway.createBackgroundGateway().withSettings(Map.of("lock_timeout", "0")), shardId, name);
  }
}
