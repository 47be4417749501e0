package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import io.kiloshard.core.shard.TransactionId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The session-level advisory lock for which a proxy keeps one transaction open. The lock is in
 * {@link SharedSessionLocks} or on the transaction's backend. Confined to the event loop.
 */
final class SessionLockHolder {
  private final ShardResources shard;
  private final SharedSessionLocks sharedLocks;
  private final PinnedBackend backend;
  private final TransactionId id;

  /** Whether the proxy has checked the lock, and so has reported it to its client. */
  private boolean isConfirmed;

  /** The reason why the lock is about to be released. */
  private @Nullable SqlException revocation;

  SessionLockHolder(
      ShardResources shard,
      SharedSessionLocks sharedLocks,
      PinnedBackend backend,
      TransactionId id) {
    this.shard = shard;
    this.sharedLocks = sharedLocks;
    this.backend = backend;
    this.id = id;
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns the key of the lock if the shared backend holds it. */
  @Nullable String findSharedKey() {
    AdvisoryLockCalls.Lock lock = sharedLocks.findLock(id);
    return lock == null ? null : lock.key();
  }

  /** Tests whether {@code statement} checks a lock that the transaction may hold. */
  boolean isCheck(PendingStatement statement) {
    return statement.profile.checksSessionLock
        && (backend.getPid() != 0 || sharedLocks.findLock(id) != null);
  }

  /** A failed check closes the session, so it waits for no fence, catalog change or cutover. */
  void runCheck(PendingStatement statement) {
    if (revocation != null) {
      statement.completeWithError(revocation);
      return;
    }
    isConfirmed = true;
    shard.restartOnFailure(
        sharedLocks.findLock(id) != null
            ? sharedLocks.runCheck(statement)
            : backend
                .runStatement(statement, statement.createCommand())
                .thenAccept(statement::completeWithReply));
  }

  /**
   * Passes {@code statement} to {@code ownBackendRunner} unless the shared backend completes it.
   */
  void acquireLock(PendingStatement statement, Consumer<PendingStatement> ownBackendRunner) {
    shard.restartOnFailure(
        sharedLocks
            .tryAcquireLock(id, statement)
            .thenRun(
                () -> {
                  if (!statement.isFinished()) {
                    ownBackendRunner.accept(statement);
                  }
                }));
  }

  /**
   * Passes {@code error} to {@code aborter}. A confirmed lock first stays until the proxy has
   * closed the session and rolled back, or has had the time for that.
   */
  void revokeLock(SqlException error, Consumer<SqlException> aborter) {
    if (!isConfirmed) {
      aborter.accept(error);
    } else if (revocation == null) {
      revocation = error;
      shard
          .runtime()
          .getEventLoop()
          .schedule(
              () -> aborter.accept(error), AdvisoryLockCalls.GRACE_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Does nothing unless the shared backend holds the lock. */
  CompletableFuture<Void> releaseSharedLock() {
    return sharedLocks.releaseLock(id);
  }
}
