package io.kiloshard.agent.runtime;

import io.kiloshard.agent.isolation.Decision;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.OldTransactions;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TransactionId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What recovery needs from the transactions of one shard. Every method blocks the caller. */
public interface TransactionControl {
  /**
   * An open transaction, or an autocommit statement that runs alone under a local ID.
   *
   * @param pid the backend's process ID, or 0 if it has no backend
   * @param waitingForBackend whether it waits for any other listed transaction to free a backend
   * @param usesOtherShards whether it held a backend elsewhere when it asked for one here
   * @param statementMillis how long the current statement has been running, or 0 when idle
   * @param queueHeadId the transaction whose wait for a row this one shares, without a backend
   * @param blockerIds the transactions whose reservations it waits for
   * @param advisoryKey the key of the session-level advisory lock that a shared backend holds for
   *     it
   * @param isValidatedWrite whether its last statement is a write or lock that its proxy validates
   */
  record BackendUse(
      int pid,
      TransactionId transactionId,
      long sessionId,
      boolean isAutocommit,
      boolean isCommitting,
      boolean waitingForBackend,
      boolean usesOtherShards,
      long statementMillis,
      @Nullable TransactionId queueHeadId,
      Set<TransactionId> blockerIds,
      @Nullable String advisoryKey,
      boolean isValidatedWrite) {}

  /**
   * A prepared transaction. The age of an inherited one counts from the activation.
   *
   * @param mayPrepareSlowly whether it has run COPY or DDL, and its proxy is still connected
   */
  record PreparedTransaction(PreparedName name, Duration age, boolean mayPrepareSlowly) {}

  /** A request for a session-level advisory lock that waits without a backend. */
  record AdvisoryWait(TransactionId transactionId, long sessionId, String key) {}

  List<AdvisoryWait> listAdvisoryWaits();

  /** Returns no backend unless some transaction is old enough to be part of a deadlock. */
  List<BackendUse> listBackends();

  /** Whether some transaction has lasted longer than a typical one. Does not block. */
  boolean hasLongTransaction();

  /** Describes the waits and the open transactions that PostgreSQL does not know. */
  List<OldTransactions.Entry> listWithoutBackend();

  List<PreparedTransaction> listPrepared();

  /** Ends the transaction if it is open, then returns its state, which is never UNDECIDED. */
  Decision resolveTransaction(TransactionId id);

  /** Returns once the transaction is no longer prepared. */
  void finishPrepared(PreparedName name, Decision decision);

  /**
   * Ends a transaction's wait with {@code error}. A statement or fetch of a transaction block fails
   * alone. Otherwise the transaction is rolled back, unless it has begun to commit.
   *
   * @param minAge a younger request, or none, means that the wait has already ended
   */
  void abortWait(TransactionId id, Duration minAge, SqlException error);
}
