package io.kiloshard.tests.harness;

import static io.kiloshard.tests.harness.Sql.executeSql;
import static io.kiloshard.tests.harness.Sql.queryRows;
import static io.kiloshard.tests.harness.Sql.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;

/** JDBC shorthands for tests. */
public final class Sql {
  private Sql() {}

  public static void executeSql(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Returns the number of affected rows. */
  public static int executeUpdate(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
      return statement.executeUpdate();
    }
  }

  /** Runs a COPY FROM STDIN statement on {@code text}, and returns the row count. */
  public static long copyText(Connection connection, String sql, String text)
      throws SQLException, IOException {
    return connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(text));
  }

  /** Returns every row, with each value as text or null. */
  public static List<List<String>> queryRows(
      Connection connection, String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(connection, sql, parameters);
        ResultSet result = statement.executeQuery()) {
      return readRows(result);
    }
  }

  /**
   * Sends the statements of {@code script} before one Sync. Returns for each its rows, or else the
   * number of affected rows.
   */
  public static List<Object> executePipeline(Connection connection, String script)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      var results = new ArrayList<Object>();
      for (boolean hasRows = statement.execute(script);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        results.add(hasRows ? readRows(statement.getResultSet()) : statement.getUpdateCount());
      }
      return results;
    }
  }

  static List<List<String>> readRows(ResultSet result) throws SQLException {
    int columnCount = result.getMetaData().getColumnCount();
    List<List<String>> rows = new ArrayList<>();
    while (result.next()) {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= columnCount; column++) {
        row.add(result.getString(column));
      }
      rows.add(row);
    }
    return rows;
  }

  /** Returns the first column of the first row. */
  public static String queryString(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return queryRows(connection, sql, parameters).getFirst().getFirst();
  }

  public static long queryLong(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return Long.parseLong(queryString(connection, sql, parameters));
  }

  public static void assertSqlState(String expectedSqlState, Connection connection, String sql) {
    assertThatThrownBy(() -> executeSql(connection, sql), "%s", sql)
        .isInstanceOfSatisfying(
            SQLException.class,
            error ->
                assertThat(error.getSQLState())
                    .as("%s: %s", sql, error)
                    .isEqualTo(expectedSqlState));
  }

  /** Runs a query under EXPLAIN ANALYZE, and returns how many rows the shards sent for it. */
  public static int countRowsFromShards(Connection connection, String query) throws SQLException {
    String label = "Rows From Shards: ";
    return queryRows(connection, "EXPLAIN ANALYZE " + query).stream()
        .map(List::getFirst)
        .filter(line -> line.startsWith(label))
        .map(line -> Integer.parseInt(line.substring(label.length())))
        .findAny()
        .orElseThrow();
  }

  private static PreparedStatement prepareStatement(
      Connection connection, String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  /** Returns the SQLSTATE of the statement's error, or "success". */
  public static String tryExecuteSql(Connection connection, String sql) {
    try {
      executeSql(connection, sql);
      return "success";
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
