package io.kiloshard.proxy.engine.unique;

import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.routing.ShardGateway;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * A claim that is committed before its row, which is inserted only while {@code token} is not
 * revoked.
 */
record PendingClaim(ClaimStore store, UUID digest, String shardKey, long token) {
  /** Returns false if the key already has a claim. */
  CompletableFuture<Boolean> tryInsert(ShardGateway gateway) {
    return sendStatement(gateway, store.insertPendingClaim)
        .thenApply(result -> result.getAffectedRowCount() == 1);
  }

  /** Leaves a claim that another writer has taken over. */
  CompletableFuture<Result> deleteClaim(ShardGateway gateway) {
    return sendStatement(gateway, store.deletePendingClaim);
  }

  private CompletableFuture<Result> sendStatement(ShardGateway gateway, ShardStatement statement) {
    return ClaimStore.executeOnClaim(gateway, statement, digest, shardKey, Long.toString(token));
  }
}
