package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.sql.plan.Invalidation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which indexes can be global, and keeps schema changes from invalidating their entries.
 */
final class GlobalIndexRules {
  private GlobalIndexRules() {}

  /**
   * Derives the global form of {@code index}. {@code number} makes its entry table's name unique.
   *
   * @param nestedDomainColumns those whose old values an entry could reject. The key ends before
   *     the first of them
   */
  static GlobalIndex defineIndex(
      Table table,
      Index index,
      List<String> includedColumns,
      List<String> nestedDomainColumns,
      long number) {
    EscrowRules.checkGlobalIndex(table);
    List<String> primaryKey = table.findPrimaryKey().map(Index::getColumnNames).orElse(List.of());
    // An entry's key decides its row's bucket, so that one agent at a time writes it.
    boolean needsShardKey = table.routingId() == null || !primaryKey.contains(table.routingId());
    List<String> columns =
        Stream.of(
                index.getColumnNames().stream()
                    .takeWhile(
                        name -> !nestedDomainColumns.contains(name) || primaryKey.contains(name)),
                primaryKey.stream(),
                Stream.ofNullable(needsShardKey ? table.shardKey() : null))
            .flatMap(Function.identity())
            .distinct()
            .toList();
    if (primaryKey.isEmpty()
        || Invalidation.listPartitionColumns(table).stream()
            .noneMatch(column -> column.name().equals(columns.getFirst()))
        || !columns.stream()
            .map(name -> table.findColumn(name).orElseThrow())
            .allMatch(
                column ->
                    (isIndexable(column) || column.name().equals(table.shardKey()))
                        && isTransferable(column))) {
      throw createDefinitionError();
    }
    List<String> values =
        includedColumns.stream()
            .filter(
                name ->
                    !columns.contains(name) && isTransferable(table.findColumn(name).orElseThrow()))
            .distinct()
            .toList();
    return new GlobalIndex(
        index.name(),
        new TableName(GlobalUniqueKey.CLAIM_SCHEMA, GlobalIndex.ENTRY_TABLE_PREFIX + number),
        columns,
        false,
        0,
        values,
        List.of());
  }

  static SqlException createDefinitionError() {
    return SqlException.unsupported(
        "this index cannot be global",
        "The table must be sharded and have a primary key. The index needs two or more stored NOT NULL columns with the default collation, "
            + "and no predicate. Its first column must be an integer, text or uuid other than the shard key, and no column may be a tsquery or regconfig.");
  }

  /** Returns the index after a schema change, or nothing if it or its entry table was dropped. */
  static Optional<GlobalIndex> updateDefinition(
      GlobalIndex index,
      Relation previous,
      Relation relation,
      ShardSchema after,
      Set<String> convertedColumns) {
    Optional<String> name = findCurrentName(index.name(), previous, relation);
    // An index with an outbox is registered before its tables are created.
    if (name.isEmpty() || !index.hasOutbox() && after.findRelation(index.entries()).isEmpty()) {
      return Optional.empty();
    }
    List<String> columns = mapColumnNames(index.columns(), previous, relation, convertedColumns);
    List<String> includedColumns =
        mapColumnNames(index.includedColumns(), previous, relation, convertedColumns);
    if (columns.size() < index.columns().size()
        || includedColumns.size() < index.includedColumns().size()
        || relation.indexes().stream()
            .noneMatch(key -> key.primary() && columns.containsAll(key.getColumnNames()))
        || IntStream.range(0, columns.size())
            .anyMatch(
                key ->
                    isIndexable(getColumn(previous, index.columns().get(key)))
                        && !isIndexable(getColumn(relation, columns.get(key))))) {
      throw SqlException.unsupported(
          "the columns of global index \"" + index.name() + "\" cannot be changed by ALTER TABLE",
          "Drop the index first.");
    }
    return Optional.of(
        new GlobalIndex(
            name.get(),
            index.entries(),
            columns,
            index.isReady(),
            index.epoch(),
            includedColumns,
            index.splitValues()));
  }

  /**
   * Returns {@code index} unless its entries' keys rely on a routing ID that the table has lost.
   */
  static GlobalIndex checkRoutingId(
      Table previousTable, GlobalIndex previousIndex, Table table, GlobalIndex index) {
    if (new GlobalIndexSql(previousTable, previousIndex).keyDecidesBucket()
        && !new GlobalIndexSql(table, index).keyDecidesBucket()) {
      throw SqlException.unsupported(
          "global index \"%s\" depends on the generated IDs of column \"%s\""
              .formatted(index.name(), previousTable.routingId()),
          "Drop the index first, and create it again afterwards.");
    }
    return index;
  }

  /**
   * Returns the present names of the columns that have kept their type and values. A rewrite fires
   * no trigger.
   */
  private static List<String> mapColumnNames(
      List<String> names, Relation previous, Relation relation, Set<String> convertedColumns) {
    return names.stream()
        .filter(name -> !convertedColumns.contains(name))
        .map(name -> previous.findAttribute(name).orElseThrow())
        .flatMap(
            old ->
                relation
                    .findAttribute(old.number())
                    .map(Relation.Attribute::column)
                    .filter(column -> column.typeName().equals(old.column().typeName()))
                    .stream())
        .map(Column::name)
        .toList();
  }

  private static Column getColumn(Relation relation, String name) {
    return relation.findAttribute(name).orElseThrow().column();
  }

  /** Entries travel as text, which does not keep every value of a few built-in types. */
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
