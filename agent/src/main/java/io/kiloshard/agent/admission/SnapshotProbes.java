package io.kiloshard.agent.admission;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardStatement;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that a running write has taken its snapshot, so that its cut can stop holding commits.
 * Otherwise the write could wait for a row lock of a held commit. Without a cut, the commits that
 * follow need not reject the write. Confined to the event loop.
 */
public final class SnapshotProbes {
  private static final long INTERVAL_MILLIS = 3;
  private static final long MAX_INTERVAL_MILLIS = 100;
  private static final CompletableFuture<Void> DONE = CompletableFuture.allOf();
  private static final ShardStatement SELECT_PROGRESS =
      Command.createStatement(
          """
          SELECT FROM pg_catalog.pg_stat_get_activity($1::int)
           WHERE wait_event IN ('transactionid', 'tuple') OR $2::bool AND backend_xid IS NOT NULL
              OR $3::bool AND backend_xmin IS NOT NULL
          """);

  private final BackendPool pool;
  private final ScheduledExecutorService eventLoop;
  private final Set<Probe> probes = new LinkedHashSet<>();

  public SnapshotProbes(BackendPool pool, ScheduledExecutorService eventLoop) {
    this.pool = pool;
    this.eventLoop = eventLoop;
  }

  /**
   * Probes {@code statement}, which backend {@code pid} is about to run, until it has its snapshot.
   *
   * @param isFirstWrite whether the backend had no transaction ID before the statement
   * @return what to run once any snapshot of the backend can only be the statement's
   */
  public Runnable startProbe(PendingStatement statement, int pid, boolean isFirstWrite) {
    var probe =
        new Probe(
            statement, Parameters.ofText(Integer.toString(pid), Boolean.toString(isFirstWrite)));
    probes.add(probe);
    probe.scheduleQuery();
    return () -> probe.isBound = true;
  }

  /**
   * Must precede each commit of {@code written}, so that it rejects no write that is already
   * waiting for a row. Never fails.
   */
  public CompletableFuture<Void> probeBeforeCommit(Footprint written) {
    return probes.isEmpty()
        ? DONE
        : CompletableFuture.allOf(
            probes.stream()
                .filter(
                    probe -> probe.isNeeded() && probe.statement.getFootprint().overlaps(written))
                .map(Probe::runQuery)
                .toArray(CompletableFuture<?>[]::new));
  }

  private final class Probe {
    final PendingStatement statement;
    boolean isBound;
    private final Parameters parameters;
    private CompletableFuture<Void> runningQuery = DONE;
    private @Nullable CompletableFuture<Void> nextQuery;

    Probe(PendingStatement statement, Parameters parameters) {
      this.statement = statement;
      this.parameters = parameters;
    }

    boolean isNeeded() {
      return !statement.isFinished() && statement.awaitsSnapshot();
    }

    void scheduleQuery() {
      if (!isNeeded()) {
        probes.remove(this);
        return;
      }
      // Without a cut no commit waits for the next query, so a long statement needs fewer.
      long ageMillis =
          TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - statement.receivedNanos);
      long delayMillis =
          statement.readsCut()
              ? INTERVAL_MILLIS
              : Math.clamp(ageMillis, 2 * INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
      eventLoop.schedule(
          () -> runQuery().thenRun(this::scheduleQuery), delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Completes after a query that began after this call. Concurrent callers share one. */
    CompletableFuture<Void> runQuery() {
      if (!isNeeded()) {
        return DONE;
      }
      if (runningQuery.isDone()) {
        var query =
            new Command(
                SELECT_PROGRESS, parameters.appendTexts(List.of(Boolean.toString(isBound))));
        runningQuery =
            pool.runReserved(BackendPool.SUPERUSER_SETTINGS, query)
                .handle(
                    (_, failure) -> {
                      if (failure == null && query.getRows().rowCount() > 0 && isNeeded()) {
                        statement.recordSnapshot();
                      }
                      return null;
                    });
        return runningQuery;
      }
      if (nextQuery == null) {
        nextQuery =
            runningQuery.thenCompose(
                _ -> {
                  nextQuery = null;
                  return runQuery();
                });
      }
      return nextQuery;
    }
  }
}
