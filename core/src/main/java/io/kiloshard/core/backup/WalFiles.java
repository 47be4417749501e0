package io.kiloshard.core.backup;

import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Reads a primary's WAL files through a superuser's session. */
public final class WalFiles {
  private WalFiles() {}

  /** Returns the segment of the position {@code lsnSql}, on the server's current timeline. */
  public static WalSegment querySegment(Connection connection, String lsnSql) throws SQLException {
    return WalSegment.parseName(
        Queries.queryValue(connection, String.class, "SELECT pg_walfile_name(" + lsnSql + ")"),
        Queries.queryValue(
            connection,
            Integer.class,
            "SELECT setting::integer FROM pg_settings WHERE name = 'wal_segment_size'"));
  }

  /** Returns fewer than {@code byteCount} bytes only at the end of the file. */
  public static byte[] readFile(Connection connection, String name, int offset, int byteCount)
      throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement("SELECT pg_read_binary_file(?, ?, ?)")) {
      query.setString(1, "pg_wal/" + name);
      query.setInt(2, offset);
      query.setInt(3, byteCount);
      ResultSet row = query.executeQuery();
      row.next();
      return row.getBytes(1);
    }
  }
}
