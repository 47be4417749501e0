package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.sql.plan.Invalidation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which indexes can be global, and keeps schema changes from invalidating their entries.
 */
final class GlobalIndexRules {
  private GlobalIndexRules() {}

  /**
   * Derives the global form of {@code index}. {@code number} makes its entry table's name unique.
   */
  static GlobalIndex defineIndex(
      Table table, Index index, List<String> includedColumns, long number) {
    List<String> primaryKey = table.findPrimaryKey().map(Index::getColumnNames).orElse(List.of());
    List<String> columns =
        Stream.concat(index.getColumnNames().stream(), primaryKey.stream()).distinct().toList();
    if (primaryKey.isEmpty()
        || Invalidation.listPartitionColumns(table).stream()
            .noneMatch(column -> column.name().equals(columns.getFirst()))
        || !columns.stream()
            .map(name -> table.findColumn(name).orElseThrow())
            .allMatch(column -> isIndexable(column) && isTransferable(column))) {
      throw createDefinitionError();
    }
    // The trigger of a covering index reads the shard key too.
    List<String> values =
        includedColumns.isEmpty()
            ? List.of()
            : Stream.concat(includedColumns.stream(), Stream.ofNullable(table.shardKey()))
                .filter(name -> !columns.contains(name))
                .distinct()
                .toList();
    var global =
        new GlobalIndex(
            index.name(),
            new TableName(
                values.isEmpty() ? table.name().schema() : GlobalUniqueKey.CLAIM_SCHEMA,
                GlobalIndex.ENTRY_TABLE_PREFIX + number),
            columns,
            false,
            0,
            values);
    if (global.hasIncludedColumns() && !canCover(table, global)) {
      throw createCoverageError();
    }
    return global;
  }

  /** The primary key must decide a row's bucket, so that one agent at a time writes each entry. */
  private static boolean canCover(Table table, GlobalIndex index) {
    return table.kind() == Table.Kind.SHARDED
        && table.findPrimaryKey().orElseThrow().getColumnNames().stream()
            .anyMatch(name -> name.equals(table.shardKey()) || name.equals(table.routingId()))
        && index.includedColumns().stream()
            .map(name -> table.findColumn(name).orElseThrow())
            .allMatch(column -> column.collation() == null && isTransferable(column));
  }

  static SqlException createCoverageError() {
    return SqlException.unsupported(
        "this global index cannot have INCLUDE",
        "The table must have a shard key but no parent, and its primary key must contain the shard key or the generated ID. Each column needs the default collation, and an enum type or a built-in type other than xml, tsquery, regconfig and aclitem.");
  }

  static SqlException createDefinitionError() {
    return SqlException.unsupported(
        "this index cannot be global",
        "The table must be sharded and have a primary key. The index needs two or more stored NOT NULL columns with the default collation, "
            + "and no predicate. Its first column must be an integer, text or uuid other than the shard key, and no column may be a tsquery or regconfig.");
  }

  /** Returns the index after a schema change, or nothing if it or its entry table was dropped. */
  static Optional<GlobalIndex> followIndex(
      GlobalIndex index,
      Relation previous,
      Relation relation,
      ShardSchema after,
      Set<String> convertedColumns) {
    Optional<String> name = findCurrentName(index.name(), previous, relation);
    // A covering index is registered before its tables are created.
    boolean hasLostEntries =
        !index.hasIncludedColumns() && after.findRelation(index.entries()).isEmpty();
    if (name.isEmpty() || hasLostEntries) {
      return Optional.empty();
    }
    var columns = new ArrayList<String>();
    for (String columnName : index.columns()) {
      Relation.Attribute old = previous.findAttribute(columnName).orElseThrow();
      relation
          .findAttribute(old.number())
          .map(Relation.Attribute::column)
          .filter(
              column ->
                  isIndexable(column)
                      && column.typeName().equals(old.column().typeName())
                      && !convertedColumns.contains(columnName))
          .ifPresent(column -> columns.add(column.name()));
    }
    // The trigger of a covering index names its columns, and would miss a rewrite of their values.
    boolean breaksTrigger =
        index.hasIncludedColumns()
            && Stream.of(index.columns(), index.includedColumns())
                .flatMap(List::stream)
                .anyMatch(
                    columnName ->
                        convertedColumns.contains(columnName)
                            || previous
                                .findAttribute(columnName)
                                .flatMap(old -> relation.findAttribute(old.number()))
                                .filter(current -> current.column().name().equals(columnName))
                                .isEmpty());
    if (breaksTrigger
        || columns.size() < index.columns().size()
        || relation.indexes().stream()
            .noneMatch(key -> key.primary() && columns.containsAll(key.getColumnNames()))
        || relation.foreignKeys().stream()
            .anyMatch(
                key ->
                    (key.assignsColumns() || key.cascadesUpdates())
                        && !Collections.disjoint(key.columns(), columns))) {
      throw SqlException.unsupported(
          "the columns of global index \""
              + index.name()
              + "\" cannot be changed by ALTER TABLE or by a foreign key action",
          "Drop the index first.");
    }
    return Optional.of(
        new GlobalIndex(
            name.get(),
            index.entries(),
            columns,
            index.isReady(),
            index.epoch(),
            index.includedColumns()));
  }

  /** Entries travel in binary, which changes or rejects some values of a few built-in types. */
  private static boolean isTransferable(Column column) {
    return TypeOids.isUserDefined(column.typeOid())
        || ExactText.hasExactBinaryForm(column.typeOid());
  }

  private static boolean isIndexable(Column column) {
    return column.notNull()
        && column.collation() == null
        && column.generation() != Column.Generation.COMPUTED;
  }

  /** An index was renamed if a name that did not exist before now has its keys. */
  private static Optional<String> findCurrentName(
      String name, Relation previous, Relation relation) {
    return relation.indexes().stream()
        .filter(
            index ->
                index.name().equals(name)
                    || relation.indexes().stream().noneMatch(other -> other.name().equals(name))
                        && !previous.indexes().contains(index)
                        && previous
                            .indexes()
                            .contains(
                                new Index(name, index.keys(), index.unique(), index.primary())))
        .map(Index::name)
        .findAny();
  }
}
