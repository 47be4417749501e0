package io.kiloshard.proxy.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.proxy.transaction.SnapshotRetention;
import io.kiloshard.proxy.transport.ShardClient;
import io.kiloshard.sql.command.ReplicationCommand.SnapshotAction;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots at the consistent points of one session's new slots. Such a snapshot is the state
 * of all shards at a timestamp, so any proxy can import it while its exporter retains it.
 */
public final class SlotSnapshots {
  /** A move's step, DDL or a restart can make a shard refuse a timestamp. */
  private static final int MAX_ATTEMPT_COUNT = 50;

  private static final long RETRY_MILLIS = 100;

  private final Session session;
  private final ShardClient client;
  private @Nullable SnapshotRetention export;

  public SlotSnapshots(Session session) {
    this.session = session;
    client = session.getServices().shardClient();
  }

  /** Throws unless the session's transaction allows a new slot with {@code action}. */
  public void checkAction(SnapshotAction action) {
    if (action == SnapshotAction.USE) {
      session.getTransaction().checkSnapshotImport("CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use')");
    } else if (action == SnapshotAction.EXPORT
        ? session.isInTransactionBlock()
        : session.getGateway().hasWritten()) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION,
          "CREATE_REPLICATION_SLOT must not be called inside this transaction");
    }
  }

  /**
   * Exports or uses a snapshot, and returns its timestamp, which is at least {@code minTimestamp}.
   */
  public CompletableFuture<Long> takeSnapshot(SnapshotAction action, long minTimestamp) {
    CompletableFuture<Long> exported = exportSnapshot(minTimestamp, 1);
    return action == SnapshotAction.EXPORT
        ? exported
        : exported
            .thenCompose(
                timestamp ->
                    session.getTransaction().importSnapshot(timestamp).thenApply(_ -> timestamp))
            .whenComplete((_, _) -> releaseExport());
  }

  public void releaseExport() {
    if (export != null) {
      export.release();
      export = null;
    }
  }

  CompletableFuture<?> importSnapshot(String name) {
    session.getTransaction().checkSnapshotImport("SET TRANSACTION SNAPSHOT");
    return session
        .getTransaction()
        .importSnapshot(session.getServices().slots().parseSnapshotName(name));
  }

  private CompletableFuture<Long> exportSnapshot(long minTimestamp, int attemptCount) {
    session.checkNotCancelled();
    return SnapshotRetention.takeSnapshot(client, client.chooseShard())
        .thenCompose(
            taken -> {
              export = taken.orElse(null);
              return taken.isEmpty() || taken.get().getTimestamp() < minTimestamp
                  ? completedFuture(0L)
                  : taken
                      .get()
                      .retainAllShards()
                      .thenApply(isRetained -> isRetained ? taken.get().getTimestamp() : 0L);
            })
        .thenCompose(
            timestamp -> {
              if (timestamp != 0) {
                return completedFuture(timestamp);
              }
              releaseExport();
              if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new SqlException(
                        SqlState.UNAVAILABLE,
                        "the shards cannot provide a snapshot at one timestamp")
                    .withHint(
                        "That needs all shards, the cluster clock, and no attached PostgreSQL. The option SNAPSHOT 'nothing' needs only the shards.");
              }
              return client
                  .scheduleDelay(RETRY_MILLIS)
                  .thenCompose(_ -> exportSnapshot(minTimestamp, attemptCount + 1));
            });
  }
}
