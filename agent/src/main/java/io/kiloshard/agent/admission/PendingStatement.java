package io.kiloshard.agent.admission;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.SettingCommands;
import io.kiloshard.agent.isolation.CommitHistory;
import io.kiloshard.agent.isolation.Cut;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.CombinedReads;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Described;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.protocol.ShardConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A statement to execute or describe that has no reply yet. */
public final class PendingStatement extends PendingRequest {
  /** A larger result needs a portal. */
  public static final int MAX_REPLY_BYTES = 512 * 1024;

  public final Execute request;
  public final StatementProfile profile;
  public final boolean describeOnly;

  /** Whether the statement is a read that has recently needed much CPU time. */
  public final boolean isReport;

  /** The CPU time from which this execution is a report. A scatter uses it on each local shard. */
  public final long reportCpuNanos;

  private boolean isReturned;
  private final boolean isProbe;
  private final boolean isScatter;

  /** Null if the catalog version check does not apply. */
  @Nullable Catalog admittedCatalog;

  public BucketGate.@Nullable Ticket ticket;
  boolean needsFilter;

  /** The cut that the statement reads, if any. */
  @Nullable Cut cut;

  /** Null unless the statement reads at a timestamp. */
  public TimestampReads.@Nullable Attempt timestampRead;

  /** The commit of an autocommit write, while the statement is queued for a batch or in one. */
  public CommitHistory.@Nullable Commit batchedCommit;

  /**
   * Whether the statement took its snapshot while its cut held commits. Null until that is known.
   */
  private @Nullable Boolean hasCutSnapshot;

  /** The time of the last commit that concerns a write's snapshot, once it has taken that. */
  private @Nullable Long lastCommitNanos;

  /** The proxy's request for the time of that commit, until it has its reply. */
  private @Nullable PendingRequest snapshotRequest;

  /** The start of the newest commit in that snapshot. */
  private @Nullable Long commitStartNanos;

  private BackendPool.@Nullable Purpose backendPurpose;

  /** The statement's entry in {@link RowQueues}, as the head or behind it. */
  public RowQueues.@Nullable Waiter rowWaiter;

  /** The time spent behind other statements for the same row, which no cutover has caused. */
  long rowWaitNanos;

  /** Ends the statement's registration as a writer of an escrow table. */
  public @Nullable Runnable escrowRelease;

  private @Nullable RowKey rowKey;

  private final ShardIsolation isolation;
  private final ClusterClock clock;

  public PendingStatement(
      ShardResources shard,
      Object origin,
      Execute request,
      StatementProfile profile,
      boolean describeOnly,
      Consumer<ShardReply> replySink) {
    super(shard.requests(), origin, request.queryId(), replySink);
    isolation = shard.isolation();
    clock = shard.runtime().getAgent().getClusterClock();
    this.request = request;
    this.profile = profile;
    this.describeOnly = describeOnly;
    isReport = !describeOnly && profile.reportClassifier.isReport();
    isProbe = !describeOnly && profile.reportClassifier.startProbe();
    isScatter =
        !mayWrite() && request.buckets().containsAll(shard.runtime().getGate().getOwnedBuckets());
    reportCpuNanos =
        ReportClassifier.computeReportCpuNanos(
            isScatter ? shard.runtime().getAgent().countShards() : 1);
    inputBytes = ShardConnection.getInputBytes(request);
  }

  public static SqlException createOverflowError(String sqlState) {
    return new SqlException(
        sqlState,
        "a batch of result rows exceeds the limit of " + Command.MAX_RESULT_BYTES + " bytes");
  }

  public Access getAccess() {
    return describeOnly ? Access.READ : profile.statement.access();
  }

  public CatalogBarrier.Scope getCatalogScope() {
    return CatalogBarrier.Scope.of(request.buckets());
  }

  public boolean mayWrite() {
    return getAccess() != Access.READ;
  }

  /** Whether the statement runs in a transaction block when it runs alone in autocommit. */
  public boolean needsCommit() {
    return mayWrite() && getAccess() != Access.MAINTENANCE;
  }

  /** Whether it fixes the snapshot of a transaction above READ COMMITTED. */
  boolean takesSnapshot() {
    return getAccess() != Access.TRANSACTION_CONTROL
        && !profile.statement.effects().hasFlag(Effects.Flag.LOCKS_TABLES);
  }

  /** Returns the rows that the statement can read, write or lock. A table lock protects DDL. */
  public Footprint getFootprint() {
    Access access = getAccess();
    boolean usesRows =
        !describeOnly
            && switch (access) {
              case READ, WRITE, BATCHED_WRITE, MAINTENANCE -> true;
              case DDL, MEMBERSHIP, TRANSACTION_CONTROL -> false;
            };
    return Footprint.ofRequest(request, usesRows ? profile.accessedTables : TableSet.EMPTY);
  }

