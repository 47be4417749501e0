package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.proxy.engine.exchange.BulkTransfer;
import io.kiloshard.proxy.transport.Futures;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The partitions that one statement has added or removed, and the resulting work on global indexes
 * and global unique keys. See journal/time-partitions.md.
 */
record PartitionChanges(ShardSchema before, ShardSchema after) {
  /** A detached table with at most this size on each shard gets its claims at once. */
  private static final long MAX_CLAIMED_BYTES = 1 << 20;

  /** Tests whether the statement has dropped, detached, truncated or rewritten a partition. */
  boolean hasReplacedRows(long rootOid) {
    return before.listPartitions(rootOid).stream().anyMatch(old -> !hasSameFile(old));
  }

  /** Tests whether the statement has truncated or rewritten every partition. */
  boolean hasReplacedAllRows(long rootOid) {
    List<Relation> leaves = listLeaves(before, rootOid).toList();
    return !leaves.isEmpty()
        && leaves.stream()
            .allMatch(old -> findPartition(after, old).isPresent() && !hasSameFile(old));
  }

  /** Creates and drops the partitions of entry tables. */
  CompletableFuture<Void> updateEntryPartitions(CatalogAccess access, SessionSettings settings) {
    return Futures.runSequentially(
        GlobalIndexSql.listIndexes(access.gateway().getCatalog())
            .filter(GlobalIndexSql::isPartitioned)
            .toList(),
        sql -> {
          long rootOid = after.findRelation(sql.table().name()).map(Relation::oid).orElse(0L);
          long addedCount = countOtherPartitions(after, before, rootOid);
          boolean hasRemoved = countOtherPartitions(before, after, rootOid) > 0;
          if (addedCount == 0 && !hasRemoved) {
            return CompletableFuture.allOf();
          }
          Catalog catalog = access.gateway().getCatalog();
          String entries = sql.index().entries().name();
          var names = new HashSet<>(List.of(entries));
          LongStream.rangeClosed(1, addedCount)
              .forEach(number -> names.add(entries + "_" + catalog.version() + "_" + number));
          return SchemaChanger.applyInternalChange(
              access,
              settings,
              new DdlStatement.SchemaChange(
                  sql.formatUpdatePartitions(catalog.version()),
                  hasRemoved ? ChangeKind.DROP_TABLE : ChangeKind.ALTER_TABLE),
              SchemaScope.createScope(catalog, names, /* changesOnePartition= */ !hasRemoved));
        });
  }

  /** Gives the rows of attached tables their entries and claims. */
  CompletableFuture<Void> indexAttachedRows(CatalogAccess access) {
    Catalog catalog = access.gateway().getCatalog();
    return Futures.runSequentially(
        after.relations().stream()
            .filter(this::isAttachedLeaf)
            .flatMap(relation -> catalog.findTable(relation.name()).stream())
            .toList(),
        partition -> indexRows(access, partition, catalog.getPartitionRoot(partition)));
  }

  /**
   * Fills the claims of the detached tables that are small enough for their locks to stay short.
   */
  CompletableFuture<Void> claimDetachedRows(CatalogAccess access) {
    Catalog catalog = access.gateway().getCatalog();
    String sizeQuery =
        "SELECT " + BulkTransfer.formatRelationSize("$1::pg_catalog.text::pg_catalog.regclass");
    return Futures.runSequentially(
        after.relations().stream()
            .filter(
                relation ->
                    relation.rootOid() == 0
                        && before
                            .findRelation(relation.oid())
                            .filter(old -> old.rootOid() != 0)
                            .isPresent())
            .flatMap(relation -> catalog.findTable(relation.name()).stream())
            .filter(table -> !table.globalUniqueKeys().isEmpty())
            .toList(),
        table ->
            Futures.mapConcurrently(
                    catalog.shardIds(),
                    shardId -> access.queryValue(shardId, sizeQuery, table.name().toSql()))
                .thenCompose(
                    sizes ->
                        sizes.stream().allMatch(size -> Long.parseLong(size) <= MAX_CLAIMED_BYTES)
                            ? new ClaimTables(access)
                                .refillKeys(access.gateway().getCatalog(), table.globalUniqueKeys())
                            : CompletableFuture.allOf()));
  }

  private static CompletableFuture<?> indexRows(CatalogAccess access, Table partition, Table root) {
    if (root.globalIndexes().isEmpty() && root.globalUniqueKeys().isEmpty()) {
      return CompletableFuture.allOf();
    }
    return SnapshotRules.requireCurrentRows(access.gateway(), partition.name())
        .thenCompose(
            _ ->
                Futures.runSequentially(
                    root.globalIndexes(),
                    index ->
                        GlobalIndexBackfill.addExistingRows(
                            access.gateway(), new GlobalIndexSql(partition, index))))
        .thenCompose(_ -> new ClaimTables(access).claimAttachedRows(partition));
  }

  private boolean isAttachedLeaf(Relation relation) {
    return relation.rootOid() != 0
        && !relation.isPartitioned()
        && before
            .findRelation(relation.oid())
            .filter(
                old ->
                    old.rootOid() == 0
                        || after
                            .findRelation(old.rootOid())
                            .filter(root -> root.rootOid() != 0)
                            .isPresent())
            .isPresent();
  }

  private boolean hasSameFile(Relation old) {
    return findPartition(after, old).filter(next -> next.fileNode() == old.fileNode()).isPresent();
  }

  /** Counts the partitions of {@code rootOid} in {@code schema} that {@code other} lacks. */
  private static long countOtherPartitions(ShardSchema schema, ShardSchema other, long rootOid) {
    return schema.listPartitions(rootOid).stream()
        .filter(partition -> findPartition(other, partition).isEmpty())
        .count();
  }

  private static Optional<Relation> findPartition(ShardSchema schema, Relation partition) {
    return schema
        .findRelation(partition.oid())
        .filter(found -> found.rootOid() == partition.rootOid());
  }

  private static Stream<Relation> listLeaves(ShardSchema schema, long rootOid) {
    return schema.listPartitions(rootOid).stream().filter(relation -> !relation.isPartitioned());
  }
}
