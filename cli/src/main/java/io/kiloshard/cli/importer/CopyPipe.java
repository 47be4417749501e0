package io.kiloshard.cli.importer;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.copy.PGCopyOutputStream;

/** Streams rows from one connection to another, in the text format of COPY. */
public final class CopyPipe {
  private static final int BUFFER_BYTES = 256 * 1024;

  private CopyPipe() {}

  /** Passes the rows of {@code query} to {@code copyInSql}, and returns their count. */
  public static long copyRows(Connection source, String query, Connection target, String copyInSql)
      throws SQLException {
    CopyOut rows =
        source.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + query + ") TO STDOUT");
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
