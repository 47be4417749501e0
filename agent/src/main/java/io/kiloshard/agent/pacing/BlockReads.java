package io.kiloshard.agent.pacing;

import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * A shard's cumulative reads.
 *
 * @param readMillis the time that PostgreSQL took to read {@code blockCount} blocks
 * @param deviceMillis the read time of all block devices of its host, or NaN if that is unknown
 */
record BlockReads(long blockCount, double readMillis, double deviceMillis) {
  /** PostgreSQL also counts the blocks that it copies from the operating system's cache. */
  private static final double COPY_MILLIS_PER_BLOCK = 0.01;

  static BlockReads queryStatistics(Connection connection) throws SQLException {
    String sql =
        "SELECT blks_read, blk_read_time FROM pg_stat_database WHERE datname = current_database()";
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return new BlockReads(row.getLong(1), row.getDouble(2), queryDeviceMillis(connection));
    }
  }

  /** Returns the time that backends waited for the disk. Statistics that were reset give 0. */
  double computeDiskMillisSince(BlockReads earlier) {
    if (blockCount < earlier.blockCount) {
      return 0;
    }
    double millis =
        readMillis - earlier.readMillis - (blockCount - earlier.blockCount) * COPY_MILLIS_PER_BLOCK;
    // A backend that loses its CPU during a copy counts that time too. The devices' counters wrap.
    double maxMillis = deviceMillis - earlier.deviceMillis;
    return Math.max(0, maxMillis >= 0 ? Math.min(millis, maxMillis) : millis);
  }

  /** The shard's server reads the file, because it may run on another host. */
  private static double queryDeviceMillis(Connection connection) throws SQLException {
    String sql =
        """
        SELECT coalesce(sum((regexp_split_to_array(trim(line), ' +'))[7]::float8), 'NaN')
          FROM string_to_table(pg_read_file('/proc/diskstats', 0, 1000000, true), chr(10)) line
        """;
    try {
      return Queries.queryValue(connection, Double.class, sql);
    } catch (SQLException e) {
      if (SqlState.INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        return Double.NaN;
      }
      throw e;
    }
  }
}
