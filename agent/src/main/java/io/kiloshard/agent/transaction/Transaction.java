package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.Admission;
import io.kiloshard.agent.admission.IsolationCheck;
import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.RowQueues;
import io.kiloshard.agent.admission.RowQueues.Turn;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.cache.ReplyFence;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.escrow.EscrowPart;
import io.kiloshard.agent.escrow.ShardEscrow;
import io.kiloshard.agent.isolation.CommitHistory;
import io.kiloshard.agent.isolation.Fence;
import io.kiloshard.agent.isolation.Footprint;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.agent.ownership.BucketGate;
import io.kiloshard.agent.runtime.TransactionControl;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Isolation;
import io.kiloshard.core.shard.OldTransactions;
import io.kiloshard.core.shard.PartState;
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
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.core.shard.TableSet;
import io.kiloshard.core.shard.TransactionId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a transaction, from its first statement until it is neither open nor
 * prepared. Its requests run one at a time in arrival order. Confined to the event loop.
 */
public final class Transaction {
  private static final ShardStatement COMMIT = Command.createStatement("COMMIT");

  private static final ShardStatement BEGIN_READ_WRITE =
      Command.createStatement("BEGIN READ WRITE");

  private enum State {
    OPEN,
    COMMITTING,
    PREPARED,
    ENDED
  }

  private record QueuedRequest(PendingRequest request, Runnable action) {}

  final TransactionId id;
  final Object origin;
  final long startNanos = System.nanoTime();

  private final ShardResources shard;
  private final PreparedSlots preparedSlots;
  private final PinnedBackend backend;
  private final EscrowPart escrow;
  private final Consumer<Transaction> endListener;
  private final Queue<QueuedRequest> queue = new ArrayDeque<>(2);
  private final IsolationCheck isolationCheck;
  private final WriteSet writes = new WriteSet();
  private @Nullable Fence fence;
  private long sessionId;
  private boolean isAutocommit;
  private State state = State.OPEN;
  private @Nullable PendingRequest currentRequest;
  private @Nullable PendingStatement lastStatement;
  private @Nullable SqlException abortError;
  private @Nullable PreparedName preparedName;

  private BucketGate.@Nullable Ticket ticket;
  private long preparedNanos;
  private int statementCount;
  private boolean changesCatalog;
  private boolean changesSchema;
  private boolean isConnectedCopy;
  private boolean needsVisibleCommit;

  Transaction(
      ShardResources shard,
      PreparedSlots preparedSlots,
      ShardEscrow shardEscrow,
      TransactionId id,
      Object origin,
      Consumer<Transaction> endListener) {
    this.shard = shard;
    this.preparedSlots = preparedSlots;
    this.id = id;
    this.origin = origin;
    this.endListener = endListener;
    backend = new PinnedBackend(shard);
    escrow = new EscrowPart(shardEscrow, id, new EscrowBackend(backend));
    isolationCheck = new IsolationCheck(shard.isolation());
  }

