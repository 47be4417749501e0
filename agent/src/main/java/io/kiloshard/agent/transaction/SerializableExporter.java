package io.kiloshard.agent.transaction;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.Outcome;
import io.kiloshard.agent.isolation.IsolationHost.SnapshotLease;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardStatement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Exports snapshots for SERIALIZABLE transactions that have not chosen their shard. PostgreSQL
 * imports those only from another such transaction, so each needs a backend. Confined to the event
 * loop.
 */
final class SerializableExporter {
  private static final ShardStatement BEGIN =
      Command.createStatement("BEGIN ISOLATION LEVEL SERIALIZABLE, READ WRITE");
  private static final ShardStatement BEGIN_DEFERRABLE =
      Command.createStatement("BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE");
  private static final ShardStatement EXPORT =
      Command.createStatement("SELECT pg_catalog.pg_export_snapshot()");
  private static final ShardStatement ROLLBACK = Command.createStatement("ROLLBACK");

  /** The importing transactions need backends of the same quota. */
  private static final int MAX_CONNECTIONS_DIVISOR = 6;

  private final BackendPool pool;
  private final BucketGate gate;
  private final int maxExportCount;
  private int exportCount;

  SerializableExporter(BackendPool pool, BucketGate gate, int maxConnections) {
    this.pool = pool;
    this.gate = gate;
    maxExportCount = maxConnections / MAX_CONNECTIONS_DIVISOR;
  }

  /** Never waits for another transaction's backend, since the reader holds some on other shards. */
  CompletableFuture<SnapshotLease> leaseSnapshot(boolean isDeferrable) {
    if (exportCount == maxExportCount || pool.isExhausted(Purpose.READING)) {
      return CompletableFuture.failedFuture(
          new SqlException(SqlState.OVERLOADED, "no backend is free to export a snapshot"));
    }
    exportCount++;
    return pool.acquireBackend(Purpose.READING, BackendPool.SUPERUSER_SETTINGS)
        .whenComplete((_, failure) -> exportCount -= failure == null ? 0 : 1)
        .thenApply(backend -> new Lease(backend, isDeferrable));
  }

  private final class Lease implements SnapshotLease {
    private final Backend backend;
    private final boolean isDeferrable;
    private final BucketGate.Ticket ticket = gate.openTransaction(true, BucketSet.EMPTY);
    private CompletableFuture<?> exchange = CompletableFuture.allOf();
    private boolean hasEnded;

    Lease(Backend backend, boolean isDeferrable) {
      this.isDeferrable = isDeferrable;
      this.backend = backend;
    }

    @Override
    public CompletableFuture<String> exportSnapshot() {
      var export = new Command(EXPORT);
      CompletableFuture<Outcome> exported =
          backend.runCancellableExchange(
              List.of(new Command(isDeferrable ? BEGIN_DEFERRABLE : BEGIN), export));
      exchange = exported;
      return exported.thenApply(
          outcome -> {
            if (outcome.error() != null) {
              throw outcome.error();
            }
            return export.getFirstValue();
          });
    }

    @Override
    public boolean predatesActivation(BucketSet buckets) {
      return ticket.predatesActivation(buckets);
    }

    @Override
    public boolean maySeeForeignRows() {
      return ticket.maySeeForeignRows();
    }

    @Override
    public void endExport() {
      if (!hasEnded) {
        hasEnded = true;
        if (isDeferrable && !exchange.isDone()) {
          // It may be waiting for a serializable writer.
          backend.cancelExchange();
        }
        exchange.whenComplete((_, _) -> releaseBackend());
      }
    }

    @Override
    public void release() {
      ticket.release();
      endExport();
    }

    private void releaseBackend() {
      (backend.isInTransaction()
              ? backend.runCommands(List.of(new Command(ROLLBACK)))
              : CompletableFuture.allOf())
          .thenRun(
              () -> {
                exportCount--;
                pool.releaseBackend(Purpose.READING, backend);
              });
    }
  }
}
