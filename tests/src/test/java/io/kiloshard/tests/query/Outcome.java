package io.kiloshard.tests.query;

import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.syntax.TokenCursor;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Everything that a client sees of one statement.
 *
 * @param status the SQLSTATE of an error, the count of affected rows, or "rows"
 * @param columns the name and type of each column
 * @param rows sorted, unless the statement has a top-level ORDER BY
 */
record Outcome(String status, List<String> columns, List<String> rows) {
  private static final Pattern MARKED_LITERAL = Pattern.compile("«(.*?)»");
  private static final Pattern WRITE = Pattern.compile("\\b(UPDATE \\w|DELETE FROM|INSERT INTO)");

  /** Runs {@code template} with its marked literals bound or inlined. */
  static Outcome executeStatement(Connection connection, String template, boolean bindsLiterals)
      throws SQLException {
    Matcher literals = MARKED_LITERAL.matcher(template);
    String sql = literals.replaceAll(bindsLiterals ? "?" : "$1");
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      literals.reset();
      for (int number = 1; bindsLiterals && literals.find(); number++) {
        bindLiteral(statement, number, literals.group(1));
      }
      return statement.execute()
          ? readRows(statement.getResultSet(), hasOrderBy(sql))
          : new Outcome(statement.getUpdateCount() + " affected", List.of(), List.of());
    }
  }

  static boolean isWrite(String sql) {
    return WRITE.matcher(sql).find();
  }

  boolean exceedsSizeLimit() {
    return status.equals(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  static Outcome ofError(SQLException error) {
    return new Outcome(error.getSQLState(), List.of(), List.of());
  }

  private static void bindLiteral(PreparedStatement statement, int number, String literal)
      throws SQLException {
    if (literal.startsWith("'")) {
      statement.setObject(
          number, literal.substring(1, literal.length() - 1).replace("''", "'"), Types.OTHER);
    } else if (literal.contains(".")) {
      statement.setBigDecimal(number, new BigDecimal(literal));
    } else {
      statement.setLong(number, Long.parseLong(literal));
    }
  }

  private static boolean hasOrderBy(String sql) {
    var cursor = new TokenCursor(sql);
    while (!cursor.isAtEnd() && !cursor.isAt("order", "by")) {
      cursor.skipBalanced();
    }
    return !cursor.isAtEnd();
  }

  private static Outcome readRows(ResultSet result, boolean isOrdered) throws SQLException {
    ResultSetMetaData metadata = result.getMetaData();
    var columns = new ArrayList<String>();
    for (int number = 1; number <= metadata.getColumnCount(); number++) {
      columns.add(metadata.getColumnLabel(number) + ":" + metadata.getColumnType(number));
    }
    var rows = new ArrayList<String>();
    while (result.next()) {
      var row = new StringJoiner("|");
      for (int number = 1; number <= columns.size(); number++) {
        row.add(result.getString(number));
      }
      rows.add(row.toString());
    }
    if (!isOrdered) {
      Collections.sort(rows);
    }
    return new Outcome("rows", columns, rows);
  }
}
