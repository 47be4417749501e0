package io.kiloshard.agent.move;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.RowHistory;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.move.ExactText;
import io.kiloshard.replication.ChangedRows;
import io.kiloshard.replication.PublishedRelation;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A table with rows in an attempt's buckets, and what the source's system catalogs say about it.
 *
 * @param resetVersion see {@link RowHistory#getResetVersion}
 * @param inexactColumns those whose values logical decoding does not deliver exactly
 * @param compositeColumns those that cannot be compared with an untyped literal
 * @param actionColumns those that a foreign key action, or a trigger that it fires, can assign
 * @param triggerColumns those that such a trigger can assign in an action of a reference table. An
 *     outdated copy can get other values than its row
 * @param hasKeyTrigger whether one of them is on either side of a foreign key with an action
 * @param hasPrimaryKeyTrigger whether such a trigger can assign the primary key, which the two sets
 *     omit, since finding a changed row without it would copy too many others
 * @param followsReferenceTable whether a write to a reference table can change rows of this one. It
 *     then changes them on the target too, independently of the stream
 * @param hasCascadedDeletes whether such a write can only delete rows. After an updating action, a
 *     row that is not found could still exist with other values
 * @param copiedGeneratedColumns all stored generated columns, if the target might compute another
 *     value for one, because a function can have been replaced or a conversion to text depends on
 *     settings
 * @param stringColumns those whose base type is bytea, text or varchar
 * @param byteStringColumns those whose base type is bytea
 */
record MovingTable(
    Table table,
    long resetVersion,
    Set<String> inexactColumns,
    Set<String> compositeColumns,
    Set<String> actionColumns,
    List<String> triggerColumns,
    boolean hasKeyTrigger,
    boolean hasPrimaryKeyTrigger,
    boolean followsReferenceTable,
    boolean hasCascadedDeletes,
    Set<String> copiedGeneratedColumns,
    Set<String> stringColumns,
    Set<String> byteStringColumns) {

  /** The text of 1,600 columns with strings of this length stays below PostgreSQL's 1 GB. */
  static final int MAX_SHORT_STRING_BYTES = 64 * 1024;

  private static final String DESCRIBE_SQL =
      """
      WITH RECURSIVE follower(table_oid, is_delete_only) AS (
        SELECT to_regclass(name)::oid, true FROM pg_catalog.unnest(?::text[]) name
         UNION
        SELECT conrelid, is_delete_only AND confdeltype = 'c'
                         AND conrelid NOT IN (SELECT conrelid FROM pg_constraint WHERE %1$s)
          FROM pg_constraint JOIN follower ON confrelid = table_oid
         WHERE confdeltype = 'c' OR %1$s)
      SELECT ARRAY(SELECT attname::text FROM pg_attribute
                    WHERE attrelid = t.oid AND attnum > 0 AND kiloshard.has_inexact_output(atttypid)),
             ARRAY(SELECT attname::text FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
                    WHERE attrelid = t.oid AND typcategory = 'C'),
             ARRAY(SELECT attname::text FROM pg_constraint
                     JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                    WHERE conrelid = t.oid AND %1$s),
             t.oid IN (SELECT table_oid FROM follower),
             t.oid IN (SELECT table_oid FROM follower WHERE is_delete_only),
             ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = t.oid AND attgenerated = 's' AND EXISTS (
                     SELECT FROM pg_attrdef d JOIN pg_attribute a ON (a.attrelid, a.attnum) = (adrelid, adnum)
                      WHERE adrelid = t.oid AND a.attgenerated = 's'
                        AND (adbin::text ~ 'XMLEXPR|:resultcollid [1-9][0-9]* :coerceformat'
                             OR EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (d.tableoid, d.oid)
                                           AND refclassid = 'pg_proc'::regclass)))),
             ARRAY(SELECT attname::text FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
                    WHERE attrelid = t.oid
                      AND (typoutput::oid, typcategory) IN (('pg_catalog.byteaout'::regproc::oid, 'U'), ('pg_catalog.textout'::regproc::oid, 'S'),
                                                            ('pg_catalog.varcharout'::regproc::oid, 'S'))),
             ARRAY(SELECT attname::text FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
                    WHERE attrelid = t.oid AND typoutput = 'pg_catalog.byteaout'::regproc)
        FROM (SELECT to_regclass(name)::oid, number
            FROM pg_catalog.unnest(?::text[]) WITH ORDINALITY n(name, number)) t(oid, number)
      ORDER BY number
      """
          .formatted(BucketRows.UPDATING_FOREIGN_KEY_CONDITION);

  static List<MovingTable> describeTables(Connection source, Catalog catalog, List<Table> tables)
      throws SQLException {
    List<Table> referenceTables =
        catalog.tables().stream().filter(table -> table.kind() == Table.Kind.REFERENCE).toList();
    try (PreparedStatement statement = source.prepareStatement(DESCRIBE_SQL)) {
      statement.setObject(1, listNames(referenceTables));
      statement.setObject(2, listNames(tables));
      ResultSet row = statement.executeQuery();
      var described = new ArrayList<MovingTable>();
      while (row.next()) {
        Table table = tables.get(described.size());
        var actionColumns = new HashSet<>(readNames(row, 3));
        var triggerColumns = new ArrayList<String>();
        if (!actionColumns.isEmpty() && row.getBoolean(4)) {
          triggerColumns.addAll(listTriggerColumns(catalog, table));
        }
        boolean hasPrimaryKeyTrigger =
            triggerColumns.removeAll(
                table.findPrimaryKey().map(Index::getColumnNames).orElse(List.of()));
        actionColumns.addAll(triggerColumns);
        described.add(
            new MovingTable(
                table,
                catalog.getRowHistory().getResetVersion(table.name()),
                readNames(row, 1),
                readNames(row, 2),
                actionColumns,
                triggerColumns,
                triggerColumns.stream().anyMatch(name -> isActionKey(catalog, table, name)),
                hasPrimaryKeyTrigger,
                row.getBoolean(4),
                row.getBoolean(5),
                readNames(row, 6),
                readNames(row, 7),
                readNames(row, 8)));
      }
      return described;
    }
  }

  private static boolean isActionKey(Catalog catalog, Table table, String columnName) {
    return catalog.tables().stream()
        .anyMatch(
            other ->
                other.foreignKeys().stream()
                    .filter(ForeignKey::hasAction)
                    .anyMatch(
                        key ->
                            other.name().equals(table.name()) && key.columns().contains(columnName)
                                || (key.target().equals(table.name())
                                        || key.target().equals(table.findPartitionRoot()))
                                    && key.targetColumns().contains(columnName)));
  }

  /** Returns the columns that a trigger of {@code table} or of a related partition can assign. */
  static List<String> listTriggerColumns(Catalog catalog, Table table) {
    List<Table> relatedTables =
        catalog.tables().stream()
            .filter(other -> Objects.equals(other.findPartitionRoot(), table.findPartitionRoot()))
            .toList();
    return table.listStoredColumnNames().stream()
        .filter(name -> relatedTables.stream().anyMatch(other -> other.mayAssignInUpdate(name)))
        .toList();
  }

  /** Tests whether the table has been dropped or truncated since its description. */
  boolean isObsolete(Catalog catalog) {
    return catalog.getRowHistory().getResetVersion(table.name()) > resetVersion;
  }

  /** Tests whether the stream has the exact value of each column that the target must be sent. */
  boolean isDecodedExactly() {
    return inexactColumns.isEmpty() && copiedGeneratedColumns.isEmpty() && !hasKeyTrigger;
  }

  List<String> listCopiedColumnNames() {
    return Stream.concat(
            table.listStoredColumnNames().stream(), copiedGeneratedColumns.stream().sorted())
        .toList();
  }

  /** Returns expressions whose text reads back as the values of {@code columnNames}. */
  String formatExactValues(List<String> columnNames) {
    return columnNames.stream()
        .map(
            name -> {
              String column = "t." + SqlText.quoteIdentifier(name);
              return inexactColumns.contains(name) ? ExactText.formatExactValue(column) : column;
            })
        .collect(Collectors.joining(", "));
  }

  /** As {@link #formatExactValues} for all columns, with a digest in place of a long string. */
  String formatChecksumValues() {
    return table.columns().stream()
        .map(Column::name)
        .map(
            name ->
                stringColumns.contains(name)
                    ? "CASE WHEN %s > %d THEN pg_catalog.md5(t.%s) ELSE t.%3$s::pg_catalog.text END"
                        .formatted(
                            formatLength(name),
                            MAX_SHORT_STRING_BYTES,
                            SqlText.quoteIdentifier(name))
                    : formatExactValues(List.of(name)))
        .collect(Collectors.joining(", "));
  }

  /** Returns an expression for the bytes in one of {@link #stringColumns}. It reads no TOAST. */
  static String formatLength(String columnName) {
    return "pg_catalog.octet_length(t." + SqlText.quoteIdentifier(columnName) + ")";
  }

  ChangedRows createChangedRows(PublishedRelation relation) {
    List<String> storedNames = table.listStoredColumnNames();
    // An action may have assigned a column on the target, in a version that the source lacks.
    List<String> identity =
        relation.identity().stream()
            .filter(name -> storedNames.contains(name) && !actionColumns.contains(name))
            .toList();
    return new ChangedRows(
        identity,
        this::isSearchable,
        identity.stream()
            .filter(name -> !relation.hasFullIdentity() && isSearchable(name))
            .map(name -> table.findColumn(name).orElseThrow())
            .filter(column -> !TypeOids.isUserDefined(column.typeOid()))
            .toList());
  }

  private boolean isSearchable(String name) {
    return ChangedRows.hasFastComparison(table.findColumn(name).orElseThrow())
        || !inexactColumns.contains(name)
            && !compositeColumns.contains(name)
            && table.indexes().stream().anyMatch(index -> index.getColumnNames().contains(name));
  }

  private static String[] listNames(List<Table> tables) {
    return tables.stream().map(table -> table.name().toSql()).toArray(String[]::new);
  }

  static Set<String> readNames(ResultSet row, int columnNumber) throws SQLException {
    return Set.copyOf(List.of((String[]) row.getArray(columnNumber).getArray()));
  }
}
