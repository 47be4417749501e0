package io.kiloshard.agent.admission;

import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.error.SqlException;
import java.util.concurrent.TimeUnit;

/** Fails the statements that have waited too long to start. Confined to the event loop. */
public final class QueueTimeouts {
  /** Longer than a cutover's hold and than the detection of a deadlock that involves the pool. */
  private static final long QUEUE_TIMEOUT_MILLIS = 5000;

  /**
   * Each COPY opens a backend on every shard at once, which takes long if hundreds share a host.
   */
  private static final long COPY_BACKEND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final ShardResources shard;

  public QueueTimeouts(ShardResources shard) {
    this.shard = shard;
  }

  /** Must be called periodically. */
  public void abortExpired(long nowNanos) {
    for (PendingRequest request : shard.requests().findRequests(request -> !request.isRunning())) {
      if (request instanceof PendingStatement statement
          && !statement.abortIfExpired()
          && hasQueuedTooLong(statement, nowNanos)) {
        statement.abort(createTimeoutError(statement));
      }
    }
  }

  private boolean hasQueuedTooLong(PendingStatement statement, long nowNanos) {
    long cutoffNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(QUEUE_TIMEOUT_MILLIS);
    if (statement.queueStartNanos - cutoffNanos >= 0
        || statement.getWaitReason() == WaitReason.ADVISORY_LOCK) {
      return false;
    }
    Purpose purpose = statement.findAwaitedPurpose();
    if (purpose == null) {
      return true;
    }
    boolean isPoolExhausted = shard.pool().isExhausted(purpose);
    boolean awaitsNewCopyBackend =
        statement.isCopy()
            && !isPoolExhausted
            && nowNanos - statement.queueStartNanos < COPY_BACKEND_TIMEOUT_NANOS;
    // Reports wait for each other for as long as they would share the CPU of one PostgreSQL.
    boolean awaitsOtherReports = purpose == Purpose.REPORT && isPoolExhausted;
    // Like a wait for a row, a transaction's wait for a backend lasts while others get theirs.
    boolean isInAdvancingQueue =
        statement.request.transaction() != null
            && statement.mayWrite()
            && shard.pool().hasEndedLeaseSince(purpose, cutoffNanos);
    return !awaitsNewCopyBackend && !awaitsOtherReports && !isInAdvancingQueue;
  }

  private SqlException createTimeoutError(PendingStatement statement) {
    SqlException error =
        shard.createOverloadError(
            "did not run the statement within " + QUEUE_TIMEOUT_MILLIS + " ms");
    WaitReason reason = statement.getWaitReason();
    if (reason != null) {
      error = error.withField('D', "The wait reason was " + reason.getLabel() + ".");
    }
    return statement.findAwaitedPurpose() == Purpose.SESSION_LOCK
        ? error.withHint(
            "Each session-level advisory lock that is awaited, or held after a wait, uses a backend of the home"
                + " shard. Raise shard_max_connections.")
        : error;
  }
}
