package io.kiloshard.sql.planner;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.analysis.KeyKind;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns by which a later statement finds a row again: its shard key and a unique key. Rows
 * that pass between statements carry them as {@code kiloshard_key_1}, {@code kiloshard_key_2} and
 * so on.
 *
 * @param isDeferrable whether two rows can have the same identity until the key is checked
 */
record RowIdentity(Table table, List<Column> columns, boolean isDeferrable) {
  /** Returns null unless {@code table} has a unique index on NOT NULL columns. */
  static @Nullable RowIdentity findIdentity(Table table) {
    return Stream.concat(table.findPrimaryKey().stream(), table.indexes().stream())
        .filter(Index::unique)
        .map(
            index ->
                new RowIdentity(
                    table,
                    Stream.concat(
                            Stream.ofNullable(table.isDistributed() ? table.shardKey() : null),
                            index.getColumnNames().stream())
                        .distinct()
                        .map(name -> table.findColumn(name).orElseThrow())
                        .toList(),
                    table.isDeferrable(index)))
        .filter(
            identity ->
                identity.columns.stream()
                    .allMatch(column -> column.notNull() || column.name().equals(table.shardKey())))
        .min(Comparator.comparing(RowIdentity::isDeferrable))
        .orElse(null);
  }

  /** Tests whether no UPDATE can change the identity of a row. */
  boolean isImmutable() {
    return columns.stream().allMatch(column -> KeyKind.findForColumn(table, column.name()) != null);
  }

  /**
   * Returns the first column, which in a sharded table is the shard key and can match many rows.
   */
  RowIdentity keepShardKey() {
    return new RowIdentity(table, columns.subList(0, 1), isDeferrable);
  }

  String formatSelectList(String qualifier) {
    return formatColumns(
        index -> formatColumn(qualifier, index) + " AS " + formatName(index), ", ");
  }

  /** Returns the names that {@link #formatSelectList} gives. */
  String formatNames() {
    return formatColumns(RowIdentity::formatName, ", ");
  }

  /** Returns the condition that joins the table to a relation with {@link #formatSelectList}. */
  String formatJoin(String qualifier, String relationName) {
    return formatMatch(qualifier, index -> relationName + '.' + formatName(index));
  }

  /**
   * Returns the condition that each column equals the value that {@code valueFormatter} gives for
   * its index.
   */
  String formatMatch(String qualifier, IntFunction<String> valueFormatter) {
    return formatColumns(
        index -> formatColumn(qualifier, index) + " = " + valueFormatter.apply(index), " AND ");
  }

  /**
   * Returns the condition for the rows in {@code rowsQuery}, a parenthesized query with {@link
   * #formatSelectList}.
   */
  String formatMembership(String qualifier, String rowsQuery) {
    return "(%s) IN (SELECT %s FROM %s kiloshard_keys)"
        .formatted(
            formatColumns(index -> formatColumn(qualifier, index), ", "), formatNames(), rowsQuery);
  }

  static String formatName(int index) {
    return "kiloshard_key_" + (index + 1);
  }

  private String formatColumn(String qualifier, int index) {
    return qualifier + '.' + quoteIdentifier(columns.get(index).name());
  }

  private String formatColumns(IntFunction<String> formatter, String separator) {
    return IntStream.range(0, columns.size()).mapToObj(formatter).collect(joining(separator));
  }
}
