package io.kiloshard.agent.transaction;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.isolation.IsolationHost.SnapshotLease;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Exports snapshots for SERIALIZABLE transactions that have not chosen their shard. PostgreSQL
 * imports those only from another such transaction, so each snapshot needs a backend. Confined to
 * the event loop.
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

  /**
   * Below the time for which a proxy waits. Idle transactions can hold their exports for longer.
   */
  private static final long QUEUE_TIMEOUT_MILLIS = 250;

  private final BackendPool pool;
  private final BucketGate gate;
  private final ScheduledExecutorService eventLoop;
  private final int maxExportCount;
  private int exportCount;

  /** At most one of each kind, which all readers share that arrive before it has a backend. */
  private final List<Export> queuedExports = new ArrayList<>();

  SerializableExporter(
      BackendPool pool, BucketGate gate, ScheduledExecutorService eventLoop, int maxConnections) {
    this.pool = pool;
    this.gate = gate;
    this.eventLoop = eventLoop;
    maxExportCount = maxConnections / MAX_CONNECTIONS_DIVISOR;
  }

  /**
   * Waits only briefly for another export's backend, since the reader holds some on other shards.
   */
  CompletableFuture<SnapshotLease> leaseSnapshot(boolean isDeferrable) {
    if (pool.isExhausted(Purpose.READING)) {
      return CompletableFuture.failedFuture(createOverloadError());
    }
    Export export =
        queuedExports.stream()
            .filter(queued -> queued.isDeferrable == isDeferrable)
            .findFirst()
            .orElse(null);
    if (export == null) {
      export = new Export(isDeferrable);
      queuedExports.add(export);
      if (exportCount == maxExportCount) {
        eventLoop.schedule(export::failIfQueued, QUEUE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
    CompletableFuture<SnapshotLease> lease = export.addReader();
    startQueuedExports();
    return lease;
  }

  private void startQueuedExports() {
    while (exportCount < maxExportCount && !queuedExports.isEmpty()) {
      queuedExports.removeFirst().acquireBackend();
    }
  }

  private static SqlException createOverloadError() {
    return new SqlException(SqlState.OVERLOADED, "no backend is free to export a snapshot");
  }

  /** One exporting transaction. */
  private final class Export {
    final boolean isDeferrable;
    private final CompletableFuture<Backend> acquisition = new CompletableFuture<>();
    private @Nullable CompletableFuture<String> snapshotName;
    private int readerCount;

    Export(boolean isDeferrable) {
      this.isDeferrable = isDeferrable;
    }

    /** The ticket must precede the snapshot, which an earlier reader may ask for. */
    CompletableFuture<SnapshotLease> addReader() {
      readerCount++;
      var lease = new Lease(this, gate.openTransaction(true, BucketSet.EMPTY));
      return acquisition.handle(
          (_, failure) -> {
            if (failure != null) {
              lease.ticket.release();
              throw SqlException.from(failure);
            }
            return lease;
          });
    }

    void failIfQueued() {
      if (queuedExports.remove(this)) {
        acquisition.completeExceptionally(createOverloadError());
      }
    }

    void acquireBackend() {
      exportCount++;
      pool.acquireBackend(Purpose.READING, BackendPool.SUPERUSER_SETTINGS)
          .whenComplete(
              (backend, failure) -> {
                if (failure == null) {
                  acquisition.complete(backend);
                } else {
                  exportCount--;
                  acquisition.completeExceptionally(failure);
                }
              });
    }

    CompletableFuture<String> exportSnapshot() {
      if (snapshotName == null) {
        var export = new Command(EXPORT);
        snapshotName =
            acquisition
                .join()
                .runCancellableExchange(
                    List.of(new Command(isDeferrable ? BEGIN_DEFERRABLE : BEGIN), export))
                .thenApply(
                    outcome -> {
                      if (outcome.error() != null) {
                        throw outcome.error();
                      }
                      return export.getFirstValue();
                    });
      }
      return snapshotName;
    }

    void removeReader() {
      if (--readerCount > 0) {
        return;
      }
      Backend backend = acquisition.join();
      CompletableFuture<?> exchange =
          snapshotName == null ? CompletableFuture.allOf() : snapshotName;
      if (isDeferrable && !exchange.isDone()) {
        // It may be waiting for a serializable writer.
        backend.cancelExchange();
      }
      exchange.whenComplete((_, _) -> releaseBackend(backend));
    }

    private void releaseBackend(Backend backend) {
      (backend.isInTransaction()
              ? backend.runCommands(List.of(new Command(ROLLBACK)))
              : CompletableFuture.allOf())
          .thenRun(
              () -> {
                exportCount--;
                pool.releaseBackend(Purpose.READING, backend);
                startQueuedExports();
              });
    }
  }

  private static final class Lease implements SnapshotLease {
    final BucketGate.Ticket ticket;
    private final Export export;
    private boolean hasEnded;

    Lease(Export export, BucketGate.Ticket ticket) {
      this.export = export;
      this.ticket = ticket;
    }

    @Override
    public CompletableFuture<String> exportSnapshot() {
      return export.exportSnapshot();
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
        export.removeReader();
      }
    }

    @Override
    public void release() {
      ticket.release();
      endExport();
    }
  }
}
