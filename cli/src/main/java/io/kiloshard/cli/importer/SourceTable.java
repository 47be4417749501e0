package io.kiloshard.cli.importer;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A table or partition of the source.
 *
 * @param rootName its own name, unless it is a partition
 * @param storedColumns those that a copy of a row supplies
 * @param values for each stored column, an expression whose text reads back as its value
 * @param searchableColumns the base type of each that can be compared with a list of literals
 * @param generatedValues the stored generated columns, which the cluster computes again
 * @param hasIdentity whether logical decoding identifies its updated and deleted rows
 */
record SourceTable(
    TableName name,
    TableName rootName,
    boolean isPartitioned,
    List<String> storedColumns,
    List<String> values,
    Map<String, BaseType> searchableColumns,
    List<String> generatedValues,
    boolean hasIdentity,
    boolean hasVirtualColumn) {

  /** Both names are qualified. */
  record BaseType(String name, String equalityOperator, boolean isOfDomain) {}

  private static final String LIST_SQL =
      """
      SELECT n.nspname, c.relname, rn.nspname, r.relname, c.relkind = 'p', columns.*,
             ARRAY(SELECT 't.' || quote_ident(attname) FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 's' ORDER BY attnum),
             c.relreplident = 'f' OR EXISTS (
               SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate
                  AND CASE c.relreplident WHEN 'd' THEN indisprimary ELSE indisreplident END),
             EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped)
        FROM pg_class c
        JOIN pg_namespace n ON n.oid = c.relnamespace
        JOIN pg_class r ON r.oid = coalesce(pg_partition_root(c.oid), c.oid)
        JOIN pg_namespace rn ON rn.oid = r.relnamespace,
             LATERAL (
               SELECT coalesce(array_agg(attname::text ORDER BY attnum), '{}'),
                      -- The output function of xml drops a declaration.
                      coalesce(array_agg('t.' || quote_ident(attname) || CASE WHEN typoutput = 'xml_out'::regproc THEN '::text'
                                              WHEN atttypid = 'xml[]'::regtype THEN '::text[]' ELSE '' END
                                         ORDER BY attnum), '{}'),
                      coalesce(array_agg(ARRAY[attname::text, base.name, base.equality, y.typtype::text]) FILTER (WHERE base.name IS NOT NULL), '{}')
                 FROM pg_attribute JOIN pg_type y ON y.oid = atttypid LEFT JOIN LATERAL (
                        WITH RECURSIVE types (id) AS (VALUES (atttypid) UNION ALL SELECT typbasetype FROM types JOIN pg_type ON oid = id)
                        SELECT format('%s.%I', b.typnamespace::regnamespace, b.typname), format('OPERATOR(%s.=)', oprnamespace::regnamespace)
                          FROM types JOIN pg_type b ON b.oid = id AND b.typtype <> 'd'
                          JOIN pg_opclass ON opcdefault AND opcmethod = (SELECT oid FROM pg_am WHERE amname = 'btree')
                           AND opcintype = CASE WHEN b.typtype = 'e' THEN 'anyenum'::regtype WHEN b.oid = 'varchar'::regtype THEN 'text'::regtype
                                                WHEN b.oid = 'cidr'::regtype THEN 'inet'::regtype ELSE b.oid::regtype END
                          JOIN pg_amop ON amopfamily = opcfamily AND amoplefttype = opcintype AND amoprighttype = opcintype AND amopstrategy = 3
                          JOIN pg_operator o ON o.oid = amopopr AND oprname = '='
                         WHERE b.typcategory IN ('D', 'E', 'I', 'N', 'S') OR b.oid IN ('uuid'::regtype, 'bytea'::regtype)
                      ) base (name, equality) ON true
                WHERE attrelid = c.oid AND attnum > 0 AND attgenerated = '') columns
       WHERE c.relkind IN ('r', 'p') ORDER BY 1, 2
      """;

  static List<SourceTable> listTables(Connection source, Set<TableName> names) throws SQLException {
    var tables = new ArrayList<SourceTable>();
    try (Statement statement = source.createStatement();
        ResultSet row = statement.executeQuery(LIST_SQL)) {
      while (row.next()) {
        var name = new TableName(row.getString(1), row.getString(2));
        if (names.contains(name)) {
          tables.add(
              new SourceTable(
                  name,
                  new TableName(row.getString(3), row.getString(4)),
                  row.getBoolean(5),
                  readStrings(row, 6),
                  readStrings(row, 7),
                  readBaseTypes(row, 8),
                  readStrings(row, 9),
                  row.getBoolean(10),
                  row.getBoolean(11)));
        }
      }
    }
    return tables;
  }

  /** Returns the FROM and WHERE clauses that select rows, with the alias {@code t}. */
  String formatSelection(String condition) {
    return "FROM " + formatReference() + " t WHERE " + condition;
  }

  /** Excludes the children by inheritance, which an import can only skip. */
  String formatReference() {
    return (isPartitioned ? "" : "ONLY ") + name.toSql();
  }

  /** Names the operator, since a client can define one that matches the column's type better. */
  String formatMembership(String columnName, String literals) {
    BaseType type = Objects.requireNonNull(searchableColumns.get(columnName));
    return "t.%1$s::%2$s %3$s ANY (ARRAY[%4$s]::%2$s[])"
        .formatted(SqlText.quoteIdentifier(columnName), type.name, type.equalityOperator, literals);
  }

  /** A proxy routes by a plain list. A domain over an enum has no operator without the cast. */
  String formatClusterMembership(String columnName, String literals) {
    BaseType type = Objects.requireNonNull(searchableColumns.get(columnName));
    return "t.%s%s IN (%s)"
        .formatted(
            SqlText.quoteIdentifier(columnName), type.isOfDomain ? "::" + type.name : "", literals);
  }

  String formatValues() {
    return String.join(", ", values);
  }

  String formatComparedValues() {
    return Stream.concat(values.stream(), generatedValues.stream())
        .collect(Collectors.joining(", "));
  }

  String formatCopyIn() {
    return "COPY %s %s FROM STDIN"
        .formatted(name.toSql(), SqlText.formatColumnList(storedColumns.stream()));
  }

  private static Map<String, BaseType> readBaseTypes(ResultSet row, int columnNumber)
      throws SQLException {
    return Stream.of((Object[]) row.getArray(columnNumber).getArray())
        .map(String[].class::cast)
        .collect(
            Collectors.toMap(
                fields -> fields[0],
                fields -> new BaseType(fields[1], fields[2], fields[3].equals("d"))));
  }

  private static List<String> readStrings(ResultSet row, int columnNumber) throws SQLException {
    return List.of((String[]) row.getArray(columnNumber).getArray());
  }
}
