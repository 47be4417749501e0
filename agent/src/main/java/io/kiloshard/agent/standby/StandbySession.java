package io.kiloshard.agent.standby;

import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendConnector;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.Outcome;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardStatement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The backends of one server process that replays the WAL of a runtime's primary. The session
 * closes when it loses a backend, when the server is silent, and when it stops following that
 * primary. All its futures then fail. Confined to the event loop.
 */
public final class StandbySession {
  private static final long MAX_REPLAY_WAIT_MILLIS = 250;
  private static final long REPORT_MILLIS = 50;
  private static final long REPLAY_POLL_MICROS = 500;
  private static final long CHECK_INTERVAL_MILLIS = 250;
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final ShardStatement SELECT_START_TIME =
      Command.createStatement("SELECT extract(epoch FROM pg_catalog.pg_postmaster_start_time())");

  /** Without the check of the connection, a query would outlast its session. */
  private static final ShardStatement CONFIGURE_BACKEND =
      Command.createStatement(
          "SELECT pg_catalog.set_config('client_connection_check_interval', '100ms', false), pg_catalog.set_config('application_name', '%s', false)"
              .formatted(Replication.READER_APPLICATION_NAME));

  /** Has no row unless the standby's last epoch is $1, of a primary that started at $2. */
  private static final ShardStatement SELECT_POSITION =
      Command.createStatement(
          """
          SELECT pg_last_wal_replay_lsn() - '0/0', pg_snapshot_xmin(pg_current_snapshot())
            FROM (SELECT * FROM kiloshard.epochs ORDER BY epoch DESC LIMIT 1) AS last
           WHERE epoch = $1 AND extract(epoch FROM server_started_at) = $2 AND pg_is_in_recovery()
          """);

  private record ReplayWaiter(long lsn, long xmin, CompletableFuture<Void> end) {}

  private final ShardRuntime runtime;
  private final ShardNode node;
  private final Standbys owner;
  private final String id =
      Long.toHexString(Environment.getRandom().nextLong()).toUpperCase(Locale.ROOT);
  private final BackendPool pool;
  private final CompletableFuture<Parameters> primaryIdentity;
  private final Future<?> checkTimer;
  private final Set<CompletableFuture<?>> pendingFutures = new LinkedHashSet<>();
  private final List<ReplayWaiter> replayWaiters = new ArrayList<>();
  private @Nullable String startTime;
  private @Nullable SqlException closeError;
  private long replayLsn;
  private long replayXmin;
  private boolean isPolling;
  private long pollStartNanos;
  private int leaseCount;
  private long lastLeaseNanos = Environment.getNanos();

