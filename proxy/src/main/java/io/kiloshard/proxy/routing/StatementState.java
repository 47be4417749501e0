package io.kiloshard.proxy.routing;

import io.kiloshard.core.error.ReadConflictException;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.proxy.transaction.ReadPlan;
import io.kiloshard.proxy.transport.ClusterView;
import io.kiloshard.proxy.transport.LoadShedder;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the gateway tracks for one client statement. */
final class StatementState {
  final long queryId;
  final ReadValidator reads;
  private final StatementSavepoint savepoint;
  private final SessionGateway.EffectMark startMark;

  /** The committed catalog at the start, whose version every request carries. */
  ClusterView.Catalogs catalogs;

  final StatementStatistics statistics = new StatementStatistics();
  final BitSet contactedShardIds = new BitSet();

  /** Writes in a transaction that were executed or are in flight. */
  int transactionWriteCount;

  /** Set once a request has continued under a newer catalog, so the statement cannot run again. */
  boolean spansCatalogs;

  /** Set by the first result, or earlier by {@link ShardGateway#expectMoreRounds}. */
  boolean isMultiRound;

  /**
   * Lets the attempt outlast unrelated schema changes, which would starve a statement that is slow
   * to plan. Its catalog must have been the newest at some time after the client sent the
   * statement.
   */
  boolean allowsNewerCatalogs;

  /** See {@link ShardGateway#getDeadlockCount}. */
  int deadlockCount;

  final LoadShedder.WaitPermit waitPermit = new LoadShedder.WaitPermit();

  @Nullable SqlException cancellation;

  /** Null unless the attempt may read at a timestamp. */
  @Nullable TimestampRead timestampRead;

  /** A call that its shard could not serve from the attempt's cut. */
  CommitOrderCheck.@Nullable Read refusedCutRead;

  /** Completes once validation has rejected a write, so that the others need not wait for rows. */
  final CompletableFuture<Void> rejection = new CompletableFuture<>();

  private final BitSet portalShardIds = new BitSet(0);
  private boolean hasReadAhead;
  private int writeCallCount;
  private boolean canUndoLocks = true;

  private List<SqlException> previousNotices = List.of();

  StatementState(
      SessionGateway session, @Nullable ReadPlan readPlan, StatementSavepoint savepoint) {
    this.savepoint = savepoint;
    queryId = session.allocateQueryId();
    startMark = session.markEffects();
    reads = new ReadValidator(session, readPlan, savepoint);
    catalogs = session.getClient().getView().getCatalogs();
  }

  boolean readsAtTimestamp() {
    return timestampRead != null && timestampRead.isActive();
  }

  /** Keeps the statement's further attempts, and this one's first call, from reading at one. */
  void excludeTimestamps() {
    if (timestampRead != null) {
      timestampRead.markUnsupported();
    }
  }

  /** Whether the attempt has had an effect that a repetition would have again, or would miss. */
  boolean hasEffect(SessionGateway session) {
    return !startMark.equals(session.markEffects());
  }

  /** Must be called before each call that writes or locks. */
  void recordWriteCall(ShardStatement statement, boolean isInTransactionBlock) {
    ShardStatement.Access access = statement.access();
    writeCallCount++;
    // A LockStepScope repeats the steps that lock tables.
    canUndoLocks &=
        (access == ShardStatement.Access.WRITE || access == ShardStatement.Access.BATCHED_WRITE)
            && !statement.effects().hasFlag(Effects.Flag.LOCKS_TABLES)
            && (!isInTransactionBlock || savepoint.exists());
  }

  /**
   * Whether the attempt has locked rows in several calls, and so in another order than one
   * PostgreSQL, and undoing it releases them all.
   */
  boolean canRepeatAfterDeadlock() {
    return writeCallCount > 1 && canUndoLocks;
  }

  /** Forwards notices unless another shard has just sent the same ones, as happens with DDL. */
  void forwardNotices(List<SqlException> notices, Consumer<SqlException> consumer) {
    if (!notices.isEmpty() && !listMessages(notices).equals(listMessages(previousNotices))) {
      previousNotices = notices;
      notices.forEach(consumer);
    }
  }

  private static List<String> listMessages(List<SqlException> notices) {
    return notices.stream().map(SqlException::getMessage).toList();
  }

  void recordPortal(int shardId, boolean isInSessionTransaction, boolean isOnDemand) {
    if (isInSessionTransaction) {
      portalShardIds.set(shardId);
    }
    hasReadAhead |= !isInSessionTransaction || !isOnDemand;
  }

  OpenPortals getOpenPortals() {
    return new OpenPortals(portalShardIds.stream().boxed().toList(), hasReadAhead);
  }

  /** Fails the slow writes with a {@link ReadConflictException}. */
  void rejectAttempt() {
    rejection.complete(null);
  }

  /**
   * Replaces a shard's cancellation error by the reason for which the proxy cancelled. A redirected
   * part can follow the cancelled one on its backend, and then finds the transaction aborted.
   */
  SqlException translateError(SqlException error) {
    if (!error.hasSqlState(SqlState.QUERY_CANCELED)
        && !error.hasSqlState(SqlState.IN_FAILED_TRANSACTION)) {
      return error;
    }
    return cancellation != null
        ? cancellation
        : rejection.isDone() ? new ReadConflictException() : error;
  }

  @Nullable SqlException getCancellation() {
    return cancellation;
  }
}