  /** Returns the one row for whose lock the statement can wait, if that is known. */
  public @Nullable RowKey findRowKey() {
    if (rowKey == null && profile.isQueuedByRow && !describeOnly) {
      rowKey = RowKey.findKey(request.call());
    }
    return rowKey;
  }

  public Footprint getWrittenFootprint() {
    return Footprint.ofRequest(request, profile.writtenTables);
  }

  /** Returns the snapshot that the statement's transaction must import, if any. */
  public @Nullable String getSnapshotName() {
    if (timestampRead != null) {
      return timestampRead.getSnapshotName();
    }
    return cut == null ? null : cut.getSnapshotName();
  }

  /**
   * Whether its cut holds commits, or its validation counts them, until {@link #recordSnapshot}.
   */
  public boolean awaitsSnapshot() {
    if (cut != null) {
      return cut.getSnapshotName() == null && hasCutSnapshot == null;
    }
    return isValidatedWrite() && lastCommitNanos == null;
  }

  /** Whether the proxy compares the snapshot of this write or lock with those of other calls. */
  public boolean isValidatedWrite() {
    // A pipeline's later statements must also see the commits that this one has waited for.
    ReadScope scope = request.readScope();
    return mayWrite() && scope != null && !scope.equals(ReadScope.ALL_COMMITS);
  }

  /** Gives up a cut that holds commits, for which the statement is about to wait. */
  public void endCutHold() {
    if (cut != null) {
      cut.endHold();
    }
  }

  /** Answers {@code awaiting} once the statement has its snapshot, or has ended. */
  public void reportSnapshot(PendingRequest awaiting) {
    ReadScope scope = request.readScope();
    if (scope == null || !isValidatedWrite() || isFinished() || snapshotRequest != null) {
      awaiting.completeWithReply(IsolationCheck.SNAPSHOT_LOST);
    } else if (awaitsSnapshot()) {
      snapshotRequest = awaiting;
    } else {
      awaiting.completeWithReply(describeSnapshot(Completed.ofCommand("", 0), scope));
    }
  }

  public boolean readsCut() {
    return cut != null;
  }

  /** Called once PostgreSQL is known to have taken the statement's snapshot. */
  public void recordSnapshot() {
    ReadScope scope = request.readScope();
    if (scope == null || !awaitsSnapshot()) {
      return;
    }
    if (cut == null) {
      long quietNanos = isolation.measureQuietNanos(getFootprint(), scope);
      long ageNanos = isolation.measureCommitAgeNanos(getFootprint());
      long nowNanos = Environment.getNanos();
      lastCommitNanos = nowNanos - quietNanos;
      commitStartNanos = nowNanos - ageNanos;
    } else {
      hasCutSnapshot = cut.isHolding();
      if (isolation.hasCommitAfterCut(cut, getFootprint())) {
        commitStartNanos = Environment.getNanos();
      }
      if (scope.isLastStep()) {
        cut.endHold();
      }
    }
    PendingRequest awaiting = snapshotRequest;
    snapshotRequest = null;
    if (awaiting != null) {
      reportSnapshot(awaiting);
    }
  }

  /** Whether the statement has had no effect, and loses nothing if its proxy sends it again. */
  public boolean isReturnable() {
    return request.transaction() == null
        && !isRunning()
        && abortError == null
        && !profile.takesAdvisoryLock
        && !isCopy();
  }

  /** Ends a statement that {@link #isReturnable} with a reply that makes the proxy retry it. */
  public void returnToProxy() {
    if (isReturnable()) {
      isReturned = true;
      abort(new SqlException(SqlState.UNAVAILABLE, "the shard is draining"));
    }
  }

  @Override
  ShardReply annotateReply(ShardReply original) {
    ShardReply reply =
        isReturned && original instanceof Failed(SqlException error) && error.equals(abortError)
            ? new NotExecuted(Reason.UNAVAILABLE)
            : original;
    profile.recordReply(reply);
    if (timestampRead != null) {
      return timestampRead.finishAttempt(this, reply);
    }
    ReadScope scope = request.readScope();
    return scope != null && reply instanceof Completed completed
        ? describeSnapshot(completed, scope)
        : reply;
  }

  private Completed describeSnapshot(Completed reply, ReadScope scope) {
    return reply.withQuietNanos(measureQuietNanos(scope)).withCommitAge(measureCommitAgeNanos());
  }

  private long measureCommitAgeNanos() {
    if (cut != null && commitStartNanos == null) {
      return ShardReply.NO_COMMIT;
    }
    return commitStartNanos != null
        ? Environment.getNanos() - commitStartNanos
        : isolation.measureCommitAgeNanos(getFootprint());
  }

