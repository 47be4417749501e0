package io.kiloshard.agent.admission;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.RoutineTypes;
import io.kiloshard.agent.cache.PageCache;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardStatement;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps statements that were planned for one catalog from taking effect under the next. Batches are
 * short, so they are drained before a catalog change commits. Other statements may be waiting for
 * the change's own locks, so they are validated when they end. Confined to the event loop.
 */
public final class CatalogBarrier {
  /** The part of the catalog that a request depends on. */
  public enum Scope {
    SCHEMA,
    SCHEMA_AND_MEMBERS;

    /** Corresponds to {@link Catalog#getRequestVersion}. */
    public static Scope of(BucketSet buckets) {
      return buckets.isEmpty() ? SCHEMA_AND_MEMBERS : SCHEMA;
    }
  }

  private record HeldAction(@Nullable PendingRequest request, Runnable action) {}

  private record Schema(Catalog catalog, RoutineTypes routineTypes) {}

  private final ShardRuntime runtime;
  private final BackendPool pool;
  private final PageCache pageCache;
  private final Queue<HeldAction> heldActions = new ArrayDeque<>();
  private final Queue<CompletableFuture<Void>> drainWaiters = new ArrayDeque<>();
  private final PlacementChanges placementChanges = new PlacementChanges();
  private final CatalogHistory history = new CatalogHistory();
  private int changeCount;
  private int schemaChangeCount;
  private int activeBatchCount;

  public CatalogBarrier(ShardRuntime runtime, BackendPool pool, PageCache pageCache) {
    this.pageCache = pageCache;
    this.runtime = runtime;
    this.pool = pool;
  }

  /** Whether {@code scope} of the runtime's catalog may be behind the shard's. */
  public boolean isRaised(Scope scope) {
    return (scope == Scope.SCHEMA ? schemaChangeCount : changeCount) > 0;
  }

  public void runWhenLowered(Scope scope, Runnable action) {
    holdUntilLowered(scope, null, action);
  }

  public void removeFinished() {
    heldActions.removeIf(held -> held.request() != null && held.request().isFinished());
  }

  /**
   * As {@link #runWhenLowered}, but {@code action} may be dropped once {@code request} finishes.
   */
  public void holdUntilLowered(Scope scope, @Nullable PendingRequest request, Runnable action) {
    if (isRaised(scope)) {
      holdAction(request, action);
    } else {
      action.run();
    }
  }

  /** Returns what a proxy with {@code knownVersion} lacks of the runtime's catalog. */
  public CatalogDelta createDelta(long knownVersion) {
    return history.createDelta(runtime.getCatalog(), knownVersion);
  }

  public void beginBatch() {
    activeBatchCount++;
  }

  public void endBatch() {
    activeBatchCount--;
    notifyIfDrained();
  }

  /** Runs a commit that may change the catalog, and loads the catalog before it returns. */
  public CompletableFuture<ShardReply> commitCatalogChange(
      boolean changesSchema, long timestamp, Supplier<CompletableFuture<ShardReply>> commit) {
    changeCount++;
    schemaChangeCount += changesSchema ? 1 : 0;
    return (changesSchema ? drainBatches() : CompletableFuture.allOf())
        .thenCompose(_ -> commit.get())
        .thenCompose(reply -> reloadCatalog(changesSchema, timestamp).thenApply(_ -> reply));
  }

  PlacementChanges getPlacementChanges() {
    return placementChanges;
  }

  /** Whether a change since the statement's admission can affect its plan. */
  public boolean isStale(PendingStatement statement) {
    Catalog admitted = statement.admittedCatalog;
    Catalog current = runtime.getCatalog();
    return admitted != null
        && admitted.version() != current.version()
        && isAffected(statement, admitted, current);
  }

  /** Whether the stale {@code statement} is a LOCK TABLE, and only the members have changed. */
  public boolean isLockBeforeJoin(PendingStatement statement) {
    Catalog admitted = statement.admittedCatalog;
    return statement.profile.statement.effects().hasFlag(Effects.Flag.LOCKS_TABLES)
        && admitted != null
        && admitted.schemaVersion() == runtime.getCatalog().schemaVersion();
  }

  private void holdAction(@Nullable PendingRequest request, Runnable action) {
    heldActions.add(new HeldAction(request, action));
  }

  private static boolean isAffected(PendingStatement statement, Catalog admitted, Catalog current) {
    ShardStatement planned = statement.profile.statement;
    // The planner has looked for casts to the domains of the admitted catalog only.
    boolean hasNewTimeCheck =
        planned.needsStartTimes(current)
            || !admitted.timeChecks().typeNames().containsAll(current.timeChecks().typeNames());
    if (hasNewTimeCheck
        && !planned.needsStartTimes(admitted)
        && !statement.getAccess().changesCatalog()) {
      return true;
    }
    // A reference write starts with a lock without buckets, which excludes joins until it ends.
    boolean missesCopy =
        !admitted.shardIds().containsAll(current.shardIds())
            && statement.getCatalogScope() == Scope.SCHEMA_AND_MEMBERS
            && statement.mayWrite()
            && current.tables().stream()
                .anyMatch(
                    table ->
                        table.kind() == Table.Kind.REFERENCE
                            && planned.effects().mayWrite(table.name())
                            && planned.effects().dependsOnTable(table.name()));
    return missesCopy || planned.usesChangedTable(admitted, current);
  }

  private CompletableFuture<Void> drainBatches() {
    var drained = new CompletableFuture<Void>();
    drainWaiters.add(drained);
    notifyIfDrained();
    return drained;
  }

  private void notifyIfDrained() {
    while (activeBatchCount == 0 && !drainWaiters.isEmpty()) {
      drainWaiters.remove().complete(null);
    }
  }

  /** The pool has no superuser backend as a rule, and statements would wait while one starts. */
  private CompletableFuture<Void> reloadCatalog(boolean changesSchema, long timestamp) {
    return CompletableFuture.supplyAsync(
            this::readSchema, task -> runtime.startThread("catalog-reload", task))
        .thenAcceptAsync(
            schema -> lowerBarrier(schema, changesSchema, timestamp), runtime.getEventLoop());
  }

  private Schema readSchema() {
    try {
      return runtime.withConnection(
          connection ->
              new Schema(
                  ShardSchema.readNewerCatalog(connection, runtime.getCatalog()),
                  RoutineTypes.load(connection)));
    } catch (SQLException e) {
      throw new SqlException(SqlState.UNAVAILABLE, "cannot read the catalog: " + e.getMessage());
    }
  }

  private void lowerBarrier(Schema schema, boolean changesSchema, long timestamp) {
    if (!runtime.isOpen()) {
      throw runtime.createClosedError();
    }
    Catalog previous = runtime.getCatalog();
    Catalog catalog = schema.catalog();
    if (catalog.version() >= previous.version()) {
      pool.setRoutineTypes(schema.routineTypes());
    }
    if (catalog.version() > previous.version()) {
      runtime.setCatalog(catalog);
      history.recordChange(previous, catalog);
    }
    if (catalog.schemaVersion() > previous.schemaVersion()) {
      pool.invalidateStatements(
          statement ->
              !statement.isBookkeeping()
                  && statement.effects().mayBeAffected(previous, catalog, _ -> true));
      pageCache.adoptCatalog(catalog);
      placementChanges.recordCatalog(previous, catalog, timestamp);
    }
    changeCount--;
    schemaChangeCount -= changesSchema ? 1 : 0;
    while (changeCount == 0 && !heldActions.isEmpty()) {
      heldActions.remove().action().run();
    }
  }
}
