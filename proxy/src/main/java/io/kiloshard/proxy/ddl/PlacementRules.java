package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.ForeignKeyLocality;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.Table.Kind;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.ddl.AddedForeignKey;
import io.kiloshard.sql.rewrite.InsertDefaults;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Refuses schemas whose constraints one shard cannot enforce, or whose rows a move would lose. */
final class PlacementRules {
  private static final Set<Integer> INTEGER_TYPES =
      Set.of(TypeOids.INT2, TypeOids.INT4, TypeOids.INT8);
  private static final Set<Integer> TEXT_TYPES = Set.of(TypeOids.TEXT, TypeOids.VARCHAR);

  private PlacementRules() {}

  /** {@code mayLackKey} allows a reference table without a primary key, which a dump adds last. */
  static void checkRelation(Catalog catalog, Relation relation, boolean mayLackKey) {
    Table table = catalog.findTable(relation.name()).orElseThrow();
    if (relation.unsupportedFeature() != null) {
      throw createError(table, relation.unsupportedFeature(), "Use a plain, permanent table.");
    }
    if (table.kind() == Kind.REFERENCE
        && !(mayLackKey && table.findPrimaryKey().isEmpty())
        && (!relation.hasImmediatePrimaryKey() || table.findPrimaryKey().isEmpty())) {
      throw createError(
          table,
          "a reference table without a primary key",
          "Add a B-tree primary key that is not deferrable.");
    }
    if (table.hasTrait(Table.Trait.PARTITIONED) && table.kind() == Kind.REFERENCE) {
      throw createError(table, "a partitioned reference table", "Use a plain table.");
    }
    if (table.hasTrait(Table.Trait.PARTITION) && !table.globalIndexes().isEmpty()) {
      throw createError(
          table,
          "a global index of one partition",
          "Define the global index only on the top-level table.");
    }
    for (Relation.Attribute attribute : relation.attributes()) {
      // An unsharded table is no exception, since its bucket can move to a shard with other OIDs.
      if (attribute.holdsOid()) {
        throw createError(
            table,
            "storing an object identifier in column \"" + attribute.column().name() + '"',
            "Store an object's name as text, and a large object as bytea.");
      }
    }
    if (table.isDistributed()) {
      checkShardKey(table, relation.findAttribute(table.shardKey()).orElseThrow());

      relation.exclusionKeys().forEach(key -> checkExclusionKey(table, key));
    }
    for (ForeignKey key : relation.foreignKeys()) {
      checkForeignKey(table, relation, key, catalog.findTable(key.target()).orElseThrow());
    }
  }

  /**
   * Refuses a table whose UPDATE and DELETE statements PostgreSQL would reject, because it is
   * published for moves. A dump adds the primary key last, so {@code isRestoringDump} lets the
   * table lack it, and later statements leave that state to the restore. {@code previous} is empty
   * if the statement creates the table or sets its placement.
   */
  static void checkVirtualColumns(
      Catalog catalog, Relation relation, Optional<Relation> previous, boolean isRestoringDump) {
    Table table = catalog.findTable(relation.name()).orElseThrow();
    if (hasVirtualColumn(relation)
        && relation.needsFullIdentity(table)
        && !(lacksPrimaryKey(relation)
            && (isRestoringDump
                || previous
                    .filter(old -> hasVirtualColumn(old) && lacksPrimaryKey(old))
                    .isPresent()))) {
      throw createError(
          table,
          "a virtual generated column without a primary key of plain columns",
          "Declare the column STORED, or add a primary key that is neither deferrable nor a global unique key.");
    }
  }

  private static boolean hasVirtualColumn(Relation relation) {
    return relation.attributes().stream().anyMatch(Relation.Attribute::virtual);
  }

  private static boolean lacksPrimaryKey(Relation relation) {
    return relation.indexes().stream().noneMatch(Index::primary);
  }

