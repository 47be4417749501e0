package io.kiloshard.proxy.routing;

import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.proxy.transaction.ReadPlan;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a statement that the {@link ReadValidator} rejects, until it reads one state, and one
 * whose own order of row locks may have caused a deadlock.
 */
final class StatementRetry<T> {
  private static final int MAX_ATTEMPT_COUNT = 12;

  /** A statement this short first tries the current state again, which is cheaper than a cut. */
  private static final long SHORT_STATEMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The order of commits justifies a longer hold only after {@link AnchoredReads} has failed. */
  private static final long MAX_ORDER_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final SessionGateway session;
  private final Supplier<CompletableFuture<T>> attempt;
  private final TableSet ownTables;
  private final int maxDeadlockCount;
  private int attemptCount;

  /** The attempts that ended at a table which their cut lacked. They do not count as failures. */
  private int widenedCutCount;

  private int deadlockCount;
  private TableSet busyTables = TableSet.EMPTY;
  private boolean isAnchored;
  private boolean hasAnchorFailed;
  private boolean alwaysExportsCut;
  private boolean checksOrder = true;
  private boolean mayNeedCutOnlyForOrder;
  private @Nullable ReadValidator previousReads;

  private StatementRetry(SessionGateway session, Supplier<CompletableFuture<T>> attempt) {
    this.session = session;
    this.attempt = attempt;
    maxDeadlockCount = DeadlockRetry.getMaxAttemptCount(session);
    Transaction transaction = session.getTransaction();
    ownTables = transaction == null ? TableSet.EMPTY : transaction.getWrittenTables();
  }

  static <T> CompletableFuture<T> runAttempts(
      SessionGateway session, Supplier<CompletableFuture<T>> attempt) {
    return new StatementRetry<>(session, attempt).runAttempt(null);
  }

  private CompletableFuture<T> runAttempt(@Nullable ReadPlan plan) {
    attemptCount++;
    StatementState statement = session.startAttempt(plan);
    if (previousReads != null) {
      statement.reads.adoptLocks(previousReads);
    }
    previousReads = statement.reads;
    statement.reads.enableRepetition();
    statement.reads.checksOrder = checksOrder;
    checksOrder = true;
    statement.reads.locksRowsFirst = deadlockCount > 0;
    if (isAnchored) {
      statement.reads.anchorReads(
          statement.reads.needsTransaction && !busyTables.isEmpty() ? busyTables : TableSet.ALL,
          alwaysExportsCut);
    }
    return Futures.callSafely(attempt)
        .handle(
            (result, failure) -> {
              if (failure != null) {
                return handleFailure(statement, SqlException.from(failure));
              }
              if (plan != null) {
                statement.reads.recordHint();
              }
              return statement.reads.finishAttempt().thenApply(_ -> result);
            })
        .thenCompose(outcome -> outcome);
  }

  private CompletableFuture<T> handleFailure(StatementState statement, SqlException error) {
    ReadValidator reads = statement.reads;
    if (error instanceof StaleCatalogException) {
      return undoAttempt(statement, error).thenCompose(_ -> CompletableFuture.failedFuture(error));
    }
    if (error.hasSqlState(SqlState.DEADLOCK_DETECTED)
        && statement.canRepeatAfterDeadlock()
        && ++deadlockCount < maxDeadlockCount
        && hasAttemptLeft()) {
      isAnchored = false;
      return repeatAttempt(statement, error, reads.describeReads(ownTables));
    }
    widenedCutCount += reads.hasTableOutsidePlan() ? 1 : 0;
    if (!(error instanceof ReadConflictException) || !hasAttemptLeft()) {
      reads.releaseCut();
      // A plain copy keeps an enclosing statement from repeating all the attempts.
      throw error instanceof ReadConflictException ? new SqlException(error.getFields()) : error;
    }
    mayNeedCutOnlyForOrder |= reads.hasOrderConflict;
    boolean staysOptimistic =
        attemptCount == 1 && !reads.hasPlan() && reads.getElapsedNanos() < SHORT_STATEMENT_NANOS;
    return repeatAttempt(statement, error, staysOptimistic ? null : choosePlan(reads));
  }

  private boolean hasAttemptLeft() {
    return attemptCount - widenedCutCount < MAX_ATTEMPT_COUNT;
  }

  private CompletableFuture<T> repeatAttempt(
      StatementState statement, SqlException error, @Nullable ReadPlan plan) {
    return undoAttempt(statement, error)
        .thenCompose(_ -> passFences(statement))
        .thenCompose(
            _ ->
                statement.cancellation != null
                    ? CompletableFuture.failedFuture(statement.cancellation)
                    : runAttempt(plan));
  }

  /**
   * A cut omits the rows of a prepared part whose decision shard is unreachable, and so would the
   * next one. This waits for that part as a read of the current state does, or fails with 53300.
   */
  private CompletableFuture<Void> passFences(StatementState statement) {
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

  /**
   * Also decides whether the next attempt {@link #isAnchored}. Returns null if it should read the
   * current state, and only see transactions whole.
   */
  private @Nullable ReadPlan choosePlan(ReadValidator reads) {
    ReadPlan plan = reads.describeReads(ownTables);
    if (widenedCutCount > 1 && !plan.writes() && ownTables.isEmpty()) {
      // Each attempt finds one more table, and an exported cut holds commits for only a round trip.
      plan = plan.withTables(TableSet.ALL);
    } else if (widenedCutCount > 1 && plan.tables().equals(TableSet.ALL)) {
      plan = plan.withTables(reads.getTables());
    }
    boolean hasNewBusyTable = !busyTables.containsAll(reads.conflictTables);
    busyTables = busyTables.union(reads.conflictTables);
    if (isAnchored) {
      // Two rounds that cannot share an exported snapshot have busy rows.
      boolean isFailure =
          !hasNewBusyTable && reads.needsTransaction && !reads.hasTableOutsidePlan();
      hasAnchorFailed |= isFailure;
      if (isFailure && reads.hasExportedAnchor() && !reads.fitsMaxHold()) {
        // No exact way remains, and every further attempt would fail beside steady writes.
        isAnchored = false;
        alwaysExportsCut = false;
        checksOrder = false;
        return null;
      }
      alwaysExportsCut = hasAnchorFailed;
      isAnchored = !hasAnchorFailed || !reads.fitsMaxHold();
      return plan;
    }
    // The plan of a first attempt comes from an earlier execution's conflict.
    mayNeedCutOnlyForOrder |= attemptCount == 1 && reads.hasPlan();
    // A single step holds commits only until it has its snapshot, unless such a cut has just
    // expired.
    boolean needsLongHold =
        (plan.hasSeveralRounds() || reads.hasPlan()) && (plan.writes() || !ownTables.isEmpty());
    boolean isSlowForOrder =
        !hasAnchorFailed
            && mayNeedCutOnlyForOrder
            && reads.getElapsedNanos() > MAX_ORDER_HOLD_NANOS;
    // A cut that must expire before the last step would only stall the writers.
    isAnchored =
        needsLongHold && (isSlowForOrder || (plan.hasSeveralRounds() && reads.exceedsMaxHold()));
    return plan;
  }

  /** Precedes every repetition. Fails with a plain copy of {@code error} if an effect remains. */
  private CompletableFuture<Void> undoAttempt(StatementState statement, SqlException error) {
    return statement
        .reads
        .undoAttempt()
        .thenRun(
            () -> {
              if (statement.hasEffect(session)) {
                throw new SqlException(error.getFields());
              }
            });
  }
}