  private long measureQuietNanos(ReadScope scope) {
    if (cut == null) {
      return lastCommitNanos != null
          ? Environment.getNanos() - lastCommitNanos
          : isolation.measureQuietNanos(getFootprint(), scope);
    }
    if (cut.getSnapshotName() != null) {
      return Long.MAX_VALUE;
    }
    recordSnapshot();
    return Boolean.TRUE.equals(hasCutSnapshot) ? isolation.getNanosSinceUnknownCommits() : 0;
  }

  public void finishBatchedCommit() {
    if (batchedCommit != null) {
      batchedCommit.finish();
    }
  }

  /**
   * Aborts the statement and returns true if its client's {@code statement_timeout} has expired.
   */
  public boolean abortIfExpired() {
    if (request.deadlineTime() == 0) {
      return false;
    }
    long earliest = clock.getEarliest();
    if (earliest == ClusterClock.UNKNOWN || earliest < request.deadlineTime()) {
      return false;
    }
    abort(ShardReply.Failed.createExpiryError());
    return true;
  }

  public void beginBackendWait(BackendPool.Purpose purpose) {
    backendPurpose = purpose;
    beginWait(WaitReason.BACKEND);
  }

  /** Returns the kind of exclusive backend that the statement is waiting for, if any. */
  BackendPool.@Nullable Purpose findAwaitedPurpose() {
    return getWaitReason() == WaitReason.BACKEND ? backendPurpose : null;
  }

  /** As {@link #runAfter(CompletableFuture, Runnable)}, for a wait outside {@link Admission}. */
  public void runAfter(WaitReason reason, CompletableFuture<Void> wait, Runnable action) {
    if (!wait.isDone()) {
      beginWait(reason);
    }
    runAfter(wait, action);
  }

  /** Runs {@code action} after {@code wait}, unless the statement has finished by then. */
  void runAfter(CompletableFuture<Void> wait, Runnable action) {
    if (wait.isDone()) {
      action.run();
      return;
    }
    wait.thenRun(
            () -> {
              if (!isFinished()) {
                action.run();
              }
            })
        .exceptionally(
            failure -> {
              completeWithError(SqlException.from(failure));
              return null;
            });
  }

  public boolean isCopy() {
    return request.call().copyData() != null;
  }

  public boolean isBatchable() {
    return profile.batchable
        && getSnapshotName() == null
        && !profile.isSlow()
        && !isReport
        && !isProbe
        && !isCopy();
  }

  /**
   * Appends the command that must directly precede the statement, if the request has start times.
   */
  public void appendStartTimes(List<Command> commands) {
    StartTimes times = request.startTimes();
    if (times != null) {
      commands.add(SettingCommands.setStartTimes(times));
    }
  }

  public Command createCommand() {
    Parameters parameters = request.call().parameters();
    Command command =
        needsFilter && profile.filteredStatement != null && !describeOnly
            ? new Command(
                profile.filteredStatement,
                parameters.appendValue(Parameters.BINARY_FORMAT, request.buckets().toBitmap()))
            : new Command(profile.statement, parameters);
    if (describeOnly) {
      return command.withDescribeOnly();
    }
    if (!profile.isWorthPreparing()
        || (request.startTimes() != null && profile.hasContainerLiteral)) {
      command.withUnnamedStatement();
    }
    return command.withCopyData(request.call().copyData());
  }

  /** Whether a batch may run this and other executions of the statement as one command. */
  public boolean isCombinable() {
    return profile.statement.lateralSql() != null
        && profile.statement.parameterTypes().length <= CombinedReads.MAX_PARAMETER_COUNT
        && !describeOnly
        && (!needsFilter || profile.filteredStatement == null)
        && request.startTimes() == null
        && request.call().parameters().values().length == profile.statement.parameterTypes().length;
  }

  public ShardReply createReply(Command command, long commitCounter) {
    return describeOnly
        ? new Described(command.getDescription())
        : new Completed(
            command.getRows(), command.getCommandTag(), 0, command.getNotices(), commitCounter);
  }

  @Override
  void releaseResources() {
    if (!describeOnly) {
      profile.reportClassifier.recordRun();
      if (isScatter && Environment.getNanos() - receivedNanos >= reportCpuNanos) {
        profile.reportClassifier.recordSlowScatter(receivedNanos);
      }
    }
    finishBatchedCommit();
    if (snapshotRequest != null) {
      snapshotRequest.completeWithReply(IsolationCheck.SNAPSHOT_LOST);
    }
    if (ticket != null) {
      ticket.release();
    }
    if (escrowRelease != null) {
      escrowRelease.run();
    }
    if (rowWaiter != null) {
      rowWaiter.leaveQueue();
    }
  }

  @Override
  public ShardReply createShutdownReply(SqlException cause) {
    if (request.transaction() != null) {
      return new Failed(cause.withField('C', SqlState.SERIALIZATION_FAILURE));
    }
    return isRunning() && mayWrite()
        ? super.createShutdownReply(cause)
        : new NotExecuted(Reason.UNAVAILABLE);
  }
}
