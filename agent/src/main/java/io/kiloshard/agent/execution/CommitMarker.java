package io.kiloshard.agent.execution;

import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.PeriodicTask;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Commits one more transaction when a shard's writes stop. A transaction gets its ID at its first
 * write, so a disk that was copied before the commit, or before COMMIT PREPARED, can already know
 * that ID. Only the ID of a later transaction shows that such a disk is stale.
 */
final class CommitMarker {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** PostgreSQL flushes a commit only if its transaction has written WAL, hence the update. */
  private static final String WRITE_MARKER =
      "UPDATE kiloshard.shard SET stale = stale RETURNING pg_current_xact_id()::text::bigint";

  private final ShardRuntime runtime;
  private final CommitCounter counter;
  private long previousValue;
  private long markedCommitCount;

  private CommitMarker(ShardRuntime runtime, CommitCounter counter) {
    this.runtime = runtime;
    this.counter = counter;
  }

  static void start(ShardRuntime runtime, CommitCounter counter) {
    runtime.startThread(
        "commit-marker",
        new PeriodicTask(INTERVAL, new CommitMarker(runtime, counter)::markIfIdle));
  }

  private void markIfIdle() throws SQLException {
    long commitCount = counter.getClientCommitCount();
    if (counter.getValue() == previousValue && commitCount != markedCommitCount) {
      long xid =
          runtime.withConnection(
              connection -> Queries.queryValue(connection, Long.class, WRITE_MARKER));
      runtime.callOnLoop(() -> counter.recordCommit(xid));
      markedCommitCount = commitCount;
    }
    previousValue = counter.getValue();
  }
}
