package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.placement.PlacementCutover;
import io.kiloshard.core.placement.PlacementJob;
import io.kiloshard.core.placement.PlacementPlan;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.routing.OwnerSession;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs the steps of a {@link PlacementJob} that use the catalog, for the controller. */
public final class PlacementService {
  /** From the first held write to the end of the last catch-up. The schema change follows. */
  private static final long HOLD_TIMEOUT_MILLIS = 1000;

  private static final Map<String, String> CUTOVER_SETTINGS = Map.of("lock_timeout", "200ms");

  private static final Map<String, String> PLAN_SETTINGS = Map.of("lock_timeout", "5s");

  /**
   * A cutover that holds or awaits its locks.
   *
   * @param isCaughtUp completes with false at the timeout
   */
  private record OpenCutover(
      CompletableFuture<Void> locked,
      CompletableFuture<Boolean> isCaughtUp,
      CompletableFuture<Void> committed) {}

  private final OwnerSession session;
  private final DdlEngine engine = new DdlEngine();
  private final Map<UUID, OpenCutover> cutoversByLockId = new ConcurrentHashMap<>();

  private PlacementService(OwnerSession session) {
    this.session = session;
  }

  public static void registerMethods(ControlMethods methods, OwnerSession session) {
    var service = new PlacementService(session);
    methods
        .registerMethod(PlacementPlan.METHOD, PlacementJob.class, service::createPlan)
        .registerMethod(PlacementPlan.IS_APPLIED_METHOD, PlacementJob.class, service::isApplied)
        .registerMethod(PlacementCutover.LOCK_METHOD, PlacementCutover.class, service::lockTable)
        .registerMethod(PlacementCutover.COMMIT_METHOD, UUID.class, service::commitCutover);
  }

  /** A catalog transaction, with the planner of a job's statement. */
  private record JobTransaction(
      CatalogAccess access, SessionSettings settings, PlacementJobPlanner planner) {
    Catalog getCatalog() {
      return planner.catalog();
    }
  }

  private <T> T runTransaction(
      PlacementJob job,
      Map<String, String> settingValues,
      Function<JobTransaction, CompletableFuture<T>> body) {
    var value = new CompletableFuture<T>();
    session.runAction(
        (gateway, ownerSettings) -> {
          SessionSettings settings = ownerSettings.withValues(settingValues);
          return engine.changeCatalog(
              gateway,
              settings,
              (access, catalog) ->
                  PlacementJobPlanner.createPlanner(
                          access, catalog, PlacementJobPlanner.createChange(job))
                      .thenCompose(
                          planner -> body.apply(new JobTransaction(access, settings, planner)))
                      .thenAccept(value::complete)
                      .thenApply(_ -> Result.ofCommand("")));
        });
    return value.join();
  }

  private PlacementPlan createPlan(PlacementJob job) {
    return runTransaction(
        job, PLAN_SETTINGS, transaction -> transaction.planner.createPlan(transaction.access));
  }

  /** The catalog lock waits for a cutover whose outcome is open. */
  private boolean isApplied(PlacementJob job) {
    return runTransaction(
        job,
        PLAN_SETTINGS,
        transaction -> {
          try {
            return CompletableFuture.completedFuture(
                transaction.getCatalog().findTable(job.table()).isPresent()
                    && !transaction.planner.movesRows());
          } catch (SqlException _) {
            // The options name a column or a parent that no longer exists.
            return CompletableFuture.completedFuture(false);
          }
        });
  }

  private Empty lockTable(PlacementCutover request) {
    var cutover =
        new OpenCutover(
            new CompletableFuture<>(), new CompletableFuture<>(), new CompletableFuture<>());
    cutoversByLockId.put(request.lockId(), cutover);
    CompletableFuture.runAsync(
            () ->
                runTransaction(
                    request.job(),
                    CUTOVER_SETTINGS,
                    transaction -> runCutover(transaction, request, cutover)),
            Thread::startVirtualThread)
        .whenComplete(
            (_, failure) -> {
              cutoversByLockId.remove(request.lockId());
              if (failure == null) {
                cutover.committed.complete(null);
              } else {
                cutover.locked.completeExceptionally(failure);
                cutover.committed.completeExceptionally(failure);
              }
            });
    cutover.locked.join();
    return new Empty();
  }

  private Empty commitCutover(UUID lockId) {
    OpenCutover cutover = cutoversByLockId.get(lockId);
    if (cutover == null) {
      throw createCatchUpError();
    }
    cutover.isCaughtUp.complete(true);
    cutover.committed.join();
    return new Empty();
  }

