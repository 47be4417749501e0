package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.snapshot.SnapshotFile.Layout;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the {@link Layout} of a server's snapshot files. It makes two commits with subtransactions,
 * and accepts a layout only if hiding the first shows exactly the second.
 */
final class SnapshotSelfTest {
  /** No read uses this file. */
  static final int FILE_INDEX = 0;

  private SnapshotSelfTest() {}

  /** Throws if no layout works. Both connections are a superuser's, and the caller closes them. */
  static Layout findLayout(Connection holder, Connection client) throws SQLException {
    Queries.execute(client, "DELETE FROM kiloshard.snapshot_test");
    holder.setAutoCommit(false);
    client.setAutoCommit(false);
    Queries.execute(holder, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    List<String> exportRow = queryRow(holder, SnapshotFile.EXPORT_SQL);
    long[] hiddenXids = {commitRows(client, 1)};
    commitRows(client, 3);
    List<String> baseRow = queryRow(holder, SnapshotFile.BASE_SQL);
    var results = new ArrayList<String>();
    for (Layout layout : Layout.values()) {
      String write =
          new SnapshotFile(layout, exportRow)
              .formatWrite(FILE_INDEX, baseRow, hiddenXids, Integer.MAX_VALUE)
              .orElseThrow();
      Queries.execute(holder, write);
      String result = readRows(client);
      if (result.equals("{3,4}")) {
        return layout;
      }
      results.add(result);
    }
    throw new SQLException("no layout of a snapshot file shows the rows {3,4}: " + results);
  }

  /** Returns how many transaction IDs a file can list. */
  static int findMaxXidCount(Connection client) throws SQLException {
    String sql =
        "SELECT current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int";
    return Integer.parseInt(queryRow(client, sql).getFirst());
  }

  /** Inserts {@code id}, and the next one in a subtransaction. Returns the transaction ID. */
  private static long commitRows(Connection client, int id) throws SQLException {
    String insert = "INSERT INTO kiloshard.snapshot_test VALUES (?)";
    Queries.execute(client, insert, id);
    Queries.execute(client, "SAVEPOINT second_row");
    Queries.execute(client, insert, id + 1);
    long xid = Long.parseLong(queryRow(client, "SELECT pg_current_xact_id()").getFirst());
    client.commit();
    return xid;
  }

  /** Returns the visible rows, or the error of the import. */
  private static String readRows(Connection client) throws SQLException {
    try {
      Queries.execute(client, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      Queries.execute(
          client, "SET TRANSACTION SNAPSHOT '" + SnapshotFile.formatName(FILE_INDEX) + "'");
      return queryRow(
              client, "SELECT ARRAY(SELECT id FROM kiloshard.snapshot_test ORDER BY id)::text")
          .getFirst();
    } catch (SQLException e) {
      return e.toString();
    } finally {
      client.rollback();
    }
  }

  static List<String> queryRow(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      var values = new ArrayList<String>();
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        values.add(rows.getString(column));
      }
      return values;
    }
  }
}
