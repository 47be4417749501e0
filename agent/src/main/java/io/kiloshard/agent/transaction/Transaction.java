package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.Admission;
import io.kiloshard.agent.admission.IsolationCheck;
import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.RowQueues.Turn;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.cache.ReplyFence;
import io.kiloshard.agent.commit.CommitPipeline;
import io.kiloshard.agent.escrow.EscrowPart;
import io.kiloshard.agent.escrow.ShardEscrow;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.QueryIds;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.CommitHint;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Fetch;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a transaction on PostgreSQL, from its first statement until it is neither
 * open nor prepared. Confined to the event loop.
 */
public final class Transaction extends TransactionPart implements Admission.Owner {
  final Object origin;

  private final ShardResources shard;
  private final TableDrains tableDrains;
  final PinnedBackend backend;
  private final QueryTarget target;
  final SessionLockHolder sessionLock;
  final EscrowPart escrow;

  private final IsolationCheck isolationCheck;
  private final FetchAdmission fetchAdmission;
  private final CommitChecks commitChecks;
  private final RowContention contention;

  long sessionId;
  boolean isAutocommit;
  TableSet usedTables = TableSet.EMPTY;

  @Nullable PendingStatement lastStatement;
  private @Nullable PendingRequest lastFetch;

  private BucketGate.@Nullable Ticket ticket;

  private int statementCount;
  private boolean changesCatalog;
  private boolean changesSchema;
  boolean mayPrepareSlowly;
  private boolean needsVisibleCommit;
  private boolean hasCalledNextval;

  Transaction(
      ShardResources shard,
      PartTable<Transaction> table,
      ShardEscrow shardEscrow,
      TableDrains tableDrains,
      SharedSessionLocks sharedLocks,
      RowStatistics rowStatistics,
      TransactionId id,
      Object origin) {
    super(table, id);
    this.tableDrains = tableDrains;
    this.shard = shard;
    this.origin = origin;

    backend = new PinnedBackend(shard);
    target = new QueryTarget(shard, backend);
    sessionLock = new SessionLockHolder(shard, sharedLocks, backend, id);
    escrow = new EscrowPart(shardEscrow, id, new EscrowBackend(backend));
    isolationCheck = new IsolationCheck(shard.isolation());
    fetchAdmission = new FetchAdmission(shard);
    commitChecks = new CommitChecks(shard, backend, escrow, writes);
    contention = new RowContention(rowStatistics);
  }

  /** Makes cutovers wait for this transaction. A statement that runs alone has its own ticket. */
  void registerAtGate(boolean keepsSnapshot, BucketSet writtenBuckets) {
    ticket = shard.runtime().getGate().openTransaction(keepsSnapshot, writtenBuckets);
    ticket.setAbortHandler(this::revoke);
  }

  /** Adopts a transaction that an earlier epoch prepared. It may have changed anything. */
  void inheritPrepared(PreparedName name, List<Footprint> footprints) {
    footprints.forEach(writes::addRows);
    shard
        .writes()
        .inheritTransaction(
            id,
            InheritedTransactions.findWrittenTables(
                writes.getUnion().tables(), shard.runtime().getCatalog()));
    changesCatalog = true;
    changesSchema = true;
    registerAtGate(false, BucketSet.ALL);
    inheritPart(name);
  }

  void executeStatement(PendingStatement statement) {
    sessionId = QueryIds.getSessionId(statement.queryId);
    lastStatement = statement;
    if (sessionLock.isCheck(statement)) {
      enqueueOpenRequest(statement, () -> sessionLock.runCheck(statement));
      return;
    }
    enqueueOpenRequest(
        statement,
        () -> {
          contention.recordRequest(statement);
          Admission.admitStatement(shard, statement, this);
        });
  }

  /** Tests whether this transaction exists only to hold or await a session-level advisory lock. */
  boolean isSessionLock() {
    return sessionLock.isConfirmed()
        || (lastStatement != null && lastStatement.profile.takesSessionLock);
  }

  /** Aborts the transaction without its proxy's request. */
  void revoke(SqlException error) {
    sessionLock.revokeLock(error, this::abort);
  }

