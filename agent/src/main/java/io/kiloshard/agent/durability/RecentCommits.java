package io.kiloshard.agent.durability;

import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.PreparedName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;

/**
 * The last commits of an agent epoch. A disk that was copied between a commit's mark and its commit
 * record passes the {@link CommitCounter} check, but knows the transaction as uncommitted.
 * Thread-safe.
 */
final class RecentCommits {
  /** The last commit in the WAL is among these unless more than this many finish concurrently. */
  static final int CAPACITY = 256;

  /** The status of an ID that is not assigned yet is an error, and that of an old one is NULL. */
  private static final String FIND_UNCOMMITTED =
      """
      SELECT EXISTS (SELECT FROM pg_catalog.unnest(?::bigint[]::text[]::xid8[]) AS id
                      WHERE CASE WHEN id < pg_snapshot_xmax(pg_current_snapshot())
                                 THEN pg_xact_status(id) <> 'committed' ELSE true END)
          OR EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = ANY (?))
      """;

  private final long[] xids = new long[CAPACITY];
  private final PreparedName[] preparedNames = new PreparedName[CAPACITY];
  private long xidCount;
  private long preparedCount;

  synchronized void addCommit(long xid) {
    xids[Math.floorMod(xidCount++, CAPACITY)] = xid;
  }

  synchronized void addPreparedCommit(PreparedName name) {
    preparedNames[Math.floorMod(preparedCount++, CAPACITY)] = name;
  }

  /** Returns the number of commits in the whole epoch. */
  synchronized long countCommits() {
    return xidCount + preparedCount;
  }

  boolean areCommitted(Connection connection) throws SQLException {
    return areCommitted(connection, listXids(0), listPreparedNames());
  }

  static boolean areCommitted(Connection connection, long[] xids, String[] preparedNames)
      throws SQLException {
    return !Queries.queryValue(connection, Boolean.class, FIND_UNCOMMITTED, xids, preparedNames);
  }

  /** Returns the number of transaction IDs in the whole epoch. */
  synchronized long countXids() {
    return xidCount;
  }

  /**
   * Returns the retained transaction IDs after the epoch's first {@code skippedCount}, in order.
   */
  synchronized long[] listXids(long skippedCount) {
    long firstIndex = Math.max(skippedCount, xidCount - CAPACITY);
    var result = new long[(int) (xidCount - firstIndex)];
    Arrays.setAll(result, index -> xids[Math.floorMod(firstIndex + index, CAPACITY)]);
    return result;
  }

  private synchronized String[] listPreparedNames() {
    return Arrays.stream(preparedNames)
        .filter(name -> name != null)
        .map(PreparedName::toString)
        .toArray(String[]::new);
  }
}