  public static SqlException createUnknownError() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, "the shard has rolled the transaction back");
  }

  /** Makes cutovers wait for this transaction. A statement that runs alone has its own ticket. */
  void registerAtGate(boolean keepsSnapshot, BucketSet writtenBuckets) {
    ticket = shard.runtime().getGate().openTransaction(keepsSnapshot, writtenBuckets);
    ticket.setAbortHandler(this::abort);
  }

  /** Adopts a transaction that an earlier epoch prepared. It may have changed anything. */
  void inheritPrepared(PreparedName name, TableSet lockedTables) {
    writes.addRows(Footprint.ofTables(lockedTables));
    shard.writes().inheritTransaction(id);
    changesCatalog = true;
    changesSchema = true;
    registerAtGate(false, BucketSet.ALL);
    var _ = preparedSlots.acquireSlot();
    fence = shard.isolation().inheritFence(name, writes);
    markPrepared(name);
  }

  /**
   * Makes the client wait for COMMIT PREPARED, for a write that the part's fence does not cover.
   */
  void requireVisibleCommit() {
    needsVisibleCommit = true;
  }

  /** Runs {@code action} after the earlier requests have finished. It must finish the request. */
  void enqueueRequest(PendingRequest request, Runnable action) {
    queue.add(new QueuedRequest(request, action));
    if (currentRequest == null) {
      runNextRequest();
    }
  }

  void executeStatement(PendingStatement statement, Participation participation) {
    var admission = new Admission(shard, statement, ticket, () -> runStatement(statement));
    sessionId = QueryIds.getSessionId(statement.queryId);
    Runnable admit =
        () ->
            isolationCheck.admitStatement(
                statement, () -> admission.admitStatement(changesCatalog));
    lastStatement = statement;
    enqueueOpenRequest(
        statement,
        () -> {
          // A probe has no snapshot, and the head may be waiting for a lock or a reservation of
          // this transaction.
          if (participation.isolation() != Isolation.READ_COMMITTED
              || backend.getPid() != 0
              || escrow.hasReservations()
              || statement.request.call().rowLimit() == ShardCall.NO_ROWS) {
            admit.run();
            return;
          }
          shard
              .rowQueues()
              .awaitTurn(
                  statement,
                  id,
                  turn -> {
                    if (turn == Turn.RUN) {
                      admit.run();
                    }
                  });
        });
  }

  /** Runs an admitted autocommit statement as the whole transaction, or gives it back. */
  void executeAlone(PendingStatement statement, Consumer<PendingStatement> autocommitRunner) {
    sessionId = QueryIds.getSessionId(statement.queryId);
    isAutocommit = true;
    lastStatement = statement;
    recordWrites(statement);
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
    long startNanos = System.nanoTime();
    runAndValidate(
        statement,
        statement.createCommand(),
        (reply, stale) -> {
          statement.profile.recordIsolatedRun(System.nanoTime() - startNanos);
          ShardReply validReply =
              stale && statement.getAccess() != Access.MAINTENANCE
                  ? new NotExecuted(Reason.STALE_CATALOG)
                  : reply;
          state = State.COMMITTING;
          if (statement.needsCommit() && validReply instanceof Completed result) {
            endWithReply(
                statement,
                commitLocally()
                    .thenApply(
                        commitReply ->
                            commitReply instanceof Completed commit
                                ? new Completed(
                                    result.rows(),
                                    result.commandTag(),
                                    0,
                                    result.notices(),
                                    commit.commitCounter())
                                : commitReply));
          } else {
            endWithReply(statement, backend.rollback().thenApply(_ -> validReply));
          }
        });
  }

  void fetchRows(PendingRequest request, Fetch fetch) {
    enqueueOpenRequest(
        request,
        () ->
            shard.restartOnFailure(
                backend
                    .fetchRows(request, fetch.portalId(), fetch.rowLimit())
                    .thenAccept(request::completeWithReply)));
  }

  void closePortal(PendingRequest request, int portalId) {
    enqueueRequest(
        request,
        () -> {
          backend.closePortal(portalId);
          request.completeWithReply(Completed.ofCommand("", 0));
        });
  }

  void commit(PendingRequest request) {
    enqueueCommitRequest(
        request,
        /* allowsGroup= */ true,
        () -> {
          state = State.COMMITTING;
          endWithReply(request, commitLocally());
        });
  }

  void applyReservations(PendingRequest request) {
    enqueueCommitRequest(
        request,
        /* allowsGroup= */ false,
        () -> request.completeWithReply(Completed.ofCommand("", 0)));
  }

  /** Commits the first part of a cross-shard transaction, together with its decision row. */
  void commitDecision(PendingRequest request, End end) {
    Command decision = CommitCounter.createDecisionCommand(id, end.partnerCounters());
    Supplier<CompletableFuture<ShardReply>> commit =
        () ->
            escrow.commitsInGroup()
                ? escrow.commitInGroup(decision)
                : runCommit(() -> backend.commit(decision, new Command(COMMIT)));
    enqueueCommitRequest(
        request,
        /* allowsGroup= */ true,
        () ->
            runAfterConstraintChecks(
                request,
                () -> {
                  state = State.COMMITTING;
                  endWithReply(
                      request,
                      markPending(end)
                          .thenCompose(_ -> shard.isolation().commitDecision(end, writes, commit)));
                }));
  }

  void prepareCommit(PendingRequest request, End end) {
    Runnable prepare =
        () -> {
          state = State.COMMITTING;

          shard.restartOnFailure(
              preparedSlots
                  .acquireSlot()
                  .thenCompose(_ -> shard.isolation().beginPrepare(end, writes))
                  .thenCompose(newFence -> sendPrepare(end, newFence))
                  .thenAccept(
                      reply ->
                          request.completeWithReply(
                              ForeignKeyErrors.translateReply(reply, shard, ticket))));
        };
    enqueueCommitRequest(
        request,
        /* allowsGroup= */ false,
        end.getPreparedName().isOneRound()
            ? () -> runAfterConstraintChecks(request, prepare)
            : prepare);
  }

  /** Returns the reply to RESOLVE if this is a prepared part of a one-round commit. */
  @Nullable ShardReply describeOneRoundPart() {
    return state == State.PREPARED
            && fence != null
            && preparedName != null
            && preparedName.isOneRound()
        ? PartState.PREPARED.createReply(shard.commitCounter().getValue(), fence.getPartTimestamp())
        : null;
  }

  private CompletableFuture<ShardReply> sendPrepare(End end, Fence newFence) {
    fence = newFence;
    PreparedName name = end.getPreparedName();
    return backend
        .commit(
            CommitCounter.createMarkCommand(),
            Command.ofUnprepared("PREPARE TRANSACTION '" + name + "'"))
        .thenCompose(
            reply -> {
              if (!(reply instanceof Completed completed)) {
                markEnded(/* isCommitted= */ false);
                return CompletableFuture.completedFuture(reply);
              }
              markPrepared(name);
              return markPending(end)
                  .thenApply(
                      _ -> {
                        newFence.markPrepared();
                        return completed
                            .withTimestamp(newFence.getPartTimestamp())
                            .withHints(
                                needsVisibleCommit
                                    ? Set.of(CommitHint.NEEDS_VISIBLE_COMMIT)
                                    : Set.of());
                      });
            });
  }

  void commitPrepared(PendingRequest request, long timestamp) {
    finishPrepared(
        request,
        "COMMIT PREPARED",
        (command, name) ->
            shard
                .isolation()
                .awaitPreparedCommit(Objects.requireNonNull(fence), timestamp)
                .thenCompose(_ -> runCommit(() -> sendCommitPrepared(command, name))));
  }

  void rollbackPrepared(PendingRequest request) {
    String tag = "ROLLBACK PREPARED";
    finishPrepared(
        request,
        tag,
        (command, _) ->
            runReserved(List.of(command))
                .thenApply(_ -> Completed.ofCommand(tag, shard.commitCounter().getValue())));
  }

  private void finishPrepared(
      PendingRequest request,
      String tag,
      BiFunction<Command, PreparedName, CompletableFuture<ShardReply>> sender) {
    enqueueRequest(
        request,
        () -> {
          PreparedName name = preparedName;
          if (state != State.PREPARED || name == null) {
            request.completeWithReply(Completed.ofCommand(tag, shard.commitCounter().getValue()));
          } else {
            endWithReply(
                request, sender.apply(Command.ofUnprepared(tag + " '" + name + "'"), name));
          }
        });
  }

  private CompletableFuture<ShardReply> commitLocally() {
    CommitHistory.Commit commit = shard.isolation().beginLocalCommit(writes.getUnion());
    return shard
        .isolation()
        .awaitCommitStart(writes.getUnion().tables())
        .thenCompose(
            _ ->
                escrow.commitsInGroup()
                    ? escrow.commitInGroup(null)
                    : runCommit(
                        () ->
                            backend.commit(CommitCounter.createMarkCommand(), new Command(COMMIT))))
        .whenComplete((_, _) -> commit.finish());
  }

  /**
   * Other shards wait for a decision shard's COMMIT or PREPARE, which therefore must not wait for a
   * lock itself.
   */
  private void runAfterConstraintChecks(PendingRequest request, Runnable commit) {
    if (!changesCatalog
        && !shard
            .deferrableTables()
            .find(shard.runtime().getCatalog())
            .intersects(writes.getUnion().tables())) {
      commit.run();
      return;
    }
    runAfterCheck(request, backend.checkConstraints(request), commit);
  }

  /** Runs {@code commit} once it cannot wait for an escrow row any more. */
  private void enqueueCommitRequest(PendingRequest request, boolean allowsGroup, Runnable commit) {
    enqueueOpenRequest(
        request,
        () -> {
          if (escrow.isUsed()) {
            runAfterCheck(request, escrow.prepareCommit(request, allowsGroup), commit);
          } else {
            commit.run();
          }
        });
  }

  /** Rolls back instead if {@code check} has an error, or the transaction is aborted meanwhile. */
  private void runAfterCheck(
      PendingRequest request, CompletableFuture<@Nullable SqlException> check, Runnable commit) {
    shard.restartOnFailure(
        check.thenAccept(
            checkError -> {
              SqlException error = checkError != null ? checkError : abortError;
              if (error == null) {
                commit.run();
              } else {
                state = State.COMMITTING;
                endWithReply(request, backend.rollback().thenApply(_ -> new Failed(error)));
              }
            }));
  }

  private CompletableFuture<Void> markPending(End end) {
    return shard
        .writes()
        .markPending(id, table -> end.remoteTables().intersects(TableSet.of(List.of(table))));
  }

  private void recordWrites(PendingStatement statement) {
    switch (statement.getAccess()) {
      case WRITE, BATCHED_WRITE -> writes.addRows(statement.getWrittenFootprint());
      case DDL -> writes.addLockedRows(Footprint.ALL);
      case READ, TRANSACTION_CONTROL, MAINTENANCE, MEMBERSHIP -> {}
    }
  }

  private CompletableFuture<ShardReply> sendCommitPrepared(Command commit, PreparedName name) {
    var partnerCounters = new HashMap<Integer, Long>();
    for (int shardId : name.decisionShardIds()) {
      partnerCounters.put(
          shardId, shard.runtime().getAgent().getPartnerCounters().getCounter(shardId));
    }
    Command decision = CommitCounter.createPreparedDecisionCommand(id, partnerCounters);
    return runReserved(
            List.of(new Command(BEGIN_READ_WRITE), decision, new Command(COMMIT), commit))
        .thenApply(
            _ ->
                Completed.ofCommand(
                    commit.getCommandTag(),
                    shard.commitCounter().recordPreparedCommit(decision, name)));
  }

  private CompletableFuture<Void> runReserved(List<Command> commands) {
    return shard.pool().runReserved(BackendPool.SUPERUSER_SETTINGS, commands);
  }

  /** Fails all requests with {@code error} and rolls back, unless the commit has begun. */
  void abort(SqlException error) {
    isConnectedCopy = false;
    if (state != State.OPEN || abortError != null) {
      return;
    }
    abortError = error;
    PendingRequest interrupted = currentRequest;
    PendingRequest rollback = shard.requests().createRequest(_ -> {});
    enqueueRequest(
        rollback,
        () -> endWithReply(rollback, backend.rollback().thenApply(_ -> new Failed(error))));
    if (interrupted != null) {
      interrupted.abort(error);
    }
  }

  Optional<TransactionControl.BackendUse> describeBackend(long nowNanos) {
    RowQueues.Waiter waiter = findRowWaiter();
    TransactionId headId = waiter != null && waiter.sharesBlockers() ? waiter.findHeadId() : null;
    Set<TransactionId> blockerIds = escrow.findBlockers();
    if (backend.getPid() == 0
        && !backend.isWaitingForPool()
        && headId == null
        && !escrow.isUsed()
        && blockerIds.isEmpty()) {
      return Optional.empty();
    }
    long statementMillis =
        currentRequest == null
            ? 0
            : TimeUnit.NANOSECONDS.toMillis(nowNanos - currentRequest.receivedNanos);
    return Optional.of(
        new TransactionControl.BackendUse(
            backend.getPid(),
            id,
            sessionId,
            isAutocommit,
            state != State.OPEN,
            backend.isWaitingForPool(),
            statementMillis,
            headId,
            blockerIds));
  }

  /** Describes a transaction that waits in the agent, or has reservations and no backend. */
  Optional<OldTransactions.Entry> describeState(long nowNanos) {
    RowQueues.Waiter waiter = findRowWaiter();
    TransactionId headId = waiter == null ? null : waiter.findHeadId();
    Set<TransactionId> blockerIds = headId == null ? escrow.findBlockers() : Set.of(headId);
    return lastStatement == null || (blockerIds.isEmpty() && !escrow.commitsInGroup())
        ? Optional.empty()
        : Optional.of(
            new OldTransactions.Entry(
                id.toString(),
                TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos),
                lastStatement.request.settings().getUser(),
                blockerIds.isEmpty() ? "idle in transaction" : "waiting for a row",
                blockerIds.stream().map(TransactionId::toString).sorted().toList(),
                lastStatement.profile.statement.sql()));
  }

  private RowQueues.@Nullable Waiter findRowWaiter() {
    return currentRequest instanceof PendingStatement statement ? statement.rowWaiter : null;
  }

  Optional<TransactionControl.PreparedTransaction> describePrepared(long nowNanos) {
    return Optional.ofNullable(preparedName)
        .map(
            name ->
                new TransactionControl.PreparedTransaction(
                    name, Duration.ofNanos(nowNanos - preparedNanos), isConnectedCopy));
  }

  private void enqueueOpenRequest(PendingRequest request, Runnable action) {
    enqueueRequest(
        request,
        () -> {
          if (state == State.OPEN && abortError == null) {
            action.run();
          } else {
            request.completeWithError(abortError != null ? abortError : createUnknownError());
          }
        });
  }

  private void runNextRequest() {
    currentRequest = null;
    while (!queue.isEmpty() && shard.runtime().isOpen()) {
      QueuedRequest next = queue.remove();
      if (!next.request().isFinished()) {
        currentRequest = next.request();
        currentRequest.finishListener = this::runNextRequest;
        next.action().run();
        return;
      }
    }
  }

  private void runStatement(PendingStatement statement) {
    changesCatalog |= statement.getAccess().changesCatalog();
    changesSchema |= statement.getAccess() == Access.DDL;
    isConnectedCopy |= statement.isCopy();
    // Catalogs have no fence, and the next COPY of a load should not overtake this one's commit.
    needsVisibleCommit |= changesCatalog || statement.isCopy();
    statementCount++;
    recordWrites(statement);
    Command command = statement.createCommand();
    if (changesCatalog) {
      // A prepared statement would keep the result type of another schema version.
      command.withUnnamedStatement();
    }
    runAndValidate(
        statement,
        command,
        (reply, stale) -> {
          if (!stale) {
            statement.completeWithReply(
                addHints(statement, ForeignKeyErrors.translateReply(reply, shard, ticket)));
          } else if (statementCount == 1) {
            statementCount = 0;
            escrow.reset();
            shard.restartOnFailure(
                backend
                    .rollback()
                    .thenRun(
                        () -> statement.completeWithReply(new NotExecuted(Reason.STALE_CATALOG))));
          } else {
            var error = new StaleCatalogException();
            abort(error);
            statement.completeWithError(error);
          }
        });
  }

  private ShardReply addHints(PendingStatement statement, ShardReply reply) {
    if (!statement.mayWrite() || !(reply instanceof Completed completed)) {
      return reply;
    }
    if (escrow.hasReservations()) {
      return completed.withHints(Set.of(CommitHint.HAS_RESERVATIONS));
    }
    if (statement.hasWaitedForRow() || escrow.commitsInGroup()) {
      return completed.withHints(Set.of(CommitHint.CONTENDED));
    }
    return shard.pacer().isHostBusy() ? completed.withHints(Set.of(CommitHint.HOST_BUSY)) : reply;
  }

  /** Passes the reply on, with whether a concurrent catalog change has made it invalid. */
  private void runAndValidate(
      PendingStatement statement, Command command, BiConsumer<ShardReply, Boolean> handler) {
    shard.restartOnFailure(
        escrow
            .runStatement(statement, () -> backend.runStatement(statement, command))
            .thenAccept(
                reply ->
                    shard
                        .barrier()
                        .runWhenLowered(
                            statement.getCatalogScope(),
                            () -> handler.accept(reply, shard.barrier().isStale(statement)))));
  }

  private CompletableFuture<ShardReply> runCommit(Supplier<CompletableFuture<ShardReply>> commit) {
    return changesCatalog
        ? shard.barrier().commitCatalogChange(changesSchema, commit)
        : commit.get();
  }

  private void endWithReply(PendingRequest request, CompletableFuture<ShardReply> lastStep) {
    ReplyFence.Commit commit =
        request instanceof PendingStatement alone && alone.ticket != null
            ? shard.writes().beginCommit(alone.ticket.getWrittenBuckets())
            : shard.writes().beginCommit(id);
    shard.restartOnFailure(
        lastStep.thenAccept(
            reply -> {
              markEnded(
                  reply instanceof Completed completed
                      && completed.commandTag().startsWith("COMMIT"));
              request.completeWithReply(ForeignKeyErrors.translateReply(reply, shard, ticket));
              commit.finish();
            }));
  }

  private void markPrepared(PreparedName name) {
    state = State.PREPARED;
    preparedName = name;
    preparedNanos = System.nanoTime();
  }

  private void markEnded(boolean isCommitted) {
    if (state != State.ENDED) {
      state = State.ENDED;
      escrow.releaseReservations(isCommitted);
      shard.writes().endTransaction(id, isCommitted);
      endListener.accept(this);
      if (ticket != null) {
        ticket.release();
      }
      if (fence != null) {
        shard.isolation().removeFence(fence);
        preparedSlots.releaseSlot();
      }
    }
  }
}
