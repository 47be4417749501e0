package io.kiloshard.agent.transaction;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.isolation.IsolationHost.SnapshotLease;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Exports the snapshots of a shard's cuts. One transaction exports many, which all stay importable
 * until it ends, so a few backends serve any number of readers. Confined to the event loop.
 */
final class SnapshotExporter {
  private static final ShardStatement BEGIN =
      Command.createStatement("BEGIN ISOLATION LEVEL READ COMMITTED");
  private static final ShardStatement EXPORT =
      Command.createStatement("SELECT pg_catalog.pg_export_snapshot()");
  private static final ShardStatement ROLLBACK = Command.createStatement("ROLLBACK");

  /** An exporting transaction holds VACUUM back, so it takes new readers only for this long. */
  private static final long GENERATION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_GENERATION_COUNT = 4;

  /** With the holders of constructed snapshots, exporters must leave backends to batches. */
  private static final int CONNECTIONS_PER_GENERATION = 15;

  private final int maxGenerationCount;
  private final BackendPool pool;
  private final BucketGate gate;
  private final List<Generation> generations = new ArrayList<>();

  SnapshotExporter(BackendPool pool, BucketGate gate, int maxConnections) {
    maxGenerationCount =
        Math.clamp(maxConnections / CONNECTIONS_PER_GENERATION, 1, MAX_GENERATION_COUNT);
    this.pool = pool;
    this.gate = gate;
  }

  /** Completes when a backend is ready, so that no commit is held while one starts. */
  CompletableFuture<SnapshotLease> leaseSnapshot() {
    if (generations.isEmpty()
        || generations.size() < maxGenerationCount
            && Environment.getNanos() - generations.getLast().startNanos > GENERATION_NANOS) {
      generations.add(new Generation());
    }
    var lease = new Lease(generations.getLast(), gate.openTransaction(true, BucketSet.EMPTY));
    lease.generation().leaseCount++;
    return lease
        .generation()
        .backend
        .handle(
            (_, failure) -> {
              if (failure != null) {
                lease.release();
                throw SqlException.from(failure);
              }
              return lease;
            });
  }

  private record Lease(Generation generation, BucketGate.Ticket ticket) implements SnapshotLease {
    @Override
    public CompletableFuture<String> exportSnapshot() {
      return generation.exportSnapshot();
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
    public void release() {
      ticket.release();
      generation.removeLease();
    }
  }

  /** One exporting transaction. */
  private final class Generation {
    final long startNanos = Environment.getNanos();
    final CompletableFuture<Backend> backend =
        pool.acquireBackend(BackendPool.Purpose.SHARED, BackendPool.SUPERUSER_SETTINGS);
    int leaseCount;

    private CompletableFuture<?> lastExchange = CompletableFuture.allOf();

    /** The export that has not been sent yet, which further cuts can share. */
    private @Nullable CompletableFuture<String> queuedExport;

    CompletableFuture<String> exportSnapshot() {
      if (queuedExport != null) {
        return queuedExport;
      }
      var export = new CompletableFuture<String>();
      CompletableFuture<?> previous = lastExchange;
      queuedExport = export;
      lastExchange = export;
      previous.whenComplete((_, _) -> sendExport(export));
      return export;
    }

    void removeLease() {
      if (--leaseCount == 0) {
        generations.remove(this);
        lastExchange.whenComplete((_, _) -> backend.thenAccept(this::releaseBackend));
      }
    }

    private void sendExport(CompletableFuture<String> result) {
      queuedExport = null;
      Backend exporter = backend.join();
      var export = new Command(EXPORT);
      exporter
          .runCommands(
              exporter.isInTransaction() ? List.of(export) : List.of(new Command(BEGIN), export))
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  result.complete(export.getFirstValue());
                } else {
                  generations.remove(this);
                  result.completeExceptionally(failure);
                }
              });
    }

    private void releaseBackend(Backend exporter) {
      (exporter.isInTransaction()
              ? exporter.runCommands(List.of(new Command(ROLLBACK)))
              : CompletableFuture.allOf())
          .thenRun(() -> pool.releaseBackend(BackendPool.Purpose.SHARED, exporter));
    }
  }
}
