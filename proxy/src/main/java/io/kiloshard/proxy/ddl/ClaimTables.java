package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.proxy.engine.unique.BulkClaimFill;
import io.kiloshard.proxy.engine.unique.ClaimRepair;
import io.kiloshard.proxy.engine.unique.ClaimStore;
import io.kiloshard.proxy.engine.unique.ConcurrentClaimFill;
import io.kiloshard.proxy.engine.unique.Revocations;
import io.kiloshard.proxy.routing.ShardGateway;
import io.kiloshard.proxy.routing.StatementExecutor;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Creates and fills the claim tables of global unique keys, in a transaction that changes the
 * catalog.
 */
record ClaimTables(CatalogAccess access) {
  /** The wait holds the catalog lock, which the awaited transaction can need. */
  private static final long MAX_WRITER_WAIT_MILLIS = 60_000;

  private static final String COLUMNS =
      " (digest pg_catalog.uuid PRIMARY KEY, shard_key pg_catalog.text, token pg_catalog.int8)";

  /**
   * Creates each of {@code names} that does not exist by {@code applyChange}, and fills them all.
   * With {@code isConcurrent}, writes wait only for the last changes of a new one's table.
   */
  CompletableFuture<Void> rebuildTables(
      Set<TableName> names,
      boolean isConcurrent,
      Function<DdlStatement.SchemaChange, CompletableFuture<Result>> applyChange) {
    var changes = new ArrayList<DdlStatement.SchemaChange>();
    if (!names.isEmpty() && getCatalog().findTable(Revocations.TABLE_NAME).isEmpty()) {
      changes.add(
          createChange(Revocations.CREATE_TABLE, Revocations.TABLE_NAME, Revocations.SHARD_KEY));
    }
    List<TableName> newNames =
        names.stream().filter(name -> getCatalog().findTable(name).isEmpty()).toList();
    newNames.forEach(
        name ->
            changes.add(
                createChange(
                    "CREATE TABLE " + name.toSql() + COLUMNS, name, ClaimStore.SHARD_KEY)));
    return Futures.runSequentially(changes, applyChange::apply)
        .thenCompose(
            _ ->
                visitKeys(
                    key -> names.contains(key.claims()) && !key.lacksClaims(),
                    (table, key) ->
                        isConcurrent && newNames.contains(key.claims())
                            ? fillConcurrently(table, key)
                            : refillTable(table, key, this::claimAllRows)));
  }

  /**
   * Stores the successor of {@code catalog}, in which {@code keys} have their claims, and fills
   * them.
   */
  CompletableFuture<Void> refillKeys(Catalog catalog, List<GlobalUniqueKey> keys) {
    Set<TableName> names = keys.stream().map(GlobalUniqueKey::claims).collect(Collectors.toSet());
    List<Table> tables =
        catalog.tables().stream()
            .map(
                table ->
                    table.withGlobalUniqueKeys(
                        table.globalUniqueKeys().stream()
                            .map(
                                key ->
                                    names.contains(key.claims()) ? key.withLacksClaims(false) : key)
                            .toList()))
            .toList();
    return access
        .storeCatalog(catalog.shardIds(), catalog.changeSchema(tables), WriteScope.EMPTY)
        .thenCompose(_ -> refillTables(key -> names.contains(key.claims())));
  }

  /** Replaces the claims of the keys that match {@code filter}. Writes of their tables wait. */
  CompletableFuture<Void> refillTables(Predicate<GlobalUniqueKey> filter) {
    return visitKeys(
        filter,
        (table, key) ->
            drainTables(List.of(table.name(), key.claims()))
                .thenCompose(_ -> refillTable(table, key, this::claimAllRows)));
  }

  /** Adds the keys of the locked {@code partition} to the claims of its top-level table. */
  CompletableFuture<Void> claimAttachedRows(Table partition) {
    return Futures.runSequentially(
        partition.globalUniqueKeys(),
        key ->
            new BulkClaimFill(new ClaimStore(getCatalog(), partition, key), access.gateway())
                .addAllRows());
  }

  /** Replaces all claims. A row of {@code oldBuckets} gets none if another row has its key. */
  CompletableFuture<Void> refillAfterDataLoss(BucketSet oldBuckets) {
    return visitKeys(
        _ -> true,
        (table, key) ->
            refillTable(
                table,
                key,
                store -> new ClaimRepair(store, access.gateway()).claimRows(oldBuckets)));
  }

  private CompletableFuture<Void> visitKeys(
      Predicate<GlobalUniqueKey> filter,
      BiFunction<Table, GlobalUniqueKey, CompletableFuture<?>> action) {
    // A partition shares the claims of its top-level table.
    return Futures.runSequentially(
        getCatalog().tables().stream()
            .filter(table -> !table.hasTrait(Table.Trait.PARTITION))
            .toList(),
        table ->
            Futures.runSequentially(
                table.globalUniqueKeys().stream().filter(filter).toList(),
                key -> action.apply(table, key)));
  }

  private static DdlStatement.SchemaChange createChange(
      String sql, TableName name, String shardKey) {
    return new DdlStatement.SchemaChange(
        sql, ChangeKind.CREATE_TABLE, name.toSql(), Placement.ofShardKey(shardKey), Set.of());
  }

  private CompletableFuture<?> refillTable(
      Table table, GlobalUniqueKey key, Function<ClaimStore, CompletableFuture<Void>> claimRows) {
    return lockTable(table)
        .thenCompose(_ -> SnapshotRules.requireCurrentRows(access.gateway(), table.name()))
        .thenCompose(_ -> executeOnMembers("TRUNCATE " + key.claims().toSql()))
        .thenCompose(_ -> claimRows.apply(new ClaimStore(getCatalog(), table, key)));
  }

  private CompletableFuture<Void> claimAllRows(ClaimStore store) {
    return new BulkClaimFill(store, access.gateway()).claimAllRows();
  }

  private CompletableFuture<?> fillConcurrently(Table table, GlobalUniqueKey key) {
    ShardGateway gateway = access.gateway();
    if (gateway.hasSingleSnapshot()) {
      return refillTable(table, key, this::claimAllRows);
    }
    var fill = new ConcurrentClaimFill(new ClaimStore(getCatalog(), table, key), gateway);
    return access
        .pinOwners(BucketSet.ALL)
        .thenCompose(_ -> fill.startFill())
        .thenCompose(
            _ ->
                TableWait.awaitHolders(
                    gateway, table.name(), TableWait.Holders.WRITERS, MAX_WRITER_WAIT_MILLIS))
        .thenCompose(_ -> fill.catchUp())
        .thenCompose(
            _ ->
                StatementExecutor.runLockStep(
                    gateway,
                    () ->
                        drainTables(List.of(table.name()))
                            .thenCompose(_ -> lockTable(table))
                            .thenApply(_ -> Result.ofCommand("LOCK TABLE"))))
        .thenCompose(_ -> fill.finishFill());
  }

  private CompletableFuture<?> drainTables(List<TableName> names) {
    return access.drainTables(getCatalog().shardIds(), names);
  }

  private CompletableFuture<?> lockTable(Table table) {
    return executeOnMembers("LOCK TABLE " + table.name().toSql() + " IN SHARE MODE");
  }

  private CompletableFuture<?> executeOnMembers(String sql) {
    return Futures.mapConcurrently(
        getCatalog().shardIds(), shardId -> access.execute(shardId, sql));
  }

  private Catalog getCatalog() {
    return access.gateway().getCatalog();
  }
}