  /** See {@link TransactionControl#abortWait}. */
  void abortWait(Duration minAge, SqlException error) {
    PendingRequest request = getCurrentRequest();
    if (request == null || table.host.getNanos() - request.receivedNanos < minAge.toNanos()) {
      return;
    }
    if (!isAutocommit && (request instanceof PendingStatement || request.equals(lastFetch))) {
      // The proxy then rolls back, to a savepoint if the client has one.
      request.abort(error);
    } else {
      revoke(error);
    }
  }

  @Override
  public CompletableFuture<Void> awaitTableLocks(PendingStatement statement) {
    return tableDrains.admitStatement(
        this, statement, Objects.requireNonNull(statement.request.transaction()));
  }

  @Override
  public void recordTables(PendingStatement statement) {
    usedTables = usedTables.union(statement.profile.listedTables);
  }

  /**
   * A probe has no snapshot, and the head may be waiting for a lock or a reservation of this
   * transaction.
   */
  @Override
  public @Nullable TransactionId findRowWaiterId(PendingStatement statement) {
    return Objects.requireNonNull(statement.request.transaction()).isolation()
                != Isolation.READ_COMMITTED
            || backend.getPid() != 0
            || escrow.hasReservations()
            || statement.request.call().rowLimit() == ShardCall.NO_ROWS
        ? null
        : id;
  }

  @Override
  public IsolationCheck getIsolationCheck() {
    return isolationCheck;
  }

  @Override
  public BucketGate.@Nullable Ticket getTicket() {
    return ticket;
  }

  @Override
  public boolean changesCatalog() {
    return changesCatalog;
  }

  @Override
  public void runAdmitted(PendingStatement statement) {
    if (statement.profile.takesSessionLock && backend.getPid() == 0) {
      sessionLock.acquireLock(statement, this::runStatement);
    } else {
      runStatement(statement);
    }
  }

  /** Runs an admitted autocommit statement as the whole transaction, or gives it back. */
  void executeAlone(PendingStatement statement, Consumer<PendingStatement> autocommitRunner) {
    sessionId = QueryIds.getSessionId(statement.queryId);
    isAutocommit = true;
    lastStatement = statement;
    recordWrites(statement);
    contention.recordRequest(statement);
    enqueueRequest(
        statement,
        () ->
            shard
                .rowQueues()
                .awaitTurn(
                    statement,
                    id,
                    turn -> {
                      if (turn == Turn.RUN) {
                        runAlone(statement);
                        return;
                      }
                      markEnded(/* isCommitted= */ false);
                      if (turn == Turn.JOIN_BATCH) {
                        statement.finishListener = null;
                        autocommitRunner.accept(statement);
                      }
                    }));
  }

  private void runAlone(PendingStatement statement) {
    runAndValidate(
        statement,
        statement.createCommand(),
        (reply, stale) -> {
          contention.recordReply(statement, reply);
          ShardReply validReply =
              stale && statement.getAccess() != Access.MAINTENANCE
                  ? new NotExecuted(Reason.STALE_CATALOG)
                  : reply;
          if (statement.needsCommit() && validReply instanceof Completed result) {
            shard.restartOnFailure(
                commitChecks
                    .runChecks(statement, /* end= */ null, changesCatalog, ticket)
                    .thenAccept(
                        error -> {
                          if (error == null) {
                            commitAlone(statement, result);
                          } else {
                            endWithRollback(statement, new Failed(error));
                          }
                        }));
          } else {
            endWithRollback(statement, translateErrors(validReply));
          }
        });
  }

  private void commitAlone(PendingStatement statement, Completed result) {
    statement.beginWait(WaitReason.COMMIT);
    endWithReply(
        statement,
        commitLocally()
            .thenApply(
                reply ->
                    reply instanceof Completed commit
                        ? new Completed(
                                result.rows(),
                                result.commandTag(),
                                0,
                                result.notices(),
                                commit.commitCounter())
                            .withTimestamp(commit.timestamp())
                        : reply));
  }

  boolean isOpenIn(long session) {
    return sessionId == session && isOpen() && !isAutocommit;
  }

  void fetchRows(PendingRequest request, Fetch fetch) {
    lastFetch = request;
    enqueueOpenRequest(
        request,
        () ->
            fetchAdmission.admitFetch(
                request,
                fetch.portalId(),
                () ->
                    escrow
                        .runFetch(request, fetch.portalId(), () -> target.fetchRows(request, fetch))
                        .thenAccept(
                            reply -> {
                              if (reply instanceof Completed batch && batch.portalId() == 0) {
                                fetchAdmission.forgetPortal(fetch.portalId());
                              }
                              sendReply(request, reply, hasCalledNextval);
                            })));
  }

