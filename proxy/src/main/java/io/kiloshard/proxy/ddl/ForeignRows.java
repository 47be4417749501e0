package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.SavepointCommand.Action;
import io.kiloshard.proxy.routing.OwnershipState;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.ChangeKind;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a schema change from failing on foreign rows: a shard's possibly outdated copies of buckets
 * that it is importing or has released. PostgreSQL's validation takes no filter, so the change's
 * transaction deletes them. That loses nothing, because every bucket has an active owner in the
 * transaction, and the new layout version ends every import. See journal/ddl-during-moves.md.
 */
final class ForeignRows {
  /** These can read rows although they have no target table. */
  private static final Set<ChangeKind> SCANNING_KINDS =
      Set.of(
          // CREATE TABLE ... PARTITION OF scans the default partition.
          ChangeKind.ALTER_TABLE,
          ChangeKind.CREATE_INDEX,
          ChangeKind.CREATE_UNIQUE_INDEX,
          ChangeKind.ALTER_INDEX,
          ChangeKind.OTHER_RELATION_CHANGE,
          ChangeKind.ALTER_DOMAIN);

  private final CatalogAccess access;
  private final Catalog catalog;
  private final Set<Integer> affectedShardIds = new HashSet<>();
  private Map<Integer, BucketSet> ownedBucketsByShard = Map.of();
  private @Nullable TableName target;
  private boolean hasDeletedRows;

  /** The first member's, because the defaults of the shards can differ. */
  private Map<String, String> changeSettings = Map.of();

  /** {@code catalog} is the one before the change, by which the rows were placed. */
  ForeignRows(CatalogAccess access, Catalog catalog) {
    this.access = access;
    this.catalog = catalog;
  }

  /**
   * Finds the shards with foreign rows, if the change can read rows. Every member's catalog must be
   * locked: a later import then copies nothing, because its slot waits for this transaction.
   */
  CompletableFuture<Void> findShards(ChangeKind kind, ShardSchema before) {
    changeSettings = before.settings();
    target = before.findRelation(before.targetOid()).map(Relation::name).orElse(null);
    if (target == null && !SCANNING_KINDS.contains(kind)) {
      return CompletableFuture.allOf();
    }
    return Futures.mapConcurrently(catalog.shardIds(), this::checkShard)
        .thenCompose(
            _ ->
                affectedShardIds.isEmpty()
                    ? CompletableFuture.allOf()
                    : access
                        .pinOwners(BucketSet.ALL)
                        .thenAccept(owners -> ownedBucketsByShard = owners));
  }

  private CompletableFuture<Void> checkShard(int shardId) {
    return access
        .executeBookkeeping(shardId, OwnershipState.QUERY)
        .thenAccept(
            result -> {
              if (OwnershipState.decodeState(result).hasForeignRows()) {
                affectedShardIds.add(shardId);
              }
            });
  }

  /**
   * Deletes a table's foreign rows only after a failure, because that scans and locks the table.
   */
  CompletableFuture<Result> executeChange(int shardId, String sql) {
    return affectedShardIds.contains(shardId)
        ? executeInSavepoint(shardId, sql, new HashSet<>())
        : executeWithSettings(shardId, sql);
  }

  private CompletableFuture<Result> executeWithSettings(int shardId, String sql) {
    return new CatalogAccess(access.gateway().withSettings(changeSettings))
        .executeChange(shardId, sql);
  }

  private CompletableFuture<Result> executeInSavepoint(
      int shardId, String sql, Set<TableName> cleanedTables) {
    return access
        .sendSavepointCommand(shardId, Action.SAVEPOINT)
        .thenCompose(_ -> executeWithSettings(shardId, sql))
        .exceptionallyCompose(
            failure -> retryChange(shardId, sql, cleanedTables, SqlException.from(failure)))
        .thenCompose(
            result -> access.sendSavepointCommand(shardId, Action.RELEASE).thenApply(_ -> result));
  }

  private CompletableFuture<Result> retryChange(
      int shardId, String sql, Set<TableName> cleanedTables, SqlException error) {
    if (!RowErrors.mayComeFromRow(error)) {
      throw error;
    }
    TableName name =
        RowErrors.findTableToClean(error, target)
            .orElseThrow(() -> RowErrors.createRetryableError(error));
    if (findMovableTable(name).isEmpty() || !cleanedTables.add(name)) {
      throw error;
    }
    return access
        .sendSavepointCommand(shardId, Action.ROLLBACK_TO)
        .thenCompose(_ -> deleteRows(shardId, findMovableTable(name).orElseThrow()))
        .thenCompose(_ -> executeInSavepoint(shardId, sql, cleanedTables));
  }

  /** Returns a condition that excludes the foreign rows of a table with the alias {@code t}. */
  String formatOwnedCondition(int shardId, TableName name) {
    BucketSet owned = ownedBucketsByShard.getOrDefault(shardId, BucketSet.EMPTY);
    return findMovableTable(name)
        .filter(_ -> affectedShardIds.contains(shardId))
        .map(table -> table.formatBucketCondition("t", owned))
        .orElse("true");
  }

  /** Deletes a table's foreign rows on all shards. */
  CompletableFuture<Void> deleteRows(TableName name) {
    return findMovableTable(name)
        .map(
            table ->
                Futures.discardValue(
                    Futures.mapConcurrently(
                        affectedShardIds, shardId -> deleteRows(shardId, table))))
        .orElseGet(CompletableFuture::allOf);
  }

  boolean hasDeletedRows() {
    return hasDeletedRows;
  }

  private CompletableFuture<Result> deleteRows(int shardId, Table table) {
    hasDeletedRows = true;
    String name = table.name().toSql();
    String deleteSql =
        "DELETE FROM " + name + " t WHERE NOT " + formatOwnedCondition(shardId, table.name());
    // The lock stops the import. Foreign keys would leave trigger events, which block ALTER TABLE.
    return access
        .execute(shardId, "LOCK TABLE " + name + " IN EXCLUSIVE MODE")
        .thenCompose(_ -> access.setReplicationRole(shardId, "replica"))
        .thenCompose(_ -> access.execute(shardId, deleteSql))
        .thenCompose(_ -> access.setReplicationRole(shardId, "origin"));
  }

  private Optional<Table> findMovableTable(TableName name) {
    return catalog.findTable(name).filter(table -> table.kind() != Table.Kind.REFERENCE);
  }
}
