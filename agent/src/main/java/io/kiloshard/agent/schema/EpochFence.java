package io.kiloshard.agent.schema;

import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.agent.runtime.ShardDatabase;
import java.sql.Connection;
import java.sql.SQLException;

/** Makes the caller the only agent with backends on a shard. */
public final class EpochFence {
  /**
   * An epoch is at least the seconds since 2025, so a disk that is restored from a copy does not
   * issue an epoch again. The clock plays no part in fencing.
   */
  private static final String INSERT_EPOCH =
      """
      INSERT INTO kiloshard.epochs (epoch, first_xid)
      SELECT greatest(max(epoch) + 1, 1,
                      least(extract(epoch FROM now() - '2025-01-01Z')::bigint, 2000000000)),
             pg_current_xact_id()::text::bigint
        FROM kiloshard.epochs
      RETURNING epoch
      """;

  private static final String TERMINATE_BACKENDS =
      """
      SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
       WHERE datname = current_database() AND pid <> pg_backend_pid()
         AND (application_name = ? OR usesysid IN (SELECT oid FROM pg_roles WHERE %s))
      """
          .formatted(ShardRoles.CLIENT_ROLE_CONDITION);

  /**
   * On the same server process, the previous agent could commit until its backends exited. After a
   * server restart it could not, and the earlier boundary reveals even a single lost commit.
   */
  private static final String MARK_FENCED =
      """
      UPDATE kiloshard.epochs
         SET fenced = true,
             first_xid = CASE WHEN EXISTS (SELECT FROM kiloshard.epochs WHERE fenced
                                              AND server_started_at = pg_postmaster_start_time())
                              THEN pg_current_xact_id()::text::bigint ELSE first_xid END
       WHERE epoch = ?
      """;

  private static final long POLL_INTERVAL_MILLIS = 10;

  private EpochFence() {}

  /**
   * Commits a new epoch, then waits until every older backend has exited. A backend that connects
   * meanwhile is either terminated or fails its own epoch check.
   */
  public static long raiseEpoch(Connection connection) throws SQLException, InterruptedException {
    long epoch = Queries.queryValue(connection, Long.class, INSERT_EPOCH);
    while (Queries.queryValue(
            connection, Long.class, TERMINATE_BACKENDS, ShardDatabase.APPLICATION_NAME)
        > 0) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    Queries.execute(connection, MARK_FENCED, epoch);
    return epoch;
  }
}