  void closePortal(PendingRequest request, int portalId) {
    enqueueRequest(
        request,
        () -> {
          target.closePortal(portalId);
          fetchAdmission.forgetPortal(portalId);
          escrow.forgetPortal(portalId);
          request.completeWithReply(Completed.ofCommand("", 0));
        });
  }

  @Override
  public void abort(SqlException error) {
    mayPrepareSlowly = false;
    super.abort(error);
  }

  @Override
  protected CompletableFuture<@Nullable SqlException> acquireCommitLocks(
      PendingRequest request, End end) {
    return commitChecks.runChecks(request, end, changesCatalog, ticket);
  }

  @Override
  protected CompletableFuture<Void> markPending(End end) {
    return shard
        .writes()
        .markPending(id, table -> end.remoteTables().intersects(TableSet.of(List.of(table))));
  }

  @Override
  protected CompletableFuture<ShardReply> runCommit(List<End> decisions) {
    return (escrow.commitsInGroup()
            ? escrow.commitInGroup(writes, decisions)
            : super.runCommit(decisions))
        .thenApply(this::translateErrors);
  }

  @Override
  protected CompletableFuture<ShardReply> sendCommit(long timestamp, List<End> decisions) {
    CommitPipeline commits = shard.commits();
    if (!contention.hasProvisionalSuccessor() || changesCatalog || escrow.isUsed()) {
      return publishCommit(
          timestamp,
          () -> backend.endTransaction(open -> commits.commit(open, timestamp, decisions, writes)));
    }
    // Without marks, the page cache would hold the next holder's reply until this commit has ended.
    CompletableFuture<Void> marked =
        decisions.isEmpty()
            ? shard.writes().markPending(id, _ -> false)
            : CompletableFuture.allOf();
    return marked.thenCompose(
        _ ->
            backend.endTransaction(
                open -> commits.commitAsynchronously(open, timestamp, decisions, writes)));
  }

  @Override
  protected CompletableFuture<ShardReply> sendPrepare(PreparedName name) {
    return backend
        .endTransaction(open -> shard.commits().prepare(open, name, writes))
        .thenApply(this::translateErrors);
  }

  @Override
  protected CompletableFuture<ShardReply> sendCommitPrepared(
      PreparedName name, long timestamp, boolean isAwaited) {
    boolean isUrgent = isAwaited || contention.hasSuccessor() || needsVisibleCommit;
    return publishCommit(
        timestamp, () -> shard.commits().commitPrepared(name, timestamp, isUrgent));
  }

  @Override
  protected CompletableFuture<ShardReply> sendRollbackPrepared(
      PreparedName name, boolean isWithdrawal) {
    return isWithdrawal
        ? shard.commits().withdrawPrepared(name)
        : shard.commits().rollBackPrepared(name);
  }

  @Override
  protected CompletableFuture<Void> sendRollback() {
    return sessionLock.releaseSharedLock().thenCompose(_ -> backend.rollback());
  }

  @Override
  protected Runnable observeLastStep(PendingRequest request) {
    ReplyFence.Commit commit =
        request instanceof PendingStatement alone && alone.ticket != null
            ? shard.writes().beginCommit(alone.ticket.getWrittenBuckets())
            : shard.writes().beginCommit(id);
    return commit::finish;
  }

  @Override
  protected void releaseResources(boolean isCommitted) {
    contention.releaseRows();
    target.discardRows();
    escrow.releaseReservations(isCommitted);
    shard.restartOnFailure(sessionLock.releaseSharedLock());
    tableDrains.endTransaction(this);
    isolationCheck.releaseSnapshots();
    shard.writes().endTransaction(id, isCommitted);
    if (ticket != null) {
      ticket.release();
    }
  }

