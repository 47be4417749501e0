package io.kiloshard.proxy.routing;

import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.WriteScope;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lets a transaction pass values that have outlived their constraint to any shard. */
public final class CheckSuspension {
  private static final ShardCall SUSPEND =
      ShardCall.ofText(Access.DDL, InternalCall.createSql("suspend_value_checks()"))
          .withWriteScope(WriteScope.EMPTY);

  private CheckSuspension() {}

  /**
   * Each call locks its shard's catalog, so the first member comes first, as in a schema change.
   */
  public static CompletableFuture<?> suspendChecks(ShardGateway transaction) {
    List<Integer> shardIds = transaction.getCatalog().shardIds();
    return transaction
        .executeOnShard(shardIds.getFirst(), SUSPEND)
        .thenCompose(
            _ -> transaction.executeOnShards(shardIds.subList(1, shardIds.size()), SUSPEND));
  }
}
