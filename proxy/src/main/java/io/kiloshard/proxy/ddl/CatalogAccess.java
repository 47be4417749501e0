package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SavepointCommand;
import io.kiloshard.core.shard.SavepointCommand.Action;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TableDrainStep;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.ShardResult;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.PublicationStatement;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs statements and the shards' catalog functions inside one catalog-changing transaction. */
record CatalogAccess(ShardGateway gateway) {

  /** Tells an agent that the statement locks no user table, which saves it a query of pg_locks. */
  private static final Effects BOOKKEEPING = new Effects(null, List.of(), Effects.UNKNOWN.flags());

  /** Invalidates no cached page. {@link #storeCatalog} does that for the whole transaction. */
  CompletableFuture<Result> execute(int shardId, String sql, @Nullable String... arguments) {
    return gateway.executeOnShard(shardId, createCall(sql, arguments));
  }

  /** As {@link #execute}, for a statement that writes and exclusively locks no user table. */
  CompletableFuture<Result> executeBookkeeping(
      int shardId, String sql, @Nullable String... arguments) {
    return gateway.executeOnShard(shardId, createCall(sql, arguments).withEffects(BOOKKEEPING));
  }

  private static ShardCall createCall(String sql, @Nullable String... arguments) {
    PublicationStatement publication =
        sql.startsWith(InternalCall.MARKER) ? null : PublicationStatement.parseStatement(sql);
    return publication != null
        ? createCall(InternalCall.createSql("change_publication($1)"), publication.script())
        : ShardCall.ofText(Access.DDL, sql, arguments).withWriteScope(WriteScope.EMPTY);
  }

  /** Runs a client's statement. */
  CompletableFuture<Result> executeChange(int shardId, String sql) {
    PublicationStatement publication = PublicationStatement.parseStatement(sql);
    return gateway
        .executeOnShard(
            shardId,
            createCall(sql)
                .withEffects(EscrowRules.declareLocks(sql, gateway.getCatalog(), Effects.UNKNOWN)))
        .thenApply(
            result -> publication == null ? result : Result.ofCommand(publication.commandTag()));
  }

  /** Runs {@code sql} in a savepoint that is then rolled back, and returns its error, if any. */
  CompletableFuture<Optional<SqlException>> executeAndRollBack(int shardId, String sql) {
    return sendSavepointCommand(shardId, Action.SAVEPOINT)
        .thenCompose(
            _ ->
                execute(shardId, sql)
                    .handle((_, failure) -> Optional.ofNullable(failure).map(SqlException::from)))
        .thenCompose(
            error ->
                sendSavepointCommand(shardId, Action.ROLLBACK_TO)
                    .thenCompose(_ -> sendSavepointCommand(shardId, Action.RELEASE))
                    .thenApply(_ -> error));
  }

  CompletableFuture<Result> sendSavepointCommand(int shardId, Action action) {
    return gateway.executeOnShard(
        shardId, new SavepointCommand(action, "schema_change").createCall());
  }

  /** Returns the single value of a query, as text. */
  CompletableFuture<String> queryValue(int shardId, String sql, @Nullable String... arguments) {
    return executeBookkeeping(shardId, sql, arguments).thenApply(CatalogAccess::readValue);
  }

  /**
   * As {@link #queryValue}, for a query without a client's expressions. It is planned once for each
   * transaction.
   */
  CompletableFuture<String> queryWithGenericPlan(
      int shardId, String sql, @Nullable String... arguments) {
    return gateway
        .withSettings(Map.of("plan_cache_mode", "force_generic_plan"))
        .executeOnShard(
            shardId, createCall(sql, arguments).withEffects(new Effects(null, List.of(), Set.of())))
        .thenApply(CatalogAccess::readValue);
  }

  static String readValue(Result result) {
    return new String(result.rows().decodeRows().getFirst()[0], StandardCharsets.UTF_8);
  }

  /** Passes the first column of each row to {@code action}, one row at a time. */
  CompletableFuture<Void> visitValues(
      CompletableFuture<Result> batch, Function<byte[], CompletableFuture<?>> action) {
    return batch.thenCompose(
        result -> {
          Result.Continuation continuation = result.continuation();
          CompletableFuture<Void> visited =
              Futures.runSequentially(result.rows().decodeRows(), row -> action.apply(row[0]));
          return continuation == null
              ? visited
              : visited.thenCompose(_ -> visitValues(continuation.fetchNext(), action));
        });
  }

  /** Locks the catalog on its first member, which excludes other changes, and returns it. */
  CompletableFuture<Catalog> lockCatalog() {
    return lockCatalog(gateway.getCatalog().shardIds().getFirst());
  }

  private CompletableFuture<Catalog> lockCatalog(int shardId) {
    Catalog known = gateway.getCatalog();
    return lockDocument(shardId, known.version())
        .thenApply(delta -> delta.applyTo(known))
        .thenCompose(
            catalog -> {
              int firstShardId = catalog.shardIds().getFirst();
              return firstShardId == shardId
                  ? CompletableFuture.completedFuture(catalog)
                  : lockCatalog(firstShardId);
            });
  }

  /** Locks and returns the copy of the catalog on {@code shardId}. */
  CompletableFuture<Catalog> lockShardCatalog(int shardId) {
    return lockDocument(shardId, 0).thenApply(CatalogDelta::changes);
  }

  private CompletableFuture<CatalogDelta> lockDocument(int shardId, long knownVersion) {
    return queryValue(
            shardId, InternalCall.createSql("lock_catalog($1)"), Long.toString(knownVersion))
        .thenApply(json -> CatalogDelta.decodeDocument(json.getBytes(StandardCharsets.UTF_8)));
  }

