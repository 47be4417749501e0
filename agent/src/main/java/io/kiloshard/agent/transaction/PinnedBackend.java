package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.backend.Outcome;
import io.kiloshard.agent.backend.SettingCommands;
import io.kiloshard.agent.commit.AsynchronousCommits;
import io.kiloshard.agent.commit.CommitPipeline.OpenTransaction;
import io.kiloshard.agent.pacing.ReportQueue;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.QueryIds;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The exclusive backend of one transaction, from its first statement to its end. The caller starts
 * one operation at a time. Confined to the event loop.
 */
final class PinnedBackend {
  private static final List<ShardStatement> BEGIN_BY_ISOLATION =
      Arrays.stream(Isolation.values())
          .map(level -> Command.createStatement("BEGIN ISOLATION LEVEL " + level.toSql()))
          .toList();
  private static final ShardStatement SET_REPEATABLE_READ =
      Command.createStatement("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
  private static final ShardStatement BEGIN = Command.createStatement("BEGIN");

  private static final String PARALLEL_WORKERS = "max_parallel_workers";

  private static final Set<String> SNAPSHOT_IMPORT_ROUTINES =
      Set.of("ImportSnapshot", "SetTransactionSnapshot");

  private record Lease(
      Backend backend, TransactionSettings settings, Portals portals, DeferredChecks checks) {}

  private final ShardResources shard;
  private @Nullable Lease lease;
  private @Nullable ReportMonitor reportMonitor;
  private Purpose purpose = Purpose.EXCLUSIVE;
  private boolean acquiring;
  private boolean needsReset;
  private boolean hasImportedSnapshot;
  private boolean hasRunQuery;
  private boolean hasWritten;
  private boolean hasRunDdl;
  private boolean hasInheritedSearchPath;

  /** Whether the last statement is known to be a report. */
  private boolean isReport;

  PinnedBackend(ShardResources shard) {
    this.shard = shard;
  }

  int getPid() {
    return lease == null ? 0 : lease.backend().getPid();
  }

  boolean isWaitingForPool() {
    return acquiring && shard.pool().isExhausted(purpose);
  }

  boolean isForLaterShard() {
    return purpose.compareTo(Purpose.SECOND_SHARD) <= 0;
  }

  /** Runs a statement, after BEGIN if it is the first and needs a transaction block. */
  CompletableFuture<ShardReply> runStatement(PendingStatement statement, Command command) {
    var commands = new ArrayList<Command>(2);
    if (lease != null) {
      if (!lease.backend().isInTransaction()) {
        // A cancel request has hit BEGIN, so the statement would commit by itself.
        return createFailure(Transaction.createUnknownError());
      }
      if (statement.mayWrite()) {
        stopReportMonitor();
      }
      return sendStatement(lease, statement, command, commands);
    }
    Participation participation = statement.request.transaction();
    purpose = selectPurpose(statement, participation);
    // The transactions that fill the pool may all be waiting for one row on another shard.
    boolean isWritingTransaction = participation != null && statement.mayWrite();
    if (!isWritingTransaction && shard.pool().isOverloaded(purpose, statement.receivedNanos)) {
      return createFailure(
          shard.createOverloadError("has too many transactions waiting for a backend"));
    }
    statement.beginBackendWait(purpose);
    return acquireLease(statement, statement.request.settings())
        .handle(
            (acquired, failure) -> {
              if (failure != null) {
                return createFailure(SqlException.from(failure));
              }
              Backend backend = acquired.backend();
              if (participation != null) {
                commands.add(new Command(selectBegin(participation.isolation(), backend)));
              } else if (statement.needsCommit() || statement.getSnapshotName() != null) {
                commands.add(new Command(BEGIN));
              }
              if (!statement.mayWrite()) {
                reportMonitor =
                    new ReportMonitor(
                        shard.runtime().getEventLoop(), backend.getProcess(), statement);
              }
              return sendStatement(acquired, statement, command, commands);
            })
        .thenCompose(reply -> reply);
  }

  /** Runs the agent's own writes in a READ COMMITTED transaction. An error fails the future. */
  CompletableFuture<Void> runInternal(
      PendingRequest request, SessionSettings settings, List<Command> writes) {
    var commands = new ArrayList<Command>();
    CompletableFuture<Lease> leased;
    if (lease == null) {
      purpose = Purpose.LATER_SHARD;
      commands.add(new Command(BEGIN_BY_ISOLATION.get(Isolation.READ_COMMITTED.ordinal())));
      leased = acquireLease(request, settings);
    } else {
      stopReportMonitor();
      leased = CompletableFuture.completedFuture(lease);
    }
    hasWritten = true;
    return leased
        .thenCompose(
            current -> {
              current.settings().appendChanges(commands, settings);
              commands.addAll(writes);
              return commands.isEmpty()
                  ? CompletableFuture.completedFuture(new Outcome(0, null))
                  : runCancellable(current.backend(), request, commands);
            })
        .thenAccept(
            outcome -> {
              SqlException error = findError(request, outcome);
              if (error != null) {
                throw error;
              }
            });
  }

  /** Runs savepoint commands in the open transaction. An error fails the future. */
  CompletableFuture<Void> runUncancellable(PendingRequest request, List<Command> commands) {
    request.beginExecution(WaitReason.POSTGRESQL);
    Lease current = Objects.requireNonNull(lease);
    current.settings().markUnknown();
    return current.backend().runCommands(commands);
  }

  private CompletableFuture<Lease> acquireLease(PendingRequest request, SessionSettings settings) {
    long sessionId =
        request instanceof PendingStatement statement && statement.request.transaction() != null
            ? QueryIds.getSessionId(statement.queryId)
            : BackendPool.NO_SESSION;
    CompletableFuture<Backend> acquired =
        request instanceof PendingStatement statement && statement.getAccess() == Access.DDL
            ? shard.pool().acquireForDdl(purpose, settings, sessionId)
            : shard
                .pool()
                .acquireForSession(
                    purpose,
                    settings,
                    sessionId,
                    request instanceof PendingStatement first ? first.profile : null);
    acquiring = true;
    request.abortHandler = () -> acquired.completeExceptionally(request.abortError);
    return acquired
        .whenComplete(
            (_, _) -> {
              acquiring = false;
              request.abortHandler = null;
            })
        .thenApply(
            backend -> {
              hasInheritedSearchPath = backend.hasRecordedOtherSession(sessionId);
              lease =
                  new Lease(
                      backend,
                      new TransactionSettings(backend),
                      new Portals(shard.runtime().getAgent().getSpoolStorage()),
                      new DeferredChecks());
              return lease;
            });
  }

  CompletableFuture<ShardReply> fetchRows(PendingRequest request, int portalId, int rowLimit) {
    Lease current = lease;
    if (current == null) {
      return createFailure(Transaction.createUnknownError());
    }
    ShardReply spooled = current.portals().takeSpooledBatch(current.backend(), portalId);
    if (spooled != null) {
      return CompletableFuture.completedFuture(spooled);
    }
    Command command =
        current.portals().limitCommand(new Command(null, Parameters.EMPTY), portalId, rowLimit);
    return runQuery(current.backend(), request, List.of(command))
        .thenApply(outcome -> createPortalReply(current, request, portalId, command, outcome));
  }

  /**
   * Runs the deferred constraint checks, which may wait for locks. A failure fails the transaction.
   */
  CompletableFuture<@Nullable SqlException> checkConstraints(PendingRequest request) {
    if (lease == null || !lease.backend().isInValidTransaction()) {
      return CompletableFuture.completedFuture(null);
    }
    Backend backend = lease.backend();
    return lease
        .checks()
        .runChecks(
            commands ->
                request.abortError != null
                    ? CompletableFuture.completedFuture(new Outcome(0, request.abortError))
                    : runCancellable(backend, request, commands))
        .thenApply(outcome -> findError(request, outcome));
  }

  /** Must be called with the reply to each statement of a transaction block that has succeeded. */
  void recordReply(PendingStatement statement, Completed reply) {
    if (lease != null) {
      lease.checks().recordReply(statement.request, reply);
    }
  }

  void closePortal(int portalId) {
    if (lease != null) {
      lease.portals().closePortal(lease.backend(), portalId);
    }
  }

  /** Passes the transaction to a step of the commit pipeline, and releases the backend after it. */
  CompletableFuture<ShardReply> endTransaction(
      Function<OpenTransaction, CompletableFuture<ShardReply>> step) {
    if (lease == null || !lease.backend().isInValidTransaction()) {
      return rollback().thenApply(_ -> new Failed(Transaction.createUnknownError()));
    }
    long startNanos = Environment.getNanos();
    return step.apply(
        new OpenTransaction(
            lease.backend(),
            () -> {
              shard.metrics().recordLatency(Environment.getNanos() - startNanos);
              return rollback();
            }));
  }

  /** Rolls back the transaction block if there is one, and releases the backend. */
  CompletableFuture<Void> rollback() {
    CompletableFuture<Void> idle = CompletableFuture.completedFuture(null);
    if (lease == null) {
      return idle;
    }
    stopReportMonitor();
    Backend backend = lease.backend();
    lease.settings().endTransaction();
    lease.portals().discardAllRows();
    lease = null;
    hasImportedSnapshot = false;
    hasRunQuery = false;
    if (backend.isInTransaction()) {
      if (hasRunDdl) {
        // No reset removes the custom parameters that a refused function definition has named.
        backend.retire();
      }
      idle = backend.rollBack();
    }
    if (needsReset && !backend.isRetired()) {
      idle = idle.thenCompose(_ -> backend.resetSession());
    }
    return idle.thenRun(() -> shard.pool().releaseBackend(purpose, backend));
  }

  private void stopReportMonitor() {
    if (reportMonitor != null) {
      reportMonitor.stop();
      reportMonitor = null;
    }
  }

  private static Purpose selectPurpose(
      PendingStatement statement, @Nullable Participation participation) {
    if (participation == null) {
      return statement.isReport ? Purpose.REPORT : Purpose.STATEMENT;
    }
    if (statement.profile.takesSessionLock) {
      return Purpose.SESSION_LOCK;
    }
    if (!statement.mayWrite()) {
      return Purpose.READING;
    }
    return Purpose.ofWrite(participation.otherShardCount());
  }

  /** Naming the level costs a change of a parameter, and its reset at the end. */
  private static ShardStatement selectBegin(Isolation isolation, Backend backend) {
    return isolation == Isolation.READ_COMMITTED
            && !backend.getSettings().getValues().containsKey("default_transaction_isolation")
        ? BEGIN
        : BEGIN_BY_ISOLATION.get(isolation.ordinal());
  }

  private boolean isLockBeforeImport(PendingStatement statement) {
    Participation participation = statement.request.transaction();
    return participation != null
        && participation.isolation() != Isolation.READ_COMMITTED
        && !hasImportedSnapshot
        && !hasRunQuery
        && statement.profile.statement.effects().hasFlag(Effects.Flag.LOCKS_TABLES);
  }

  private CompletableFuture<ShardReply> sendStatement(
      Lease current, PendingStatement statement, Command command, List<Command> commands) {
    if (!admitSearchPath(current.backend(), statement)) {
      return createFailure(
          new SqlException(
                  SqlState.SERIALIZATION_FAILURE,
                  "the transaction's backend has compiled a function for another search_path or role")
              .withHint("Retry, or qualify the type names in the function's DECLARE section."));
    }
    String snapshotName = statement.getSnapshotName();
    if (snapshotName != null && !hasImportedSnapshot) {
      hasImportedSnapshot = true;
      Participation participation = statement.request.transaction();
      // PostgreSQL imports no snapshot into a DEFERRABLE transaction. Its exporter has waited for a
      // safe one, whose readers need no predicate locks.
      if (participation == null
          || participation.isolation() != Isolation.SERIALIZABLE
          || statement
              .request
              .settings()
              .getValues()
              .containsKey("default_transaction_deferrable")) {
        commands.add(new Command(SET_REPEATABLE_READ));
      }
      commands.add(Command.ofUnprepared("SET TRANSACTION SNAPSHOT '" + snapshotName + "'"));
    }
    if (mayQueueWritingTrigger(statement)) {
      hasWritten |= current.checks().appendMarker(commands);
    }
    if (statement.mayWrite() && statement.awaitsSnapshot()) {
      boolean isFirstWrite =
          !hasWritten && !statement.profile.statement.effects().hasFlag(Effects.Flag.CALLS_NEXTVAL);
      Runnable bindListener = shard.snapshotProbes().startProbe(statement, getPid(), isFirstWrite);
      if (!current.portals().hasOpenPortal()) {
        command.withBindListener(bindListener);
      }
    }
    hasWritten |= statement.mayWrite() && statement.getAccess() != Access.TRANSACTION_CONTROL;
    if (hasRunDdl
        && statement.profile.statement.effects().hasFlag(Effects.Flag.PLANNED)
        && !statement.getAccess().changesCatalog()) {
      // Its functions must be planned for the uncommitted types, and no other client may get them.
      current.backend().retire();
      current.backend().invalidatePlans();
      current.settings().markUnknown();
    }
    hasRunDdl |=
        statement.getAccess() == Access.DDL && !statement.profile.statement.isBookkeeping();
    if (statement.getAccess() == Access.TRANSACTION_CONTROL) {
      current.settings().markUnknown();
    } else if (isLockBeforeImport(statement)) {
      current.settings().appendChangesForLock(commands, statement.request.settings());
    } else {
      hasRunQuery = true;
      current.settings().appendChanges(commands, statement.request.settings());
    }
    isReport = statement.isReport;
    needsReset |= statement.profile.mayChangeSession;
    if (statement.profile.callsNextval && statement.getAccess() == Access.WRITE) {
      commands.add(new Command(AsynchronousCommits.WRITE_WAL));
    }
    if (statement.isReport
        && !statement.request.settings().getValues().containsKey(PARALLEL_WORKERS)) {
      // Parallel workers are new processes, which would run at normal priority.
      commands.add(SettingCommands.setForTransaction(PARALLEL_WORKERS, "0"));
    }
    statement.appendStartTimes(commands);
    if (statement.request.call().executionCount() > 1) {
      var executions = Executions.splitCommand(statement.request.call(), command);
      commands.addAll(executions.commands());
      return runCancellable(current.backend(), statement, commands)
          .thenApply(outcome -> executions.createReply(findError(statement, outcome)));
    }
    commands.add(command);
    boolean autocommit = statement.request.transaction() == null;
    // COPY FREEZE fails while another portal exists, and Bind replaces the unnamed one.
    if (!autocommit && !statement.describeOnly && !statement.isCopy()) {
      int portalId = current.portals().allocatePortalId();
      int rowLimit = statement.request.call().rowLimit();
      boolean bindsFirst =
          (statement.awaitsSnapshot() || isReport)
              && !statement.mayWrite()
              && rowLimit != ShardCall.NO_ROWS;
      current.portals().limitCommand(command, portalId, bindsFirst ? ShardCall.NO_ROWS : rowLimit);
      return runCancellable(current.backend(), statement, commands)
          .thenCompose(
              outcome -> {
                ShardReply reply =
                    createPortalReply(current, statement, portalId, command, outcome);
                if (!bindsFirst || !(reply instanceof Completed)) {
                  return CompletableFuture.completedFuture(reply);
                }
                // A query takes its snapshot at Bind, so its cut holds no commit while it runs.
                statement.recordSnapshot();
                SqlException abortError = statement.abortError;
                if (abortError != null) {
                  closePortal(portalId);
                  return createFailure(abortError);
                }
                return fetchRows(statement, portalId, rowLimit);
              });
    }
    command.withByteLimit(PendingStatement.MAX_REPLY_BYTES);
    // The wait for a backend must not count, or a queue would keep fast statements out of batches.
    long startNanos = Environment.getNanos();
    return (statement.awaitsSnapshot()
            ? runCancellable(current.backend(), statement, commands)
            : runQuery(current.backend(), statement, commands))
        .thenApply(
            outcome -> {
              if (autocommit) {
                statement.profile.recordIsolatedRun(Environment.getNanos() - startNanos);
              }
              if (command.hasOverflowed()) {
                return new NotExecuted(Reason.NEEDS_PORTAL);
              }
              SqlException error = findError(statement, outcome);
              return error != null ? new Failed(error) : statement.createReply(command, 0);
            });
  }

  /** The shard's catalog lacks the triggers that the transaction itself has created. */
  private boolean mayQueueWritingTrigger(PendingStatement statement) {
    Effects effects = statement.profile.statement.effects();
    return (statement.getAccess() == Access.WRITE || statement.getAccess() == Access.BATCHED_WRITE)
        && !effects.hasFlag(Effects.Flag.LOCKS_TABLES)
        && ((hasRunDdl && (effects.hasFlag(Effects.Flag.PLANNED) || statement.isCopy()))
            || shard
                .deferrableTables()
                .findWithWritingTrigger(shard.runtime().getCatalog())
                .intersects(statement.profile.writtenTables));
  }

  /** Returns false if a function may have the types that another client's search path gave it. */
  private boolean admitSearchPath(Backend backend, PendingStatement statement) {
    SessionSettings settings = statement.request.settings();
    // CREATE FUNCTION compiles the function too.
    if (statement.getAccess() != Access.DDL) {
      if (statement.describeOnly
          || !shard.pool().mayCompileForSearchPath(statement.profile.statement)) {
        return true;
      }
      if (hasInheritedSearchPath && backend.hasUsedOtherSearchPath(settings)) {
        backend.retire();
        shard.pool().requireOwnFunctions(QueryIds.getSessionId(statement.queryId));
        return false;
      }
    }
    backend.recordSearchPath(settings, QueryIds.getSessionId(statement.queryId));
    return true;
  }

  /** Runs an exchange that no cut waits for, as a report if the statement is one. */
  private CompletableFuture<Outcome> runQuery(
      Backend backend, PendingRequest request, List<Command> commands) {
    ReportMonitor monitor = reportMonitor;
    if (!isReport || monitor == null) {
      return runCancellable(backend, request, commands);
    }
    ReportQueue.Permit permit = shard.pacer().getReportQueue().requestPermit(request.queryId);
    request.beginExecution(WaitReason.REPORT_QUEUE);
    request.abortHandler = permit::release;
    request.reportPermit = permit;
    return permit.grant.thenCompose(
        isGranted -> {
          request.abortHandler = null;
          if (!isGranted) {
            return CompletableFuture.completedFuture(
                new Outcome(0, shard.runtime().createClosedError()));
          }
          monitor.startReport();
          return runCancellable(backend, request, commands)
              .whenComplete((_, _) -> permit.release());
        });
  }

  private static CompletableFuture<Outcome> runCancellable(
      Backend backend, PendingRequest request, List<Command> commands) {
    request.beginExecution(WaitReason.POSTGRESQL);
    request.abortHandler = backend::cancelExchange;
    CompletableFuture<Outcome> exchange = backend.runCancellableExchange(commands);
    if (request.abortError != null) {
      backend.cancelExchange();
    }
    return exchange.whenComplete((_, _) -> request.abortHandler = null);
  }

  private static ShardReply createPortalReply(
      Lease current, PendingRequest request, int portalId, Command command, Outcome outcome) {
    SqlException error =
        command.hasOverflowed()
            ? PendingStatement.createOverflowError(SqlState.PROGRAM_LIMIT_EXCEEDED)
            : findError(request, outcome);
    if (error != null) {
      current.portals().discardRows(portalId);
      return new Failed(error);
    }
    return current.portals().finishBatch(current.backend(), portalId, command);
  }

  /** Replaces the error that a cancellation caused by the reason for that cancellation. */
  private static @Nullable SqlException findError(PendingRequest request, Outcome outcome) {
    SqlException error = outcome.error();
    if (error != null && request.abortError != null) {
      return request.abortError;
    }
    // A failed export, as on a full disk, ends the earlier ones of its transaction.
    return error != null
            && SNAPSHOT_IMPORT_ROUTINES.contains(error.getFields().getOrDefault('R', ""))
        ? new SqlException(
                SqlState.SERIALIZATION_FAILURE, "the shard has lost the transaction's snapshot")
            .withField('D', error.getMessage())
        : error;
  }

  private static CompletableFuture<ShardReply> createFailure(SqlException error) {
    return CompletableFuture.completedFuture(new Failed(error));
  }
}
