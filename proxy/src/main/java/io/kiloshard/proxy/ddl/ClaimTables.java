package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.engine.unique.ClaimRepair;
import io.kiloshard.proxy.engine.unique.ClaimStore;
import io.kiloshard.proxy.engine.unique.Revocations;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement;
import io.kiloshard.sql.ddl.Placement;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Creates and fills the claim tables of global unique keys, in a transaction that changes the
 * catalog.
 */
record ClaimTables(CatalogAccess access) {
  /**
   * Creates each of {@code names} that does not exist by {@code applyChange}, and fills them all.
   */
  CompletableFuture<Void> rebuildTables(
      Set<TableName> names,
      Function<DdlStatement.SchemaChange, CompletableFuture<Result>> applyChange) {
    var changes = new ArrayList<DdlStatement.SchemaChange>();
    if (!names.isEmpty() && getCatalog().findTable(Revocations.TABLE_NAME).isEmpty()) {
      changes.add(
          createChange(Revocations.CREATE_TABLE, Revocations.TABLE_NAME, Revocations.SHARD_KEY));
    }
    names.stream()
        .filter(name -> getCatalog().findTable(name).isEmpty())
        .forEach(
            name ->
                changes.add(
                    createChange(ClaimStore.formatCreateTable(name), name, ClaimStore.SHARD_KEY)));
    return Futures.runSequentially(changes, applyChange::apply)
        .thenCompose(_ -> refillTables(key -> names.contains(key.claims())));
  }

  /** Replaces the claims of the keys that match {@code filter}. Writes of their tables wait. */
  CompletableFuture<Void> refillTables(Predicate<GlobalUniqueKey> filter) {
    return refillTables(filter, store -> store.claimExistingRows(access.gateway()));
  }

  /** Replaces all claims. A row of {@code oldBuckets} gets none if another row has its key. */
  CompletableFuture<Void> refillAfterDataLoss(BucketSet oldBuckets) {
    return refillTables(
        _ -> true, store -> new ClaimRepair(store, access.gateway()).claimRows(oldBuckets));
  }

  private CompletableFuture<Void> refillTables(
      Predicate<GlobalUniqueKey> filter, Function<ClaimStore, CompletableFuture<Void>> claimRows) {
    return Futures.runSequentially(
        getCatalog().tables(),
        table ->
            Futures.runSequentially(
                table.globalUniqueKeys().stream().filter(filter).toList(),
                key -> refillTable(table, key, claimRows)));
  }

  private static DdlStatement.SchemaChange createChange(
      String sql, TableName name, String shardKey) {
    return new DdlStatement.SchemaChange(
        sql, ChangeKind.CREATE_TABLE, name.toSql(), Placement.ofShardKey(shardKey), Set.of());
  }

  private CompletableFuture<?> refillTable(
      Table table, GlobalUniqueKey key, Function<ClaimStore, CompletableFuture<Void>> claimRows) {
    return executeOnMembers("LOCK TABLE " + table.name().toSql() + " IN SHARE MODE")
        .thenCompose(_ -> SnapshotRules.requireCurrentRows(access.gateway(), table.name()))
        .thenCompose(_ -> executeOnMembers("TRUNCATE " + key.claims().toSql()))
        .thenCompose(_ -> claimRows.apply(new ClaimStore(getCatalog(), table, key)));
  }

  private CompletableFuture<?> executeOnMembers(String sql) {
    return Futures.mapConcurrently(
        getCatalog().shardIds(), shardId -> access.execute(shardId, sql));
  }

  private Catalog getCatalog() {
    return access.gateway().getCatalog();
  }
}
