package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Terminates the source's backend that reads a move's snapshot once it has blocked DDL for a
 * second. That backend locks the table that it is copying, and queries queue behind the waiting
 * DDL.
 */
final class SnapshotWatchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotWatchdog.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private static final String TERMINATE_IF_BLOCKING_SQL =
      """
      SELECT CASE WHEN EXISTS (SELECT FROM pg_locks
                                WHERE locktype = 'relation' AND waitstart < now() - interval '1 s'
                                  AND CASE WHEN NOT granted THEN ? = ANY (pg_blocking_pids(pid)) END)
                  THEN pg_terminate_backend(?) ELSE false END
      """;

  private final ShardRuntime runtime;
  private final int pid;
  private volatile boolean closed;

  private SnapshotWatchdog(ShardRuntime runtime, int pid) {
    this.runtime = runtime;
    this.pid = pid;
  }

  static SnapshotWatchdog watchConnection(ShardRuntime runtime, Connection source)
      throws SQLException {
    var watchdog = new SnapshotWatchdog(runtime, source.unwrap(PGConnection.class).getBackendPID());
    runtime.startThread(
        "snapshot-watchdog", new PeriodicTask(POLL_INTERVAL, watchdog::terminateIfBlocking));
    return watchdog;
  }

  private void terminateIfBlocking() throws SQLException {
    if (closed) {
      // An interrupt from another thread would break the pooled connection in use.
      Thread.currentThread().interrupt();
    } else if (runtime.withConnection(
        connection ->
            Queries.queryValue(connection, Boolean.class, TERMINATE_IF_BLOCKING_SQL, pid, pid))) {
      LOG.warn(
          "Terminated backend {} on {}, because its copy of moving buckets blocked a table lock",
          pid,
          runtime.getInfo().name());
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
