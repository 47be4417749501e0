package io.kiloshard.agent.move;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.replication.TablePages;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of a table whose byte and character strings are too long for a line of COPY,
 * which PostgreSQL limits to 1 GB. Such a string travels in chunks, which the target collects in a
 * large object that ends with the row's transaction.
 */
record LargeRows(Connection source, MovingTable moving) {
  /** The total length of a row's strings beyond which the row is large. */
  private static final int MAX_COPY_BYTES = 32 << 20;

  private static final int CHUNK_BYTES = 2 << 20;

  /** PostgreSQL cannot form a tuple of 1 GB, so an UPDATE assigns each string beyond this total. */
  private static final long MAX_INSERT_BYTES = 1_000_000_000;

  /** Tests whether the table can have a large row. A {@code false} saves a scan for them. */
  boolean mayExist() throws SQLException {
    return !moving.stringColumns().isEmpty()
        && TablePages.hasToastedValues(source, moving.table().name());
  }

  /** Returns the condition for a large row, with the alias {@code t}. It is never null. */
  String formatCondition() {
    return moving.listCopiedColumnNames().stream()
        .filter(moving.stringColumns()::contains)
        .map(name -> " + coalesce(" + MovingTable.formatLength(name) + ", 0)")
        .collect(Collectors.joining("", "(0::int8", " > " + MAX_COPY_BYTES + ")"));
  }

  /** Copies the large rows of a {@link BucketRows#formatSelection}, and returns their count. */
  int copyRows(String selection, ImportWriter writer) throws SQLException {
    var rowSelections = new ArrayList<String>();
    try (Statement statement = source.createStatement()) {
      ResultSet row =
          statement.executeQuery(
              "SELECT t.tableoid, t.ctid " + selection + " AND " + formatCondition());
      while (row.next()) {
        rowSelections.add(
            "FROM %s t WHERE %s".formatted(moving.table().name().toSql(), formatPosition(row)));
      }
    }
    for (String rowSelection : rowSelections) {
      writer.insertRows(moving, target -> copyRow(rowSelection, target));
    }
    return rowSelections.size();
  }

  private void copyRow(String rowSelection, Statement target) throws SQLException {
    String table = moving.table().name().toSql();
    List<String> names = moving.listCopiedColumnNames();
    var values = new ArrayList<String>();
    var assignments = new ArrayList<String>();
    var objectIds = new ArrayList<Long>();
    long totalBytes = 0;
    for (String name : names) {
      String length =
          moving.stringColumns().contains(name)
              ? queryText(MovingTable.formatLength(name), rowSelection)
              : null;
      long byteCount = length == null ? 0 : Long.parseLong(length);
      if (byteCount <= MovingTable.MAX_SHORT_STRING_BYTES) {
        String text = queryText(moving.formatExactValues(List.of(name)), rowSelection);
        values.add(text == null ? "NULL" : SqlText.quoteLiteral(text));
        continue;
      }
      objectIds.add(createLargeObject(name, rowSelection, target));
      String value =
          (isByteString(name) ? "%s" : "pg_catalog.convert_from(%s, 'UTF8')")
              .formatted("pg_catalog.lo_get(" + objectIds.getLast() + ")");
      if (totalBytes == 0 || totalBytes + byteCount <= MAX_INSERT_BYTES) {
        totalBytes += byteCount;
        values.add(value);
      } else {
        values.add("''");
        assignments.add(SqlText.quoteIdentifier(name) + " = " + value);
      }
    }
    String position =
        writeRow(
            target,
            "INSERT INTO %s AS t %s OVERRIDING SYSTEM VALUE SELECT %s"
                .formatted(
                    table, SqlText.formatColumnList(names.stream()), String.join(",", values)));
    for (String assignment : assignments) {
      position =
          writeRow(target, "UPDATE %s t SET %s WHERE %s".formatted(table, assignment, position));
    }
    for (long objectId : objectIds) {
      target.execute("SELECT pg_catalog.lo_unlink(" + objectId + ")");
    }
  }

  /** Returns the OID of a new large object on {@code target} with the bytes of one string. */
  private long createLargeObject(String columnName, String rowSelection, Statement target)
      throws SQLException {
    long objectId =
        Queries.queryValue(
            target.getConnection(), Long.class, "SELECT pg_catalog.lo_create(0)::int8");
    try (Statement statement = source.createStatement()) {
      statement.setFetchSize(1);
      // The subquery decompresses the value once, and not for each chunk.
      ResultSet chunk =
          statement.executeQuery(
              """
              SELECT start, pg_catalog.substr(bytes, start + 1, %1$d)
                FROM (SELECT pg_catalog.%2$s(t.%3$s) bytes %4$s OFFSET 0) v,
                     pg_catalog.generate_series(0, pg_catalog.octet_length(bytes) - 1, %1$d) start"""
                  .formatted(
                      CHUNK_BYTES,
                      isByteString(columnName) ? "byteasend" : "textsend",
                      SqlText.quoteIdentifier(columnName),
                      rowSelection));
      while (chunk.next()) {
        target.execute(
            "SELECT pg_catalog.lo_put(%d, %d, pg_catalog.decode('%s', 'hex'))"
                .formatted(
                    objectId, chunk.getLong(1), HexFormat.of().formatHex(chunk.getBytes(2))));
      }
    }
    return objectId;
  }

  private boolean isByteString(String columnName) {
    return moving.byteStringColumns().contains(columnName);
  }

  private @Nullable String queryText(String expression, String rowSelection) throws SQLException {
    try (Statement statement = source.createStatement()) {
      ResultSet row = statement.executeQuery("SELECT " + expression + " " + rowSelection);
      if (!row.next()) {
        throw new SQLException("table " + moving.table().name() + " was rewritten during its copy");
      }
      return row.getString(1);
    }
  }

  /** Runs {@code sql}, which writes one row {@code t}, and returns a condition for that row. */
  private static String writeRow(Statement target, String sql) throws SQLException {
    ResultSet row = target.executeQuery(sql + " RETURNING t.tableoid, t.ctid");
    row.next();
    return formatPosition(row);
  }

  private static String formatPosition(ResultSet row) throws SQLException {
    return "t.tableoid = '%s' AND t.ctid = '%s'".formatted(row.getString(1), row.getString(2));
  }
}