  private void runStatement(PendingStatement statement) {
    changesCatalog |= statement.getAccess().changesCatalog();
    changesSchema |= statement.getAccess() == Access.DDL;
    mayPrepareSlowly |= statement.isCopy() || statement.getAccess().changesCatalog();
    // Catalogs have no fence, and the next COPY of a load should not overtake this one's commit.
    needsVisibleCommit |= changesCatalog || statement.isCopy();
    statementCount++;
    hasCalledNextval |= statement.profile.callsNextval;
    recordWrites(statement);
    Command command = statement.createCommand();
    if (changesCatalog && !statement.profile.statement.isBookkeeping()) {
      // A prepared statement would keep the result type of another schema version.
      command.withUnnamedStatement();
    }
    runAndValidate(
        statement,
        command,
        (reply, stale) -> {
          if (!stale) {
            if (reply instanceof Completed completed) {
              backend.recordReply(statement, completed);
            }
            Participation participation = statement.request.transaction();
            if (participation != null
                && participation.cutId() != 0
                && reply instanceof Completed
                && backend.getPid() != 0) {
              shard
                  .isolation()
                  .getCuts()
                  .recordImport(participation.cutId(), shard::hasMaintenance);
            }
            if (reply instanceof Completed batch
                && batch.portalId() != 0
                && ticket != null
                && !ticket.keepsSnapshot()) {
              fetchAdmission.recordPortal(statement, batch.portalId());
            }
            sendReply(
                statement,
                addHints(statement, translateErrors(reply)),
                statement.profile.callsNextval);
          } else if (statementCount == 1) {
            statementCount = 0;
            escrow.reset();
            shard.restartOnFailure(
                backend
                    .rollback()
                    .thenRun(
                        () -> statement.completeWithReply(new NotExecuted(Reason.STALE_CATALOG))));
          } else if (reply instanceof Completed && shard.barrier().isLockBeforeJoin(statement)) {
            // The repeated statement takes the same lock, so keeping it has no effect.
            statement.completeWithReply(new NotExecuted(Reason.STALE_CATALOG));
          } else {
            var error = new StaleCatalogException();
            abort(error);
            statement.completeWithError(error);
          }
        });
  }

  /**
   * Another transaction can store a sequence value on another shard before this one commits, so the
   * sequence's WAL record must be durable first.
   */
  private void sendReply(PendingRequest request, ShardReply reply, boolean mayHaveSequenceValues) {
    if (mayHaveSequenceValues && reply instanceof Completed) {
      shard
          .commits()
          .getAsynchronousCommits()
          .flushWal()
          .thenRun(() -> request.completeWithReply(reply));
    } else {
      request.completeWithReply(reply);
    }
  }

  private ShardReply addHints(PendingStatement statement, ShardReply reply) {
    boolean isContended = contention.recordReply(statement, reply);
    if (!statement.mayWrite() || !(reply instanceof Completed completed)) {
      return reply;
    }
    if (escrow.hasReservations()) {
      return completed.withHints(
          escrow.sharesRow()
              ? Set.of(CommitHint.HAS_RESERVATIONS, CommitHint.CONTENDED)
              : Set.of(CommitHint.HAS_RESERVATIONS));
    }
    if (isContended || escrow.commitsInGroup()) {
      return completed.withHints(Set.of(CommitHint.CONTENDED));
    }
    return shard.pacer().isHostBusy() ? completed.withHints(Set.of(CommitHint.HOST_BUSY)) : reply;
  }

  /** Passes the reply on, with whether a concurrent catalog change has made it invalid. */
  private void runAndValidate(
      PendingStatement statement, Command command, BiConsumer<ShardReply, Boolean> handler) {
    shard.restartOnFailure(
        escrow
            .runStatement(statement, () -> target.runStatement(statement, command))
            .thenAccept(
                reply ->
                    shard
                        .barrier()
                        .runWhenLowered(
                            statement.getCatalogScope(),
                            () -> handler.accept(reply, shard.barrier().isStale(statement)))));
  }

  private CompletableFuture<ShardReply> publishCommit(
      long timestamp, Supplier<CompletableFuture<ShardReply>> commit) {
    if (!changesCatalog) {
      return commit.get();
    }
    shard.recordCatalogCommit(timestamp);
    return shard.barrier().commitCatalogChange(changesSchema, timestamp, commit);
  }

  private ShardReply translateErrors(ShardReply reply) {
    return ForeignKeyErrors.translateReply(reply, shard, ticket);
  }

  private void recordWrites(PendingStatement statement) {
    switch (statement.getAccess()) {
      case WRITE, BATCHED_WRITE -> writes.addRows(statement.getWrittenFootprint());
      case DDL -> writes.addLockedRows(Footprint.ALL);
      case READ, TRANSACTION_CONTROL, MAINTENANCE, MEMBERSHIP -> {}
    }
  }
}
