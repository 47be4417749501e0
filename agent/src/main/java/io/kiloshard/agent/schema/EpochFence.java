package io.kiloshard.agent.schema;

import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Makes the caller the only agent with backends on a shard. */
public final class EpochFence {
  /**
   * An epoch is at least the seconds since 2025, so a disk that is restored from a copy does not
   * issue an epoch again. The clock plays no part in fencing. It also exceeds the high bits of the
   * last epoch's commit counters, with a margin of 2^28 marks for backends that have yet to exit.
   */
  private static final String INSERT_EPOCH =
      """
      INSERT INTO kiloshard.epochs (epoch)
      SELECT greatest(max(epoch) + 1, 1,
                      least(extract(epoch FROM now() - '2025-01-01Z')::bigint, 2000000000),
                      (SELECT epoch + 1 + (((last_value - start_mark) / %d + (1 << 28)) >> 32)
                         FROM kiloshard.epochs, kiloshard.commit_marks
                        WHERE start_mark IS NOT NULL ORDER BY epoch DESC LIMIT 1))
        FROM kiloshard.epochs
      ON CONFLICT DO NOTHING
      RETURNING epoch
      """
          .formatted(CommitCounter.MARK_STRIDE);

  private static final String TERMINATE_BACKENDS =
      """
      SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
       WHERE datname = current_database() AND pid <> pg_backend_pid()
         AND (starts_with(application_name, ?)
              OR usesysid IN (SELECT oid FROM pg_roles WHERE %s))
      """
          .formatted(ShardRoles.CLIENT_ROLE_CONDITION);

  /**
   * The previous agent could make marks until its backends exited. A server that stops cleanly
   * keeps a lower value of the sequence than its standbys have replayed, so the position is logged
   * again.
   */
  private static final String MARK_FENCED =
      """
      UPDATE kiloshard.epochs
         SET start_mark = (SELECT setval('kiloshard.commit_marks',
                                         greatest(last_value, (SELECT max(start_mark) FROM kiloshard.epochs)))
                             FROM kiloshard.commit_marks)
       WHERE epoch = ?
      """;

  private static final long POLL_INTERVAL_MILLIS = 10;

  private EpochFence() {}

  /**
   * Commits a new epoch, then waits until every older backend has exited. A backend that connects
   * meanwhile is either terminated or fails its own epoch check.
   */
  public static long raiseEpoch(Connection connection) throws SQLException, InterruptedException {
    long epoch = insertEpoch(connection);
    while (Queries.queryValue(
            connection, Long.class, TERMINATE_BACKENDS, ShardDatabase.APPLICATION_NAME)
        > 0) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    Queries.execute(connection, MARK_FENCED, epoch);
    // A restored or promoted server can have the pause of a restore point.
    Queries.execute(connection, "SELECT setval(to_regclass('kiloshard.commit_pause'), 0)");
    return epoch;
  }

  /**
   * An earlier attempt's row can be invisible and yet conflict: on a promoted server its commit
   * waits until the controller lifts the fence.
   */
  private static long insertEpoch(Connection connection) throws SQLException {
    List<Long> inserted;
    do {
      inserted = Queries.queryColumn(connection, Long.class, INSERT_EPOCH);
    } while (inserted.isEmpty());
    return inserted.getFirst();
  }
}
