package io.kiloshard.replication;

import io.kiloshard.core.catalog.TableName;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** A summary of rows that is independent of their order. */
public record Checksum(long rowCount, BigDecimal hashSum) {
  static final Checksum EMPTY = new Checksum(0, BigDecimal.ZERO);

  /** Summarizes the text of {@code values} in the rows of the FROM and WHERE clauses. */
  public static Checksum queryChecksum(Connection connection, String values, String selection)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet row =
          statement.executeQuery(
              "SELECT count(*), coalesce(sum(pg_catalog.hashtextextended(ROW(%s)::text COLLATE \"C\", 0)), 0) %s"
                  .formatted(values, selection));
      row.next();
      return new Checksum(row.getLong(1), row.getBigDecimal(2));
    }
  }

  public Checksum add(Checksum other) {
    return new Checksum(rowCount + other.rowCount, hashSum.add(other.hashSum));
  }

  Checksum subtract(Checksum other) {
    return new Checksum(rowCount - other.rowCount, hashSum.subtract(other.hashSum));
  }

  public String formatDifference(TableName table, Checksum source) {
    return "the copy of table %s differs from the source: %d rows with checksum %s instead of %d with %s"
        .formatted(table, rowCount, hashSum, source.rowCount, source.hashSum);
  }
}
