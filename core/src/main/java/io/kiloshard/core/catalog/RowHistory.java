package io.kiloshard.core.catalog;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The schema changes that a bucket move can follow without a restart. See
 * journal/ddl-during-growth.md.
 *
 * @param baseVersion the last version that ends every move in progress
 * @param resetVersionsByTable for each table that was dropped or truncated since, the last version
 *     that did so
 * @param addedColumns the columns that were added since. A row that a move has read without one
 *     gets its default on the target, so that default must not change
 */
public record RowHistory(
    long baseVersion, Map<String, Long> resetVersionsByTable, List<String> addedColumns) {
  /** Bounds the size of the catalog. One further entry restarts the moves. */
  private static final int MAX_ENTRY_COUNT = 128;

  public RowHistory {
    resetVersionsByTable = Collections.unmodifiableMap(new TreeMap<>(resetVersionsByTable));
    addedColumns = List.copyOf(addedColumns);
  }

  public static RowHistory startAt(long version) {
    return new RowHistory(version, Map.of(), List.of());
  }

  /** Rows that were read under a lower result than the present one no longer exist. */
  public long getResetVersion(TableName table) {
    return resetVersionsByTable.getOrDefault(table.toSql(), baseVersion);
  }

  /** Returns the form that {@link #addedColumns} contains. */
  public static String formatColumn(Table table, Column column) {
    return table.name().toSql() + "." + column.name();
  }

  public RowHistory addVersion(
      long version, Collection<TableName> resetTables, List<String> newColumns) {
    var versions = new TreeMap<>(resetVersionsByTable);
    resetTables.forEach(table -> versions.put(table.toSql(), version));
    List<String> columns =
        Stream.concat(addedColumns.stream(), newColumns.stream()).distinct().toList();
    return versions.size() + columns.size() > MAX_ENTRY_COUNT
        ? startAt(version)
        : new RowHistory(baseVersion, versions, columns);
  }
}
