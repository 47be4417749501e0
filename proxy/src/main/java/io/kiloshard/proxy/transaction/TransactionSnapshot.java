package io.kiloshard.proxy.transaction;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.transport.CutReason;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.proxy.transport.ShardClient;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot of a transaction above READ COMMITTED. That of REPEATABLE READ is the state of all
 * shards at a timestamp, or else a cut. SERIALIZABLE has the snapshot of the one shard that it may
 * use, which every shard exports if the first query uses none.
 */
final class TransactionSnapshot {
  private static final int NO_SHARD = -1;

  private final ShardClient client;
  private final Isolation isolation;

  /** Completes when the snapshot is taken. Null while there is none, or only one shard's own. */
  private @Nullable CompletableFuture<?> taken;

  private @Nullable SnapshotRetention retention;
  private @Nullable Cut cut;

  /** Null unless the first query of a SERIALIZABLE transaction has used no shard. */
  private @Nullable SerializableSnapshots exports;

  private int localShardId = NO_SHARD;
  private boolean isReleased;

  TransactionSnapshot(ShardClient client, Isolation isolation) {
    this.client = client;
    this.isolation = isolation;
  }

  /** Returns 0 unless the shards import the snapshot. */
  long getCutId() {
    if (retention != null) {
      return retention.getId();
    }
    return cut == null || exports != null && !exports.hasExport(localShardId) ? 0 : cut.getId();
  }

  /** Takes the snapshot for a statement that has used no shard. */
  CompletableFuture<?> takeSnapshot(boolean isDeferrable) {
    if (localShardId != NO_SHARD || isReleased) {
      return CompletableFuture.allOf();
    }
    if (isolation == Isolation.REPEATABLE_READ) {
      return takeClusterSnapshot(() -> SnapshotRetention.takeSnapshotOnAnyShard(client));
    }
    if (taken == null) {
      taken =
          SerializableSnapshots.exportSnapshots(client, isDeferrable)
              .thenAccept(
                  exported -> {
                    cut = exported.cut();
                    exports = exported;
                  });
    }
    return taken;
  }

  /** Makes {@code timestamp} the snapshot. Fails unless every shard still has that state. */
  CompletableFuture<?> importSnapshot(long timestamp) {
    if (isolation != Isolation.REPEATABLE_READ || taken != null || localShardId != NO_SHARD) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION,
          "SET TRANSACTION SNAPSHOT must be called before any query, at isolation level repeatable read");
    }
    retention = SnapshotRetention.importSnapshot(client, timestamp);
    CompletableFuture<Boolean> isRetained = retention.retainAllShards();
    taken = isRetained;
    return isRetained.thenAccept(
        isComplete -> {
          if (!isComplete) {
            throw new SqlException(
                SqlState.SERIALIZATION_FAILURE, "a shard no longer has the requested snapshot");
          }
        });
  }

  private CompletableFuture<?> takeClusterSnapshot(
      Supplier<CompletableFuture<Optional<SnapshotRetention>>> retentionSource) {
    if (taken == null || taken.isCompletedExceptionally()) {
      taken =
          retentionSource
              .get()
              .thenCompose(
                  retained -> {
                    retention = retained.orElse(null);
                    return retained.isPresent() ? CompletableFuture.allOf() : takeCut();
                  });
    }
    return taken;
  }

  private CompletableFuture<Void> takeCut() {
    client.getView().recordCut(CutReason.REPEATABLE_READ);
    return CutCoordinator.of(client)
        .takeSharedCut(client::listOwnerShardIds)
        .thenAccept(shared -> cut = shared);
  }

  /**
   * Completes when {@code statement} may run on the shard.
   *
   * @param hasSavepoints whether the shard will run it in a subtransaction
   */
  CompletableFuture<?> admitStatement(
      int shardId, ShardStatement statement, boolean hasSavepoints) {
    boolean isTaken = taken != null || localShardId != NO_SHARD;
    if (isReleased) {
      return CompletableFuture.allOf();
    }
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
      if (taken != null || !isTaken && client.getView().getCatalog().shardIds().size() > 1) {
        return takeClusterSnapshot(() -> SnapshotRetention.takeSnapshot(client, shardId))
            .thenCompose(
                _ ->
                    retention == null
                        ? CompletableFuture.allOf()
                        : Futures.discardValue(retention.retainShard(shardId)));
      }
    }
    if (localShardId != NO_SHARD && localShardId != shardId) {
      throw createSecondShardError();
    }
    if (taken != null && localShardId == NO_SHARD) {
      taken.thenRun(() -> Objects.requireNonNull(cut).retainShards(List.of(shardId)));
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

  void release() {
    if (!isReleased && taken != null) {
      taken.thenRun(
          () -> {
            if (retention != null) {
              retention.release();
            } else if (cut != null) {
              cut.release();
            }
          });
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
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE, "the transaction's snapshot covers only one shard")
        .withHint("Retry the transaction. It then gets a snapshot of all shards.");
  }
}
