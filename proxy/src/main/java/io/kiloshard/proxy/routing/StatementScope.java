package io.kiloshard.proxy.routing;

import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.proxy.transaction.ReadPlan;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A whole statement, each attempt at which has a new {@link StatementState}. */
final class StatementScope implements StatementExecutor.Scope {
  /** The first stale catalog may come from a change that preceded the statement. */
  private static final int MIN_STALE_COUNT_FOR_NEWER_CATALOGS = 2;

  private final SessionGateway session;
  private ReadEscalation escalation;

  /** That of the last attempt. A nested statement replaces the session's. */
  private StatementState statement;

  /** That of the last attempt that had one. */
  private @Nullable TimestampRead timestampRead;

  StatementScope(SessionGateway session) {
    this.session = session;
    escalation = new ReadEscalation(session.getWrittenTables());
    statement = session.getStatement();
  }

  @Override
  public void startAttempt(StatementSavepoint savepoint, RetryBudget budget) {
    ReadPlan plan = escalation.getPlan();
    boolean mayUseTimestamp = mayUseTimestamp(plan, budget);
    statement = session.startAttempt(mayUseTimestamp ? null : plan, savepoint);
    statement.allowsNewerCatalogs =
        budget.getStaleCatalogCount() >= MIN_STALE_COUNT_FOR_NEWER_CATALOGS;
    statement.reads.locksRowsFirst = budget.getDeadlockCount() > 0;
    if (mayUseTimestamp) {
      timestampRead = new TimestampRead(session, /* replacesCut= */ plan != null, timestampRead);
      statement.timestampRead = timestampRead;
    }
    if (mayUseTimestamp && plan != null) {
      statement.reads.enableRepetition();
    } else {
      escalation.startAttempt(statement.reads);
    }
  }

  private boolean mayUseTimestamp(@Nullable ReadPlan plan, RetryBudget budget) {
    return budget.allowsTimestampRead()
        && (timestampRead == null || !timestampRead.isUnsupported())
        && (plan == null || !plan.writes() && hasClock());
  }

  private boolean hasClock() {
    return session.getClient().getView().readClusterTime().latest() != ClusterClock.UNKNOWN;
  }

  @Override
  public <T> AttemptOutcome<T> classifyError(SqlException error) {
    if (error instanceof StaleCatalogException) {
      return new AttemptOutcome.Rejected<>(RetryReason.STALE_CATALOG, error);
    }
    if (error instanceof ReadConflictException && statement.readsAtTimestamp()) {
      return new AttemptOutcome.Rejected<>(RetryReason.TIMESTAMP_REFUSED, error);
    }
    if (error instanceof ReadConflictException) {
      return new AttemptOutcome.Rejected<>(
          statement.reads.hasTableOutsidePlan()
              ? RetryReason.TABLE_OUTSIDE_CUT
              : RetryReason.READ_CONFLICT,
          error);
    }
    return error.hasSqlState(SqlState.DEADLOCK_DETECTED) && statement.canRepeatAfterDeadlock()
        ? new AttemptOutcome.Rejected<>(RetryReason.DEADLOCK, error)
        : new AttemptOutcome.Failed<>(error);
  }

  @Override
  public void endAttempt() {
    // The portals of a completed attempt keep their snapshots.
    statement.reads.releaseCut();
    if (statement.timestampRead != null) {
      statement.timestampRead.releaseTimestamp();
    }
  }

  @Override
  public void planRetry(RetryReason reason) {
    switch (reason) {
      case STALE_CATALOG -> escalation = new ReadEscalation(session.getWrittenTables());
      case TIMESTAMP_REFUSED -> {}
      case READ_CONFLICT -> escalation.recordConflict(statement.reads);
      case TABLE_OUTSIDE_CUT -> escalation.recordTableOutsideCut(statement.reads);
      case DEADLOCK -> escalation.recordDeadlock(statement.reads);
    }
  }

  @Override
  public CompletableFuture<?> awaitRetry(
      RetryReason reason, SqlException error, RetryBudget budget) {
    if (statement.hasEffect(session)) {
      throw error;
    }
    // The session tests its cancellation before it plans again.
    return reason == RetryReason.STALE_CATALOG
        ? CompletableFuture.allOf()
        : (reason == RetryReason.TIMESTAMP_REFUSED ? awaitLaterTimestamp(budget) : passFences())
            .thenRun(
                () -> {
                  if (statement.cancellation != null) {
                    throw statement.cancellation;
                  }
                });
  }

  /** A shard's horizon can lie ahead of the time, and its first snapshot holder has to start. */
  private CompletableFuture<Void> awaitLaterTimestamp(RetryBudget budget) {
    long delayMillis = budget.computeTimestampBackoffMillis();
    return delayMillis == 0 || !mayUseTimestamp(escalation.getPlan(), budget)
        ? CompletableFuture.allOf()
        : session.getClient().scheduleDelay(delayMillis);
  }

  /**
   * A cut omits the rows of a prepared part whose decision shard is unreachable, and so would the
   * next one. This waits for that part as a read of the current state does, or fails with 53300.
   */
  private CompletableFuture<Void> passFences() {
    CommitOrderCheck.Read read = statement.refusedCutRead;
    return read == null
        ? CompletableFuture.allOf()
        : CommitOrderCheck.sendProbe(session, read)
            .thenAccept(
                reply -> {
                  if (reply instanceof ShardReply.Failed(SqlException error)
                      && error.hasSqlState(SqlState.OVERLOADED)) {
                    throw error;
                  }
                });
  }
}
