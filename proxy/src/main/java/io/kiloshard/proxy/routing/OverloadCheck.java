package io.kiloshard.proxy.routing;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.ClientPools;
import io.kiloshard.proxy.transport.LoadShedder;
import io.kiloshard.proxy.transport.ShardClient;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a statement with 53300 before its first request, if a shard that it needs is overloaded
 * or slow. See journal/overload.md and journal/slow-shard-share.md.
 *
 * @param poolMember null in a gateway without a client
 */
record OverloadCheck(
    ShardClient client,
    ClientPools.@Nullable Member poolMember,
    StatementState statement,
    @Nullable Transaction transaction) {

  /** Must precede each request. */
  void admitRequest(int shardId) {
    checkShard(shardId);
    if (statement.cancellation == null) {
      statement.contactedShardIds.set(shardId);
      if (poolMember != null) {
        client.recordPoolRequest(poolMember, shardId);
      }
    }
  }

  /** Fails all parts of a scatter before they are sent if one of their shards is overloaded. */
  void checkScatter(BucketSet buckets) {
    for (Assignment part : client.getView().getRouting().assignBuckets(buckets)) {
      if (isRejectable() && !client.getLoadShedder().admitsScatter(part.shardId())) {
        rejectAsOverloaded(part.shardId());
      }
      checkShard(part.shardId());
    }
  }

  void checkSlowShard(int shardId) {
    if (poolMember != null && isRejectable() && !client.admitsPoolRequest(poolMember, shardId)) {
      statement.cancellation =
          new SqlException(
                  SqlState.OVERLOADED,
                  "shard " + shardId + " is slow, and too many statements wait for it")
              .withHint("The statement was not applied. Retry it later.");
    }
  }

  void recordPartError(int shardId, SqlException error) {
    if (statement.cancellation == null
        && error.hasSqlState(SqlState.OVERLOADED)
        && statement.transactionWriteCount == 0) {
      client.getLoadShedder().recordRejectedScatter(shardId);
    }
  }

  private void checkShard(int shardId) {
    if (isRejectable() && !client.admitsStatement(shardId)) {
      rejectAsOverloaded(shardId);
    }
    checkSlowShard(shardId);
  }

  /** A later rejection would waste the work that the statement or its transaction has done. */
  private boolean isRejectable() {
    return statement.contactedShardIds.isEmpty()
        && statement.cancellation == null
        && (transaction == null || !transaction.hasWritten());
  }

  private void rejectAsOverloaded(int shardId) {
    statement.cancellation = LoadShedder.createOverloadError("shard " + shardId + " or its agent");
  }
}