  private static CompletableFuture<?> runCutover(
      JobTransaction transaction, PlacementCutover request, OpenCutover cutover) {
    return transaction
        .planner
        .createPlan(transaction.access)
        .thenCompose(
            plan -> {
              if (!plan.hasSameRows(request.plan())) {
                throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the table's definition, the shards or the owner of a bucket have changed");
              }
              return holdWrites(transaction, plan);
            })
        .thenCompose(
            holdNanos -> {
              cutover.locked.complete(null);
              long heldMillis = TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - holdNanos);
              return cutover.isCaughtUp.completeOnTimeout(
                  false, HOLD_TIMEOUT_MILLIS - heldMillis, TimeUnit.MILLISECONDS);
            })
        .thenComposeAsync(
            isCaughtUp -> {
              if (!isCaughtUp) {
                throw createCatchUpError();
              }
              return replaceStorage(transaction, request);
            },
            transaction.access.gateway().getEventLoop());
  }

  /** The lock mode lets the controller read the last changes. Returns when the hold began. */
  private static CompletableFuture<Long> holdWrites(
      JobTransaction transaction, PlacementPlan plan) {
    CatalogAccess access = transaction.access;
    List<Integer> shardIds = transaction.getCatalog().shardIds();
    TableName name = plan.source().name();
    var tables = new ArrayList<>(List.of(name));
    plan.source().globalUniqueKeys().forEach(key -> tables.add(key.claims()));
    return access
        .lockShardCatalogs(shardIds)
        .thenCompose(
            _ ->
                TableWait.awaitHolders(
                    access.gateway(), name, TableWait.Holders.READERS_AND_WRITERS, 0))
        .thenCompose(
            isFree -> {
              if (!isFree) {
                throw new SqlException(
                    SqlState.LOCK_NOT_AVAILABLE,
                    "a long transaction, query or cursor is using table " + name);
              }
              return new LockBlockers(access, tables)
                  .waitForVacuums(shardIds, transaction.planner.change());
            })
        .thenCompose(
            _ -> {
              long holdNanos = Environment.getNanos();
              String lockSql = "LOCK TABLE " + name.toSql() + " IN EXCLUSIVE MODE";
              return access
                  .drainTables(shardIds, tables)
                  .thenCompose(_ -> executeOnMembers(transaction, lockSql))
                  .thenApply(_ -> holdNanos);
            });
  }

  /**
   * The table has empty storage while the statement runs, so that is the ordinary change of an
   * empty table, which also creates the new claim tables.
   */
  private static CompletableFuture<?> replaceStorage(
      JobTransaction transaction, PlacementCutover request) {
    TableName name = request.job().table();
    UUID attemptId = request.attemptId();
    TableName rowCopy = PlacementCutover.getRowCopy(attemptId);
    SchemaChange change = transaction.planner.change();
    return executeOnMembers(
            transaction,
            InternalCall.createSql("check_copy($1::pg_catalog.text::pg_catalog.regclass, $2, $3)"),
            name.toSql(),
            rowCopy.toSql(),
            request.lockId().toString())
        .thenCompose(_ -> swapStorage(transaction, name, PlacementCutover.getEmptyCopy(attemptId)))
        .thenCompose(
            _ ->
                SchemaChanger.applyOwnChange(
                    transaction.access, transaction.settings, transaction.getCatalog(), change))
        .thenCompose(_ -> swapStorage(transaction, name, rowCopy))
        .thenCompose(
            _ -> {
              List<GlobalUniqueKey> keys =
                  transaction
                      .access
                      .gateway()
                      .getCatalog()
                      .findTable(name)
                      .orElseThrow()
                      .globalUniqueKeys();
              return Futures.runSequentially(
                  IntStream.range(0, keys.size()).boxed().toList(),
                  index ->
                      swapStorage(
                          transaction,
                          keys.get(index).claims(),
                          PlacementCutover.getClaimCopy(attemptId, index)));
            });
  }

  private static CompletableFuture<?> swapStorage(
      JobTransaction transaction, TableName table, TableName copy) {
    return executeOnMembers(
        transaction,
        InternalCall.createSql(
            "swap_storage($1::pg_catalog.text::pg_catalog.regclass, $2::pg_catalog.text::pg_catalog.regclass)"),
        table.toSql(),
        copy.toSql());
  }

  private static CompletableFuture<?> executeOnMembers(
      JobTransaction transaction, String sql, String... arguments) {
    return Futures.mapConcurrently(
        transaction.getCatalog().shardIds(),
        shardId -> transaction.access.execute(shardId, sql, arguments));
  }

  private static SqlException createCatchUpError() {
    return new SqlException(
        SqlState.LOCK_NOT_AVAILABLE,
        "the last changes were not copied within %d ms".formatted(HOLD_TIMEOUT_MILLIS));
  }
}
