package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Terminates a target's backends whose source has stalled inside a transaction. No timeout of
 * PostgreSQL releases the locks of a COPY that waits for its client. Confined to one thread.
 */
final class ImportWatchdog {
  /** The attempt ID follows it. */
  static final String APPLICATION_NAME_PREFIX = ShardDatabase.APPLICATION_NAME + " import ";

  private static final Logger LOG = LoggerFactory.getLogger(ImportWatchdog.class);

  /** Applies while another session waits for the attempt. It is below the lock timeout of DDL. */
  private static final Duration BLOCKING_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration TIMEOUT = Duration.ofSeconds(ImportWriter.TIMEOUT_SECONDS);

  private static final String LIST_BACKENDS_SQL =
      """
      SELECT pid, concat_ws(' ', pid, state_change, bytes_processed) AS progress,
             xact_start IS NOT NULL AND wait_event_type = 'Client' AS waits_for_source
        FROM pg_stat_activity LEFT JOIN pg_stat_progress_copy USING (pid)
       WHERE starts_with(application_name, '%s')
      """
          .formatted(APPLICATION_NAME_PREFIX);

  private static final String IS_BLOCKING_SQL =
      """
      SELECT EXISTS (
        SELECT FROM pg_stat_activity holder, pg_stat_activity waiter
         WHERE holder.pid = ? AND waiter.wait_event_type = 'Lock'
           AND waiter.application_name <> holder.application_name
           AND holder.application_name IN (SELECT application_name FROM pg_stat_activity
                                            WHERE pid = ANY (pg_blocking_pids(waiter.pid))))
      """;

  /** The attempt's other backends may be next in the queue for the same lock. */
  private static final String TERMINATE_ATTEMPT_SQL =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
       WHERE application_name = (SELECT application_name FROM pg_stat_activity WHERE pid = ?)
      """;

  private final String shardName;

  /** When each waiting backend was first seen, by its process ID and progress. */
  private Map<String, Long> waitStartNanos = Map.of();

  private boolean hasBackends;

  ImportWatchdog(String shardName) {
    this.shardName = shardName;
  }

  void terminateStalledBackends(ShardRuntime runtime, OwnershipStore store)
      throws SQLException, InterruptedException {
    // Backends can outlive an abandoned attempt.
    if (!hasBackends) {
      store.waitForForeignBuckets();
      if (store.getOwnership().imports().isEmpty()) {
        return;
      }
    }
    hasBackends =
        runtime.withConnection(connection -> checkBackends(connection, Environment.getNanos()));
  }

  /** Returns whether the shard has an importing backend. */
  boolean checkBackends(Connection connection, long nowNanos) throws SQLException {
    boolean hasRows = false;
    var nextWaitStartNanos = new HashMap<String, Long>();
    try (Statement statement = connection.createStatement();
        ResultSet backend = statement.executeQuery(LIST_BACKENDS_SQL)) {
      while (backend.next()) {
        hasRows = true;
        if (backend.getBoolean("waits_for_source")) {
          String progress = backend.getString("progress");
          long startNanos = waitStartNanos.getOrDefault(progress, nowNanos);
          nextWaitStartNanos.put(progress, startNanos);
          enforceTimeouts(connection, backend.getInt("pid"), nowNanos - startNanos);
        }
      }
    }
    waitStartNanos = nextWaitStartNanos;
    return hasRows;
  }

  private void enforceTimeouts(Connection connection, int pid, long waitNanos) throws SQLException {
    if (waitNanos > TIMEOUT.toNanos()
        || waitNanos > BLOCKING_TIMEOUT.toNanos()
            && Queries.queryValue(connection, Boolean.class, IS_BLOCKING_SQL, pid)) {
      LOG.warn(
          "Terminating the import of backend {} on {}, because its source has stalled for {} ms",
          pid,
          shardName,
          Duration.ofNanos(waitNanos).toMillis());
      Queries.execute(connection, TERMINATE_ATTEMPT_SQL, pid);
    }
  }
}
