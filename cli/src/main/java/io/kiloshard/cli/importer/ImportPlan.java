package io.kiloshard.cli.importer;

import io.kiloshard.cli.importer.SchemaDump.Entry;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.postgres.Queries;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What an import creates and copies.
 *
 * @param shardKeys for each sharded table that is not a partition
 * @param beforeRows the schema statements that precede the copy
 * @param afterRows those that need consistent rows, or are faster afterwards
 */
record ImportPlan(
    PlacementFile placement,
    List<SourceTable> tables,
    Map<TableName, String> shardKeys,
    List<Entry> beforeRows,
    List<Entry> afterRows) {

  private static final String FIND_REFERENCING_COLUMN_SQL =
      """
      SELECT DISTINCT attname::text FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND conkey = ARRAY[attnum]
       WHERE conrelid = ?::regclass AND confrelid = to_regclass(?)
      """;

  static ImportPlan createPlan(SourceDatabase source, PlacementFile placement)
      throws IOException, SQLException {
    try (Connection connection = source.openConnection()) {
      SchemaDump dump = SchemaDump.dumpSchema(source.endpoint(), connection, placement.skip());
      List<SourceTable> tables = SourceTable.listTables(connection, dump.listTableNames());
      var beforeRows = new ArrayList<>(dump.preData());
      var afterRows = new ArrayList<>(dump.postData());
      var shardKeys = new HashMap<TableName, String>();
      for (SourceTable table : tables) {
        PlacementFile.Entry options = placement.findEntry(table.name()).orElse(null);
        // ImportCheck reports a partitioned reference table.
        if (options == null || options.reference() && table.isPartitioned()) {
          continue;
        }
        if (options.reference()) {
          List<Entry> primaryKeys =
              afterRows.stream().filter(entry -> isPrimaryKey(entry, table)).toList();
          afterRows.removeAll(primaryKeys);
          beforeRows.addAll(primaryKeys);
          beforeRows.add(createPlacementEntry(table, "reference = true"));
          continue;
        }
        List<String> keys = listKeyCandidates(connection, table, options);
        if (keys.size() == 1) {
          shardKeys.put(table.name(), keys.getFirst());
          // Existing IDs carry no bucket, so a child is placed by the hash of its parent's ID.
          beforeRows.add(
              createPlacementEntry(
                  table, "keep_ids = true, shard_key = " + SqlText.quoteLiteral(keys.getFirst())));
        }
      }
      // Without that key, such a table rejects the DELETE statements that apply the changes.
      List<Entry> primaryKeys =
          afterRows.stream()
              .filter(
                  entry ->
                      tables.stream()
                          .anyMatch(
                              table -> table.hasVirtualColumn() && isPrimaryKey(entry, table)))
              .toList();
      afterRows.removeAll(primaryKeys);
      beforeRows.addAll(primaryKeys);
      return new ImportPlan(placement, tables, shardKeys, beforeRows, afterRows);
    }
  }

  /** Returns the labels of the objects that exist before the rows. */
  String[] listLabels() {
    return beforeRows.stream().map(SchemaDump.Entry::getLabel).toArray(String[]::new);
  }

  /** Returns the tables and partitions that store rows. */
  List<SourceTable> listLeafTables() {
    return tables.stream().filter(table -> !table.isPartitioned()).toList();
  }

  boolean isReference(SourceTable table) {
    return placement.findEntry(table.rootName()).filter(PlacementFile.Entry::reference).isPresent();
  }

  /** Tests whether {@link #beforeRows} creates the primary key of {@code table}. */
  boolean hasKeyBeforeRows(SourceTable table) {
    return beforeRows.stream().anyMatch(entry -> isPrimaryKey(entry, table));
  }

  /** Returns all schema statements, which a resumed import must find unchanged. */
  String formatScript() {
    return Stream.concat(beforeRows.stream(), afterRows.stream())
        .map(Entry::sql)
        .collect(Collectors.joining("\n"));
  }

  private static List<String> listKeyCandidates(
      Connection source, SourceTable table, PlacementFile.Entry options) throws SQLException {
    if (options.shardKey() != null || options.parent() == null) {
      return Stream.ofNullable(options.shardKey()).toList();
    }
    return Queries.queryColumn(
        source,
        String.class,
        FIND_REFERENCING_COLUMN_SQL,
        table.name().toSql(),
        PlacementFile.parseName(options.parent()).toSql());
  }

  private static boolean isPrimaryKey(Entry entry, SourceTable table) {
    return entry.type().equals("CONSTRAINT")
        && entry.schema().equals(table.name().schema())
        && entry.name().startsWith(table.name().name() + " ")
        && entry.sql().contains(" PRIMARY KEY (");
  }

  private static Entry createPlacementEntry(SourceTable table, String options) {
    return new Entry(
        table.name().name(),
        "placement of",
        table.name().schema(),
        "ALTER TABLE %s SET (%s);".formatted(table.name().toSql(), options));
  }
}