  /**
   * Waits for the imports that have suspended constraints on {@code shardIds}, and excludes more.
   */
  CompletableFuture<?> lockShardCatalogs(List<Integer> shardIds) {
    return Futures.mapConcurrently(
        shardIds,
        shardId -> executeBookkeeping(shardId, InternalCall.createSql("lock_catalog(NULL)")));
  }

  /** See {@link TableDrainStep}. */
  CompletableFuture<?> drainTables(List<Integer> shardIds, List<TableName> tables) {
    if (tables.isEmpty() || shardIds.size() == 1) {
      return CompletableFuture.allOf();
    }
    return gateway
        .executeOnShards(
            shardIds,
            new TableDrainStep(tables, TableDrainStep.HOLD_ALL, gateway.getDeadlockCount())
                .createCall())
        .thenCompose(
            _ ->
                gateway.executeOnShards(
                    shardIds,
                    new TableDrainStep(
                            tables, Environment.getEpochMillis(), gateway.getDeadlockCount())
                        .createCall()));
  }

  /** Returns each owner's part of {@code buckets}, which cannot move until the transaction ends. */
  CompletableFuture<Map<Integer, BucketSet>> pinOwners(BucketSet buckets) {
    ShardCall call = ShardCall.ofText(Access.DDL, "SELECT").withWriteScope(WriteScope.EMPTY);
    return gateway
        .scatterCall(buckets, _ -> call)
        .thenApply(
            parts ->
                parts.stream()
                    .collect(
                        Collectors.toMap(
                            ShardResult::shardId, ShardResult::buckets, BucketSet::union)));
  }

  /** Returns the version of the last DDL log entry on {@code shardId}, or 0, as text. */
  CompletableFuture<String> readLogVersion(int shardId) {
    return queryValue(shardId, InternalCall.createSql("read_ddl_log_version()"));
  }

  /** Disables foreign keys, triggers and CHECK constraints until the transaction ends. */
  CompletableFuture<Result> suspendConstraints(int shardId) {
    return execute(shardId, InternalCall.createSql("suspend_constraints()"));
  }

  /** Sets {@code session_replication_role} until the transaction ends. */
  CompletableFuture<Result> setReplicationRole(int shardId, String role) {
    return execute(shardId, InternalCall.createSql("set_replication_role($1)"), role);
  }

  /** Invalidates the cached pages of {@code scope}, or all if that is null. */
  CompletableFuture<Void> storeCatalog(
      List<Integer> shardIds, Catalog catalog, @Nullable WriteScope scope) {
    return storeCatalog(shardIds, catalog, scope, null);
  }

  /** Also appends {@code entry} to the log, in the same round trip, because tables are locked. */
  CompletableFuture<Void> storeCatalog(
      List<Integer> shardIds,
      Catalog catalog,
      @Nullable WriteScope scope,
      @Nullable DdlLogEntry entry) {
    Catalog previous = gateway.getCatalog();
    boolean storesDelta =
        catalog.tables().size() >= CatalogDelta.MIN_TABLE_COUNT
            && previous.version() + 1 == catalog.version();
    return storeDelta(
        shardIds,
        catalog,
        storesDelta
            ? CatalogDelta.create(
                catalog, previous.version(), CatalogDelta.findChangedNames(previous, catalog))
            : CatalogDelta.ofWhole(catalog),
        scope,
        entry);
  }

  /** Stores {@code catalog} over any version, and invalidates all cached pages. */
  CompletableFuture<Void> replaceCatalog(List<Integer> shardIds, Catalog catalog) {
    return storeDelta(shardIds, catalog, CatalogDelta.ofWhole(catalog), null, null);
  }

  private CompletableFuture<Void> storeDelta(
      List<Integer> shardIds,
      Catalog catalog,
      CatalogDelta delta,
      @Nullable WriteScope scope,
      @Nullable DdlLogEntry entry) {
    ShardCall call =
        entry == null
            ? createStoreCall(Access.DDL, delta)
            : createCall(
                InternalCall.createSql("store_catalog($1, $2), kiloshard.append_ddl_log($1, $3)"),
                Long.toString(catalog.version()),
                new String(delta.encodeDocument(), StandardCharsets.UTF_8),
                formatJson(entry));
    return gateway
        .executeOnShards(shardIds, call.withWriteScope(scope).withEffects(BOOKKEEPING))
        .thenRun(() -> gateway.stageCatalog(catalog));
  }

  /** The caller must stage {@code catalog} once every shard has run the call. */
  ShardCall createStoreCall(Access access, Catalog catalog) {
    return createStoreCall(access, CatalogDelta.ofWhole(catalog));
  }

  private static ShardCall createStoreCall(Access access, CatalogDelta delta) {
    return ShardCall.ofText(
        access,
        InternalCall.createSql("store_catalog($1, $2)"),
        Long.toString(delta.changes().version()),
        new String(delta.encodeDocument(), StandardCharsets.UTF_8));
  }

  CompletableFuture<Result> appendLogEntry(int shardId, DdlLogEntry entry) {
    return executeBookkeeping(
        shardId,
        InternalCall.createSql("append_ddl_log($1, $2)"),
        Long.toString(entry.catalogVersion()),
        formatJson(entry));
  }

  static String formatJson(Object value) {
    return new String(Json.encode(value), StandardCharsets.UTF_8);
  }
}