  /** Whether PostgreSQL's implicit conversion leaves every value in its bucket. */
  static boolean preservesHash(Column previous, Column current) {
    return previous.typeName().equals(current.typeName())
        || INTEGER_TYPES.contains(previous.typeOid()) && INTEGER_TYPES.contains(current.typeOid())
        || TEXT_TYPES.contains(previous.typeOid()) && current.typeOid() == TypeOids.TEXT;
  }

  private static void checkShardKey(Table table, Relation.Attribute attribute) {
    Column key = attribute.column();
    if (table.kind() == Kind.CHILD && key.typeOid() != TypeOids.INT8) {
      throw createError(
          table,
          "a child table's shard key of type " + key.typeName(),
          "Use bigint, the type of the parent's ID.");
    }
    if (!INTEGER_TYPES.contains(key.typeOid())
        && !TEXT_TYPES.contains(key.typeOid())
        && key.typeOid() != TypeOids.UUID) {
      throw createError(
          table,
          "a shard key of type " + key.typeName(),
          "Use an integer, text, varchar or uuid column.");
    }
    if (!attribute.deterministic() || key.generation() == Column.Generation.COMPUTED) {
      throw createError(
          table, "a computed or nondeterministically collated shard key", "Use a plain column.");
    }
  }

  private static void checkExclusionKey(Table table, Relation.ExclusionKey key) {
    if (key.columns().stream()
        .noneMatch(column -> ForeignKeyLocality.decidesBucket(table, column))) {
      throw createError(
          table,
          "exclusion constraint \"" + key.name() + "\" without equality on the shard key",
          "Use EXCLUDE ("
              + SqlText.quoteIdentifier(table.getShardKeyColumn().name())
              + " WITH =, ...).");
    }
  }

  private static void checkForeignKey(
      Table table, Relation relation, ForeignKey key, Table target) {
    if (key.assignsDefaults()
        && table.columns().stream()
            .filter(column -> key.columns().contains(column.name()))
            .anyMatch(column -> InsertDefaults.needsWrittenDefault(table, column))) {
      throw createError(
          table,
          "SET DEFAULT in foreign key \""
              + key.name()
              + "\" with a default that reads the time or a sequence",
          "Use SET NULL or a constant default.");
    }
    for (int index = 0; index < key.columns().size(); index++) {
      // A cascade from a column that decides its own row's bucket never fires, as it cannot change.
      boolean assigned =
          key.assignsColumns()
                  && relation
                      .assignedNumbers()
                      .contains(
                          relation.findAttribute(key.columns().get(index)).orElseThrow().number())
              || key.cascadesUpdates()
                  && !ForeignKeyLocality.decidesBucket(target, key.targetColumns().get(index));
      if (assigned && ForeignKeyLocality.decidesBucket(table, key.columns().get(index))) {
        throw createError(
            table,
            "an action of foreign key \"" + key.name() + "\" that changes the shard key",
            "Use NO ACTION, RESTRICT, ON DELETE CASCADE, or ON DELETE SET NULL with a list of the other columns.");
      }
    }
  }

  /**
   * Refuses the foreign keys of {@code sql} that reach other buckets. A shard validates a key
   * before {@link #checkRelation} sees it, and so reports valid rows as violations.
   */
  static void checkAddedForeignKeys(
      String sql, Table table, Catalog catalog, List<String> searchPath) {
    for (AddedForeignKey key : AddedForeignKey.parseKeys(sql)) {
      Table target = catalog.resolveTable(key.target(), searchPath).orElseThrow();
      ForeignKeyLocality.requireLocalKey(
          table,
          key.columns(),
          target,
          key.targetColumns().isEmpty()
              ? target.findPrimaryKey().map(Index::getColumnNames).orElse(List.of())
              : key.targetColumns());
    }
  }

  private static SqlException createError(Table table, String construct, String hint) {
    return SqlException.unsupported(
        construct + " is not supported across shards (table " + table.name() + ")", hint);
  }
}
