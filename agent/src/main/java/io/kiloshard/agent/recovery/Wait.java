package io.kiloshard.agent.recovery;

import io.kiloshard.core.shard.TransactionId;
import java.util.List;
import java.util.Set;

/**
 * A transaction, or a statement outside one, that waits on one shard.
 *
 * @param sessionId the client session, which does nothing else meanwhile
 * @param canAbort false once the waiter's commit has begun
 * @param forBackend true if the end of any blocker frees a backend for it; false if it waits for a
 *     lock, and so for all blockers
 * @param isInAgent whether the wait is invisible to PostgreSQL
 * @param locksTable whether it is DDL or LOCK TABLE, which its proxy repeats after a deadlock
 * @param isValidatedWrite whether it is one of a statement's several calls. Its proxy can probably
 *     repeat that statement
 */
record Wait(
    int shardId,
    TransactionId waiter,
    long sessionId,
    boolean canAbort,
    boolean forBackend,
    Set<Blocker> blockers,
    boolean isInAgent,
    boolean locksTable,
    boolean isValidatedWrite) {
  /** Creates a wait for a backend, or for a lock in PostgreSQL. */
  Wait(
      int shardId,
      TransactionId waiter,
      long sessionId,
      boolean canAbort,
      boolean forBackend,
      Set<Blocker> blockers) {
    this(shardId, waiter, sessionId, canAbort, forBackend, blockers, forBackend, false, false);
  }

  /**
   * The holder of a lock or a backend.
   *
   * @param sessionId the session that must end it, or {@link #NO_SESSION} if it ends by itself
   */
  record Blocker(TransactionId id, long sessionId) {
    static final long NO_SESSION = 0;
  }

  List<TransactionId> listBlockerIds() {
    return blockers.stream().map(Blocker::id).toList();
  }
}
