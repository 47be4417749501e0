package io.kiloshard.core.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Shorthand for the JDBC calls of the control path. */
public final class Queries {
  private Queries() {}

  public static void execute(Connection connection, String sql, Object... arguments)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindArguments(statement, arguments).execute();
    }
  }

  /** Returns the first column of every row. */
  public static <T> List<T> queryColumn(
      Connection connection, Class<T> type, String sql, Object... arguments) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet rows = bindArguments(statement, arguments).executeQuery()) {
      var values = new ArrayList<T>();
      while (rows.next()) {
        values.add(rows.getObject(1, type));
      }
      return values;
    }
  }

  /** Returns the first column of the first row, which must exist. */
  public static <T> T queryValue(
      Connection connection, Class<T> type, String sql, Object... arguments) throws SQLException {
    return queryColumn(connection, type, sql, arguments).getFirst();
  }

  private static PreparedStatement bindArguments(PreparedStatement statement, Object[] arguments)
      throws SQLException {
    for (int index = 0; index < arguments.length; index++) {
      statement.setObject(index + 1, arguments[index]);
    }
    return statement;
  }
}
