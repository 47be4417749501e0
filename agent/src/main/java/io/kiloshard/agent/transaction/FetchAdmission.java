package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.IsolationCheck;
import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Takes a transaction's fetches through the bucket gate if their query calls a function that reads
 * the bucket's rows. A portal's own snapshot outlasts a move, but each query inside a VOLATILE
 * function takes a new one. A fetch with NOWAIT or SKIP LOCKED first passes the fences. Confined to
 * the event loop.
 */
final class FetchAdmission {
  private static final ShardStatement FIND_VOLATILE_FUNCTION =
      Command.createStatement(
          "SELECT FROM pg_catalog.pg_proc WHERE proname = ANY ($1::pg_catalog.name[])"
              + " AND provolatile = 'v' AND pronamespace <> 'pg_catalog'::pg_catalog.regnamespace");

  private record Portal(BucketSet buckets, long holdBudgetMillis, List<String> functionNames) {}

  private static final long FENCE_TIMEOUT_MILLIS = 5000;

  private final ShardResources shard;
  private final Map<Integer, Footprint> fencedRowsById = new HashMap<>(0);
  private final Map<Integer, Portal> portalsById = new HashMap<>(0);

  FetchAdmission(ShardResources shard) {
    this.shard = shard;
  }

  /** {@code statement} must run under READ COMMITTED. */
  void recordPortal(PendingStatement statement, int portalId) {
    ShardStatement query = statement.profile.statement;
    if (query.effects().hasFlag(Effects.Flag.OBSERVES_LOCKS)) {
      fencedRowsById.put(portalId, IsolationCheck.findFencedRows(statement));
    }
    if (statement.mayWrite()
        || query.effects().readTables() != null
            && !query.effects().hasFlag(Effects.Flag.DEPENDS_ON_ANY_TABLE)) {
      return;
    }
    String text = query.sql().toLowerCase(Locale.ROOT);
    List<Routine> readers =
        shard.runtime().getCatalog().routines().stream()
            .filter(routine -> routine.readsTables() && routine.scope() != Routine.Scope.ANY_SHARD)
            .toList();
    List<Routine> called =
        readers.stream().filter(routine -> SqlText.containsName(text, routine.name())).toList();
    // Only the functions of the home bucket can call each other.
    boolean callsHome = called.stream().anyMatch(routine -> routine.scope() == Routine.Scope.HOME);
    List<String> names =
        readers.stream()
            .filter(
                routine ->
                    called.contains(routine) || callsHome && routine.scope() == Routine.Scope.HOME)
            .map(Routine::name)
            .toList();
    if (!names.isEmpty()) {
      portalsById.put(
          portalId,
          new Portal(statement.request.buckets(), statement.request.holdBudgetMillis(), names));
    }
  }

  void forgetPortal(int portalId) {
    portalsById.remove(portalId);
    fencedRowsById.remove(portalId);
  }

  /** Runs {@code fetch}, or finishes {@code request} instead. */
  void admitFetch(PendingRequest request, int portalId, Supplier<CompletableFuture<Void>> fetch) {
    Footprint rows = fencedRowsById.get(portalId);
    if (rows == null || !shard.isolation().hasFence(rows)) {
      passGate(request, portalId, fetch);
      return;
    }
    var timeout =
        shard
            .runtime()
            .getEventLoop()
            .schedule(
                () ->
                    request.abort(
                        shard.createOverloadError(
                            "did not resolve a transaction within "
                                + FENCE_TIMEOUT_MILLIS
                                + " ms")),
                FENCE_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
    shard.restartOnFailure(
        shard
            .isolation()
            .passFences(rows, request::isFinished)
            .thenRun(
                () -> {
                  timeout.cancel(false);
                  if (!request.isFinished()) {
                    passGate(request, portalId, fetch);
                  }
                }));
  }

  private void passGate(
      PendingRequest request, int portalId, Supplier<CompletableFuture<Void>> fetch) {
    Portal portal = portalsById.get(portalId);
    if (portal == null) {
      shard.restartOnFailure(fetch.get());
    } else {
      shard.runtime().getGate().admitRequest(new GateRequest(shard, request, portal, fetch), null);
    }
  }

  private record GateRequest(
      ShardResources shard,
      PendingRequest request,
      Portal portal,
      Supplier<CompletableFuture<Void>> fetch)
      implements BucketGate.Request {
    @Override
    public BucketSet getBuckets() {
      return portal.buckets();
    }

    @Override
    public BucketSet getWrittenBuckets() {
      return BucketSet.EMPTY;
    }

    @Override
    public long getHoldBudgetMillis() {
      return portal.holdBudgetMillis();
    }

    @Override
    public boolean isFinished() {
      return request.isFinished() || !shard.runtime().isOpen();
    }

    @Override
    public void accept(BucketGate.Ticket ticket, boolean needsFilter) {
      shard.restartOnFailure(fetch.get().thenRun(ticket::release));
    }

    /** The catalog does not record the declared volatility. */
    @Override
    public void reject(ShardReply reply) {
      var query =
          new Command(
              FIND_VOLATILE_FUNCTION,
              Parameters.ofText(SqlText.formatArray(portal.functionNames().stream())));
      shard.restartOnFailure(
          shard
              .pool()
              .runReserved(BackendPool.SUPERUSER_SETTINGS, query)
              .thenCompose(
                  _ -> {
                    if (query.getRows().rowCount() > 0) {
                      request.completeWithError(
                          new SqlException(
                                  SqlState.SERIALIZATION_FAILURE,
                                  "a bucket moved while a VOLATILE function was reading its rows")
                              .withHint("Retry, or declare the function STABLE."));
                    }
                    return isFinished() ? CompletableFuture.allOf() : fetch.get();
                  }));
    }
  }
}
