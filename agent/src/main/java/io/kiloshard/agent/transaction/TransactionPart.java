package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingRequest;
import io.kiloshard.agent.isolation.Fence;
import io.kiloshard.agent.isolation.WriteSet;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.PartState;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.Failed;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The commit protocol of one shard's part of a transaction. Its requests run one at a time in
 * arrival order. A subclass does the I/O, so that a simulation can replace the database. Confined
 * to the event loop.
 */
public abstract class TransactionPart {
  private enum State {
    OPEN,
    COMMITTING,
    PREPARED,
    ENDED
  }

  private record QueuedRequest(PendingRequest request, Runnable action) {}

  final PartTable<?> table;
  final long startNanos;

  protected final TransactionId id;
  protected final WriteSet writes = new WriteSet();

  private final Queue<QueuedRequest> queue = new ArrayDeque<>(2);
  private State state = State.OPEN;
  private @Nullable PendingRequest currentRequest;
  private @Nullable SqlException abortError;
  private @Nullable Fence fence;
  private long preparedNanos;

  protected TransactionPart(PartTable<?> table, TransactionId id) {
    this.table = table;
    this.id = id;
    startNanos = table.host.getNanos();
  }

  public static SqlException createUnknownError() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, "the shard has rolled the transaction back");
  }

  /**
   * Takes the locks that the step would otherwise wait for while other shards wait for it.
   * Completes with the error that prevents the step, if any.
   */
  protected abstract CompletableFuture<@Nullable SqlException> acquireCommitLocks(
      PendingRequest request, End end);

  /** Makes cached pages wait for this part. No part becomes visible before that is complete. */
  protected abstract CompletableFuture<Void> markPending(End end);

  /** Commits with a decision row for each of {@code decisions}. A failure has rolled back. */
  protected abstract CompletableFuture<ShardReply> sendCommit(long timestamp, List<End> decisions);

  /** A failure has rolled back. */
  protected abstract CompletableFuture<ShardReply> sendPrepare(PreparedName name);

  /** Must store a decision row first. {@code isAwaited} tells whether the fence has waiters. */
  protected abstract CompletableFuture<ShardReply> sendCommitPrepared(
      PreparedName name, long timestamp, boolean isAwaited);

  /** With {@code isWithdrawal}, the commit counter must reveal a disk that lacks the rollback. */
  protected abstract CompletableFuture<ShardReply> sendRollbackPrepared(
      PreparedName name, boolean isWithdrawal);

  protected abstract CompletableFuture<Void> sendRollback();

  /**
   * Called when the last step has been sent. The result runs after the reply to {@code request}.
   */
  protected abstract Runnable observeLastStep(PendingRequest request);

  /** Called once, when the part has ended and before its fence is removed. */
  protected abstract void releaseResources(boolean isCommitted);

  /** Gives the open part its timestamp and commits it. {@code decisions} has at most its own. */
  protected CompletableFuture<ShardReply> runCommit(List<End> decisions) {
    return table.isolation.commit(writes, decisions, timestamp -> sendCommit(timestamp, decisions));
  }

  /** Fails all requests with {@code error} and rolls back, unless the commit has begun. */
  public void abort(SqlException error) {
    if (state != State.OPEN || abortError != null) {
      return;
    }
    abortError = error;
    PendingRequest interrupted = currentRequest;
    PendingRequest rollback = table.createInternalRequest();
    enqueueRequest(rollback, () -> endWithRollback(rollback, new Failed(error)));
    if (interrupted != null) {
      interrupted.abort(error);
    }
  }

  /** Returns null unless the part is prepared. */
  public final @Nullable PreparedName getPreparedName() {
    return state == State.PREPARED && fence != null ? fence.getName() : null;
  }

  /** Adopts a part that an earlier epoch prepared, whose {@code writes} are already recorded. */
  protected final void inheritPart(PreparedName name) {
    var _ = table.preparedSlots.acquireSlot();
    fence = table.isolation.inheritFence(name, writes);
    markPrepared();
  }

  final void runStep(PendingRequest request, End end) {
    switch (end.step()) {
      case LOCK_RESERVATIONS ->
          enqueueCommitStep(
              request, end, () -> request.completeWithReply(Completed.ofCommand("", 0)));
      case COMMIT -> enqueueCommitStep(request, end, () -> endWithReply(request, commitLocally()));
      case COMMIT_WITH_DECISION ->
          enqueueCommitStep(request, end, () -> commitDecision(request, end));
      case PREPARE -> enqueueCommitStep(request, end, () -> prepareCommit(request, end));
      case COMMIT_PREPARED, ROLLBACK_PREPARED ->
          enqueueRequest(request, () -> finishPrepared(request, end));
      case WITHDRAW -> enqueueRequest(request, () -> withdrawPart(request, end));
      case ROLLBACK, RESOLVE -> {
        abort(createUnknownError());
        enqueueRequest(request, () -> replyAfterAbort(request, end));
      }
    }
  }

  final boolean isOpen() {
    return state == State.OPEN;
  }

  final long getPreparedNanos() {
    return preparedNanos;
  }

  final @Nullable PendingRequest getCurrentRequest() {
    return currentRequest;
  }

  /** Runs {@code action} after the earlier requests have finished. It must finish the request. */
  final void enqueueRequest(PendingRequest request, Runnable action) {
    queue.add(new QueuedRequest(request, action));
    if (currentRequest == null) {
      runNextRequest();
    }
  }

  /** The same, but fails the request if the part is no longer open by then. */
  final void enqueueOpenRequest(PendingRequest request, Runnable action) {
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

  /** Commits a transaction that has no other part. */
  final CompletableFuture<ShardReply> commitLocally() {
    state = State.COMMITTING;
    return runCommit(List.of());
  }

  final void endWithRollback(PendingRequest request, ShardReply reply) {
    state = State.COMMITTING;
    // An exception must restart the shard's runtime, since nothing else would end the transaction.
    endWithReply(
        request, CompletableFuture.allOf().thenCompose(_ -> sendRollback()).thenApply(_ -> reply));
  }

  final void endWithReply(PendingRequest request, CompletableFuture<ShardReply> lastStep) {
    Runnable afterReply = observeLastStep(request);
    table.host.restartOnFailure(
        lastStep.thenAccept(
            reply -> {
              markEnded(
                  reply instanceof Completed completed
                      && completed.commandTag().startsWith("COMMIT"));
              request.completeWithReply(reply);
              afterReply.run();
            }));
  }

  final void markEnded(boolean isCommitted) {
    if (state != State.ENDED) {
      state = State.ENDED;
      table.removePart(id);
      releaseResources(isCommitted);
      if (fence != null) {
        table.isolation.removeFence(fence);
        table.preparedSlots.releaseSlot();
      }
    }
  }

  private void runNextRequest() {
    currentRequest = null;
    while (!queue.isEmpty() && table.host.isOpen()) {
      QueuedRequest next = queue.remove();
      if (!next.request().isFinished()) {
        currentRequest = next.request();
        currentRequest.finishListener = this::runNextRequest;
        next.action().run();
        return;
      }
    }
  }

  private void enqueueCommitStep(PendingRequest request, End end, Runnable step) {
    enqueueOpenRequest(
        request,
        () ->
            table.host.restartOnFailure(
                acquireCommitLocks(request, end)
                    .thenAccept(
                        lockError -> {
                          SqlException error = lockError != null ? lockError : abortError;
                          if (error == null) {
                            step.run();
                          } else {
                            endWithRollback(request, new Failed(error));
                          }
                        })));
  }

  private void commitDecision(PendingRequest request, End end) {
    state = State.COMMITTING;
    endWithReply(request, markPending(end).thenCompose(_ -> runCommit(List.of(end))));
  }

  private void prepareCommit(PendingRequest request, End end) {
    state = State.COMMITTING;
    table.host.restartOnFailure(
        table
            .preparedSlots
            .acquireSlot()
            .thenCompose(_ -> table.isolation.beginPrepare(end, writes))
            .thenCompose(
                newFence -> {
                  fence = newFence;
                  return sendPrepare(newFence.getName())
                      .thenCompose(reply -> finishPrepare(end, newFence, reply));
                })
            .thenAccept(request::completeWithReply));
  }

  private CompletableFuture<ShardReply> finishPrepare(End end, Fence newFence, ShardReply reply) {
    if (!(reply instanceof Completed completed)) {
      markEnded(/* isCommitted= */ false);
      return CompletableFuture.completedFuture(reply);
    }
    markPrepared();
    return markPending(end)
        .thenApply(
            _ -> {
              newFence.markPrepared();
              newFence.allowWithdrawal(end.shardId());
              return completed.withTimestamp(newFence.getName().proposal());
            });
  }

  private void markPrepared() {
    state = State.PREPARED;
    preparedNanos = table.host.getNanos();
  }

  private void finishPrepared(PendingRequest request, End end) {
    Fence prepared = fence;
    if (state != State.PREPARED || prepared == null) {
      table.replyAfterEnd(request, end);
    } else if (end.step() == Step.ROLLBACK_PREPARED) {
      endWithReply(request, sendRollbackPrepared(prepared.getName(), /* isWithdrawal= */ false));
    } else {
      endWithReply(
          request,
          table
              .isolation
              .awaitPreparedCommit(prepared, end.timestamp())
              .thenCompose(
                  timestamp ->
                      sendCommitPrepared(prepared.getName(), timestamp, prepared.hasWaiters())));
    }
  }

  private void withdrawPart(PendingRequest request, End end) {
    if (state == State.PREPARED && fence != null && fence.tryWithdraw()) {
      endWithReply(request, sendRollbackPrepared(fence.getName(), /* isWithdrawal= */ true));
    } else {
      replyAfterAbort(request, end);
    }
  }

  private void replyAfterAbort(PendingRequest request, End end) {
    if (end.step() != Step.ROLLBACK
        && state == State.PREPARED
        && fence != null
        && fence.getName().isOneRound()) {
      fence.preventWithdrawal();
      request.completeWithReply(
          PartState.PREPARED.createReply(
              table.host.getCommitCounter(), fence.getName().proposal()));
    } else {
      table.replyAfterEnd(request, end);
    }
  }
}
