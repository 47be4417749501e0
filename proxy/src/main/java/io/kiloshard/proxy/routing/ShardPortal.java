package io.kiloshard.proxy.routing;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.Futures;
import java.util.concurrent.CompletableFuture;

/** The unread rows of a statement, held by a portal in a shard's transaction. */
record ShardPortal(
    SessionGateway session, Transaction transaction, int shardId, int portalId, int rowLimit)
    implements Result.Continuation {

  @Override
  public CompletableFuture<Result> fetchNext() {
    return fetchNext(Long.MAX_VALUE);
  }

  @Override
  public CompletableFuture<Result> fetchNext(long maxRowCount) {
    int fetchLimit = rowLimit == 0 ? 0 : Math.clamp(maxRowCount, 1, Integer.MAX_VALUE);
    StatementState statement = session.getStatement();
    SqlException cancellation = statement.cancellation;
    if (cancellation != null) {
      return close().thenCompose(_ -> CompletableFuture.failedFuture(cancellation));
    }
    statement.contactedShardIds.set(shardId);
    return transaction
        .sendFetch(
            new ShardRequest.Fetch(
                shardId, transaction.getId(), portalId, fetchLimit, statement.queryId))
        .thenApply(
            reply ->
                switch (reply) {
                  case ShardReply.Completed completed ->
                      session.convertReply(transaction, shardId, rowLimit, completed);
                  case ShardReply.Failed failed when !failed.isOutcomeUnknown() ->
                      throw statement.translateError(failed.error());
                  default -> throw transaction.recordLostShard(shardId);
                });
  }

  @Override
  public CompletableFuture<Void> close() {
    return Futures.discardValue(
        session
            .getClient()
            .sendRequest(new ShardRequest.ClosePortal(shardId, transaction.getId(), portalId)));
  }
}
