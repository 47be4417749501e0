package io.kiloshard.proxy.transaction;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.transport.CutReason;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot of a transaction above READ COMMITTED: a cut of all shards, or the snapshot of the
 * one shard that the transaction may then use. SERIALIZABLE always has the latter, which every
 * shard exports if the first query uses none.
 */
final class TransactionSnapshot {
  private static final int NO_SHARD = -1;

  private final ShardClient client;
  private final Isolation isolation;
  private @Nullable ShardStatement firstStatement;
  private @Nullable CompletableFuture<Cut> cut;
  private long cutId;

  /** Null unless the first query of a SERIALIZABLE transaction has used no shard. */
  private @Nullable SerializableSnapshots exports;

  private int localShardId = NO_SHARD;
  private boolean isReleased;

  TransactionSnapshot(ShardClient client, Isolation isolation) {
    this.client = client;
    this.isolation = isolation;
  }

  /** Returns 0 unless the snapshot is a cut. */
  long getCutId() {
    return exports != null && !exports.hasExport(localShardId) ? 0 : cutId;
  }

  /** Takes the snapshot for a statement that has used no shard. */
  CompletableFuture<?> takeCut(boolean isDeferrable) {
    if (localShardId != NO_SHARD || isReleased) {
      return CompletableFuture.allOf();
    }
    if (cut == null && isolation == Isolation.SERIALIZABLE) {
      cut =
          SerializableSnapshots.exportSnapshots(client, isDeferrable)
              .thenApply(
                  taken -> {
                    cutId = taken.cut().getId();
                    exports = taken;
                    return taken.cut();
                  });
    }
    if (cut == null || cut.isCompletedExceptionally()) {
      client.getView().recordCut(CutReason.REPEATABLE_READ);
      cut =
          CutCoordinator.of(client)
              .takeSharedCut(client::listOwnerShardIds)
              .thenApply(
                  taken -> {
                    cutId = taken.getId();
                    return taken;
                  });
    }
    return cut;
  }

  /**
   * Completes when {@code statement} may run on the shard.
   *
   * @param hasSavepoints whether the shard will run it in a subtransaction
   */
  CompletableFuture<?> admitStatement(
      int shardId, ShardStatement statement, boolean hasSavepoints) {
    boolean isTaken = cut != null || localShardId != NO_SHARD;
    if (isolation == Isolation.REPEATABLE_READ) {
      // The checks of a schema change must read the newest rows of all shards.
      if (statement.access().changesCatalog()
          && client.getView().getCatalog().shardIds().size() > 1) {
        throw SqlException.unsupported(
            "a schema change is not supported at isolation level repeatable read",
            "Use READ COMMITTED.");
      }
      if (!isTaken && statement.effects().hasFlag(Effects.Flag.LOCKS_EXCLUSIVELY)) {
        return admitExclusiveLock(shardId);
      }
      if (!isTaken && precedesSnapshot(statement, hasSavepoints)) {
        return CompletableFuture.allOf();
      }
      if (!isTaken) {
        firstStatement = statement;
      }
      if (cut != null || !isTaken && !CutHints.of(client).isLocalTransaction(statement)) {
        return takeCut(/* isDeferrable= */ false);
      }
    }
    if (localShardId != NO_SHARD && localShardId != shardId) {
      throw createSecondShardError();
    }
    if (cut != null && localShardId == NO_SHARD) {
      cut.thenAccept(taken -> taken.retainShards(List.of(shardId)));
    }
    localShardId = shardId;
    return CompletableFuture.allOf();
  }

  /**
   * Must precede each statement, because READ ONLY can make DEFERRABLE effective after the exports.
   */
  void discardUnusableExports(boolean isDeferrable) {
    if (exports != null && localShardId == NO_SHARD && exports.isDeferrable() != isDeferrable) {
      exports.cut().retainShards(List.of());
    }
  }

  /** Lets a transaction whose first request was refused start on another shard. */
  void forgetLocalShard() {
    localShardId = NO_SHARD;
  }

  void release(int shardCount) {
    if (!isReleased && cut != null) {
      cut.thenAccept(Cut::release);
      recordUse(shardCount > 1);
    }
    isReleased = true;
  }

  /** PostgreSQL imports no snapshot into a transaction that has an ID. */
  private CompletableFuture<?> admitExclusiveLock(int shardId) {
    if (client.getView().getCatalog().shardIds().size() > 1) {
      throw SqlException.unsupported(
          "at isolation level repeatable read, an ACCESS EXCLUSIVE lock cannot precede the first query",
          "Use LOCK TABLE ... IN EXCLUSIVE MODE, or a weaker mode.");
    }
    localShardId = shardId;
    return CompletableFuture.allOf();
  }

  /** A LOCK takes no snapshot, but PostgreSQL imports one only outside a subtransaction. */
  private static boolean precedesSnapshot(ShardStatement statement, boolean hasSavepoints) {
    boolean isLock = statement.effects().hasFlag(Effects.Flag.LOCKS_TABLES);
    // A lock with a table in its scope is part of a client's write, which does take the snapshot.
    if (isLock && hasSavepoints && WriteScope.EMPTY.equals(statement.writeScope())) {
      throw SqlException.unsupported(
          "at isolation level repeatable read, LOCK TABLE cannot follow SAVEPOINT before the first query",
          "Lock the tables before the first savepoint.");
    }
    return isLock && !hasSavepoints;
  }

  private SqlException createSecondShardError() {
    if (isolation == Isolation.SERIALIZABLE) {
      return SqlException.unsupported(
          "isolation level serializable is not supported across shards",
          "Use REPEATABLE READ, or keep the transaction within one shard key.");
    }
    recordUse(true);
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE, "the transaction's snapshot covers only one shard")
        .withHint("Retry the transaction. It then gets a snapshot of all shards.");
  }

  private void recordUse(boolean hasCrossedShards) {
    if (firstStatement != null) {
      CutHints.of(client).recordTransaction(firstStatement, hasCrossedShards);
    }
  }
}