  StandbySession(ShardRuntime runtime, BackendPool primaryPool, ShardNode node, Standbys owner) {
    this.runtime = runtime;
    this.node = node;
    this.owner = owner;
    CompletableFuture<BackendConnector> connector =
        CompletableFuture.supplyAsync(
            () -> BackendConnector.ofStandby(runtime, node, this::close, this::checkStartTime),
            task -> runtime.startThread("standby-address", task));
    pool =
        new BackendPool(
            user ->
                connector.thenComposeAsync(
                    resolved -> resolved.connect(user), runtime.getEventLoop()),
            runtime.getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS),
            LoopPinner.start(runtime.getEventLoop(), /* isEnabled= */ false),
            () -> false);
    var primaryStart = new Command(SELECT_START_TIME);
    primaryIdentity =
        primaryPool
            .runReserved(BackendPool.SUPERUSER_SETTINGS, primaryStart)
            .thenApply(
                _ ->
                    Parameters.ofText(
                        Long.toString(runtime.getEpoch()), primaryStart.getFirstValue()));
    checkTimer =
        runtime
            .getEventLoop()
            .scheduleWithFixedDelay(
                this::checkServer, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns hexadecimal digits that no other session has. */
  public String getId() {
    return id;
  }

  public boolean isOpen() {
    return closeError == null;
  }

  /**
   * Completes when the standby has replayed the WAL up to {@code lsn}, and every transaction below
   * {@code xmin} has ended there. Fails after {@link #MAX_REPLAY_WAIT_MILLIS}.
   */
  public CompletableFuture<Void> awaitReplay(long lsn, long xmin) {
    var waiter = new ReplayWaiter(lsn, xmin, trackFuture(new CompletableFuture<>()));
    if (!completeIfReplayed(waiter)) {
      replayWaiters.add(waiter);
      Future<?> timeout =
          runtime
              .getEventLoop()
              .schedule(() -> failWaiter(waiter), MAX_REPLAY_WAIT_MILLIS, TimeUnit.MILLISECONDS);
      waiter.end.whenComplete((_, _) -> timeout.cancel(false));
      pollPosition();
    }
    return waiter.end;
  }

  /**
   * Leases a backend until the result of {@code work} completes, and then rolls its transaction
   * back.
   */
  public <T> CompletableFuture<T> runOnBackend(
      Purpose purpose, SessionSettings settings, Function<Backend, CompletableFuture<T>> work) {
    leaseCount++;
    return trackFuture(
            pool.acquireBackend(purpose, settings)
                .thenCompose(
                    backend ->
                        CompletableFuture.completedFuture(backend)
                            .thenCompose(work)
                            .whenComplete((_, _) -> releaseBackend(purpose, backend))))
        .whenComplete(
            (_, _) -> {
              leaseCount--;
              lastLeaseNanos = Environment.getNanos();
            });
  }

  /**
   * Runs a client's query. After {@link #REPORT_MILLIS}, it continues at idle priority, and the
   * backend serves no further query.
   */
  public CompletableFuture<Outcome> runQuery(Backend backend, List<Command> commands) {
    Runnable lowerPriority =
        () -> {
          if (isOpen()) {
            backend.retire();
            ReportPriority.requestIdlePriority(runtime, node, backend.getPid());
          }
        };
    Future<?> timer =
        runtime.getEventLoop().schedule(lowerPriority, REPORT_MILLIS, TimeUnit.MILLISECONDS);
    return backend.runCancellableExchange(commands).whenComplete((_, _) -> timer.cancel(false));
  }

  /** Makes {@code future} fail if the session closes first. */
  @SuppressWarnings("CollectionUndefinedEquality") // A future is compared by identity.
  private <T> CompletableFuture<T> trackFuture(CompletableFuture<T> future) {
    if (closeError != null) {
      future.completeExceptionally(closeError);
    }
    pendingFutures.add(future);
    future.whenComplete((_, _) -> pendingFutures.remove(future));
    return future;
  }

  boolean hasLease() {
    return leaseCount > 0;
  }

  void close(String reason) {
    if (closeError == null) {
      var error = new SqlException(SqlState.UNAVAILABLE, reason);
      closeError = error;
      checkTimer.cancel(false);
      pool.close();
      owner.suspendReads(this, reason);
      List.copyOf(pendingFutures).forEach(future -> future.completeExceptionally(error));
    }
  }

  private void releaseBackend(Purpose purpose, Backend backend) {
    if (isOpen()) {
      backend.rollBack().thenRun(() -> pool.releaseBackend(purpose, backend));
    }
  }

  /** Positions and snapshots are valid only for the server process that they came from. */
  private CompletableFuture<Backend> checkStartTime(Backend backend) {
    var query = new Command(SELECT_START_TIME);
    return backend
        .runCommands(List.of(new Command(CONFIGURE_BACKEND), query))
        .handle(
            (_, failure) -> {
              if (failure == null && startTime == null) {
                startTime = query.getFirstValue();
              }
              if (failure != null || !Objects.equals(startTime, query.getFirstValue())) {
                close("the server has restarted");
              }
              // A closed pool closes its new backends.
              return backend;
            });
  }

  private boolean completeIfReplayed(ReplayWaiter waiter) {
    if (replayLsn >= waiter.lsn && replayXmin >= waiter.xmin) {
      waiter.end.complete(null);
    }
    return waiter.end.isDone();
  }

  private void failWaiter(ReplayWaiter waiter) {
    String reason = "replay lags by over " + MAX_REPLAY_WAIT_MILLIS + " ms";
    owner.suspendReads(this, reason);
    waiter.end.completeExceptionally(new SqlException(SqlState.UNAVAILABLE, reason));
  }

  private void checkServer() {
    long nowNanos = Environment.getNanos();
    if (isPolling && nowNanos - pollStartNanos > SILENCE_TIMEOUT_NANOS) {
      close("the server is silent");
    } else if (!hasLease() && nowNanos - lastLeaseNanos > IDLE_TIMEOUT_NANOS) {
      owner.closeIdleSession();
    } else {
      pool.removeExpired(nowNanos);
      pollPosition();
    }
  }

  private void pollPosition() {
    if (isPolling || !isOpen()) {
      return;
    }
    isPolling = true;
    pollStartNanos = Environment.getNanos();
    primaryIdentity
        .thenCompose(
            identity -> {
              var query = new Command(SELECT_POSITION, identity);
              return pool.runReserved(BackendPool.SUPERUSER_SETTINGS, query).thenApply(_ -> query);
            })
        .whenComplete(
            (query, failure) -> {
              isPolling = false;
              if (failure != null) {
                close(String.valueOf(SqlException.from(failure).getMessage()));
              } else if (query.getRows().rowCount() == 0) {
                close("the server does not follow this primary");
              } else {
                recordPosition(query.getFirstRow());
              }
            });
  }

  private void recordPosition(List<String> row) {
    replayLsn = Long.parseLong(row.get(0));
    replayXmin = Long.parseLong(row.get(1));
    List.copyOf(replayWaiters).forEach(this::completeIfReplayed);
    replayWaiters.removeIf(waiter -> waiter.end.isDone());
    if (!replayWaiters.isEmpty()) {
      runtime
          .getEventLoop()
          .schedule(this::pollIfAwaited, REPLAY_POLL_MICROS, TimeUnit.MICROSECONDS);
    }
  }

  private void pollIfAwaited() {
    if (!replayWaiters.isEmpty()) {
      pollPosition();
    }
  }
}
