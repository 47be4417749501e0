package io.kiloshard.replication;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.copy.PGCopyOutputStream;

/** Streams rows from one connection to another, in the text format of COPY. */
public final class RowCopier {
  private static final int BUFFER_BYTES = 256 * 1024;

  private RowCopier() {}

  /** Returns the rows of {@code query}, which must be read to their end. */
  public static CopyOut startCopy(Connection source, String query) throws SQLException {
    return source.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + query + ") TO STDOUT");
  }

  /** Passes the rows of {@code query} to {@code copyInSql}, and returns their count. */
  public static long copyRows(Connection source, String query, Connection target, String copyInSql)
      throws SQLException {
    CopyOut rows = startCopy(source, query);
    byte[] row = rows.readFromCopy();
    if (row == null) {
      return 0;
    }
    var output = new PGCopyOutputStream(target.unwrap(PGConnection.class), copyInSql, BUFFER_BYTES);
    try {
      for (; row != null; row = rows.readFromCopy()) {
        output.write(row);
      }
    } catch (IOException e) {
      throw e.getCause() instanceof SQLException cause ? cause : new SQLException(e);
    }
    return output.endCopy();
  }
}
