package io.kiloshard.agent.admission;

import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.RowTarget;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one statement at a time ask PostgreSQL for the lock on a row. The others wait behind this
 * head in arrival order, without a backend. Only a transaction that has no lock on the shard may
 * join a queue, so a head never waits for a statement behind it. See journal/hot-rows.md. Confined
 * to the event loop.
 *
 * <p>PostgreSQL does not wait for a locked row that fails the statement's other conditions. A
 * waiter is therefore probed before it counts as blocked, and leaves the queue if it is not.
 *
 * <p>A statement takes its snapshot when it leaves the queue. Those whose rows depend on that
 * snapshot therefore wait in PostgreSQL, up to a limit for the shard. So do those that cannot be
 * probed.
 *
 * <p>A transaction that uses other shards has priority in the backend pool. It would lose that
 * behind a head that waits for a backend, so it overtakes such a head.
 */
public final class RowQueues {
  /** A head that has run for this long is assumed to wait for a long transaction. */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MAX_PROBE_COUNT = 2;

  /** How a wait in a queue ends. */
  public enum Turn {
    RUN,
    /** The row is free and only batchable statements wait, so they can share a commit again. */
    JOIN_BATCH,
    /** The statement has its reply, as after a cancellation. */
    FINISHED
  }

  /** Whether a statement would wait for a lock now. */
  public enum LockState {
    BLOCKED,
    FREE,
    UNKNOWN
  }

  /** What the queues need from PostgreSQL and the event loop. */
  public interface Host {
    /** Never fails. */
    CompletableFuture<LockState> probeLock(PendingStatement statement);

    /** Returns null if {@code statement} has no lock_timeout. */
    @Nullable Future<?> scheduleLockTimeout(PendingStatement statement, Runnable task);
  }

  private final Host host;
  private final RequestRegistry requests;
  private final Supplier<SqlException> overloadError;
  private final Map<RowKey, RowQueue> queues = new HashMap<>();
  private final List<PendingStatement> unqueuedWaiters = new ArrayList<>();
  private final int maxUnqueuedCount;
  private int probeCount;

  /** {@code overloadError} creates the error for a waiter beyond the limits of {@code requests}. */
  public RowQueues(
      Host host,
      RequestRegistry requests,
      Supplier<SqlException> overloadError,
      int maxUnqueuedCount) {
    this.host = host;
    this.requests = requests;
    this.overloadError = overloadError;
    this.maxUnqueuedCount = maxUnqueuedCount;
  }

  /** Calls {@code listener} once. After {@link Turn#RUN}, the turn ends with the statement. */
  public void awaitTurn(
      PendingStatement statement, TransactionId transactionId, Consumer<Turn> listener) {
    RowKey key = statement.findRowKey();
    if (key == null || tryBypassQueue(statement, key)) {
      listener.accept(Turn.RUN);
    } else {
      RowQueue queue = queues.computeIfAbsent(key, RowQueue::new);
      queue.addWaiter(new Waiter(queue, statement, transactionId, listener));
    }
  }

  private boolean tryBypassQueue(PendingStatement statement, RowKey key) {
    RowQueue queue = queues.get(key);
    Waiter head = queue == null ? null : queue.head;
    if (head == null
        || !(statement.isValidatedWrite() || key.indexName().equals(RowTarget.NO_INDEX))) {
      return false;
    }
    // A cut holds commits until its write has a snapshot, possibly the one that the head awaits.
    ReadScope scope = statement.request.readScope();
    return tryAddUnqueued(statement) || (scope != null && scope.cutId() != 0);
  }

  private boolean tryAddUnqueued(PendingStatement statement) {
    unqueuedWaiters.removeIf(PendingRequest::isFinished);
    return unqueuedWaiters.size() < maxUnqueuedCount && unqueuedWaiters.add(statement);
  }

  /** Whether a batch would probably have to wait for the row of {@code statement}. */
  public boolean isContended(PendingStatement statement) {
    return !queues.isEmpty() && queues.containsKey(statement.findRowKey());
  }

  /** Must be called periodically. */
  public void checkQueues(long nowNanos) {
    unqueuedWaiters.removeIf(PendingRequest::isFinished);
    queues.values().forEach(queue -> queue.extendTimeouts(nowNanos));
    List.copyOf(queues.values()).forEach(RowQueue::startHead);
    startProbes();
  }

  private void startProbes() {
    while (probeCount < MAX_PROBE_COUNT) {
      long nowNanos = Environment.getNanos();
      Optional<RowQueue> stalled =
          queues.values().stream()
              .filter(queue -> !queue.unprobedWaiters.isEmpty() && queue.isStalled(nowNanos))
              .findFirst();
      if (stalled.isEmpty()) {
        return;
      }
      probeCount++;
      CompletableFuture<Void> probe = stalled.get().unprobedWaiters.getFirst().startProbe();
      if (probe.isDone()) {
        // A recursive call for each of thousands of waiters would overflow the stack.
        probeCount--;
      } else {
        probe.thenRun(
            () -> {
              probeCount--;
              startProbes();
            });
      }
    }
  }

  /** A statement from its arrival in a queue until it finishes or leaves the queue. */
  public final class Waiter {
    private final RowQueue queue;
    private final PendingStatement statement;
    private final TransactionId transactionId;
    private final Consumer<Turn> listener;
    private final boolean canJoinBatch;
    private final Purpose purpose;
    private final long arrivalNanos = Environment.getNanos();
    private final long earlierHoldNanos;
    private @Nullable CompletableFuture<Void> probe;
    private @Nullable Future<?> lockTimer;
    private boolean isBlocked;

    private Waiter(
        RowQueue queue,
        PendingStatement statement,
        TransactionId transactionId,
        Consumer<Turn> listener) {
      this.queue = queue;
      this.statement = statement;
      this.transactionId = transactionId;
      this.listener = listener;
      canJoinBatch = statement.request.transaction() == null && statement.isBatchable();
      Participation participation = statement.request.transaction();
      purpose = Purpose.ofWrite(participation == null ? 0 : participation.otherShardCount());
      earlierHoldNanos = queue.holdNanos;
    }

    /** Returns the transaction of the head, unless this statement has its turn. */
    public @Nullable TransactionId findHeadId() {
      return queue.head == null || hasTurn() ? null : queue.head.transactionId;
    }

    /** Returns the statement of that head. */
    public @Nullable PendingStatement findHead() {
      return queue.head == null || hasTurn() ? null : queue.head.statement;
    }

    /** Whether it is certain that whatever blocks the head also blocks this statement. */
    public boolean sharesBlockers() {
      return isBlocked || queue.head == null || !queue.head.statement.isRunning();
    }

    /** Ends the turn of a head that will not ask PostgreSQL for the row. */
    public void passTurn() {
      statement.rowWaiter = null;
      queue.endTurn(this, false);
    }

    /** Called when the bucket gate admits the statement. */
    void recordAdmission() {
      if (isHead()) {
        queue.holdNanos += Environment.getNanos() - queue.turnStartNanos;
      }
    }

    /** Called when the statement finishes. */
    void leaveQueue() {
      if (hasTurn()) {
        queue.endTurn(this, canJoinBatch);
      } else {
        endWait(Turn.FINISHED);
      }
    }

    private boolean isHead() {
      return equals(queue.head);
    }

    private boolean hasTurn() {
      return isHead() || queue.overtakers.contains(this);
    }

    private boolean awaitsBackend() {
      return statement.findAwaitedPurpose() != null && !statement.isRunning();
    }

    private void endWait(Turn turn) {
      if (!queue.waiters.remove(this)) {
        return;
      }
      queue.unprobedWaiters.remove(this);
      requests.endRowWait(statement);
      queue.unbatchableCount -= canJoinBatch ? 0 : 1;
      if (lockTimer != null) {
        lockTimer.cancel(false);
      }
      long nowNanos = Environment.getNanos();
      statement.queueStartNanos = nowNanos;
      statement.rowWaitNanos += nowNanos - arrivalNanos - (queue.holdNanos - earlierHoldNanos);
      statement.rowWaiter = hasTurn() ? this : null;
      listener.accept(turn);
    }

    private CompletableFuture<Void> startProbe() {
      if (probe == null) {
        queue.unprobedWaiters.remove(this);
        probe =
            host.probeLock(statement)
                .thenAccept(
                    state -> {
                      isBlocked =
                          state == LockState.BLOCKED
                              || state == LockState.UNKNOWN && !tryAddUnqueued(statement);
                      if (!isBlocked) {
                        endWait(Turn.RUN);
                      }
                    });
      }
      return probe;
    }

    private void failIfBlocked() {
      startProbe()
          .thenRun(
              () -> {
                if (queue.waiters.contains(this)) {
                  statement.abort(LockProbe.createTimeoutError());
                }
              });
    }
  }

  private final class RowQueue {
    final RowKey key;
    final LinkedHashSet<Waiter> waiters = new LinkedHashSet<>();
    final LinkedHashSet<Waiter> unprobedWaiters = new LinkedHashSet<>();
    @Nullable Waiter head;

    /** Each has a higher priority for backends than the one before it. */
    final List<Waiter> overtakers = new ArrayList<>(0);

    int unbatchableCount;
    long turnStartNanos;

    /** How long heads have waited for admission, which counts against each waiter's hold budget. */
    long holdNanos;

    boolean hasAdvanced;

    /** Statements that finish at once would otherwise start each other recursively. */
    boolean isStarting;

    RowQueue(RowKey key) {
      this.key = key;
    }

    void addWaiter(Waiter waiter) {
      waiters.add(waiter);
      unprobedWaiters.add(waiter);
      unbatchableCount += waiter.canJoinBatch ? 0 : 1;
      waiter.statement.rowWaiter = waiter;
      if (head != null) {
        waiter.lockTimer = host.scheduleLockTimeout(waiter.statement, waiter::failIfBlocked);
      }
      startHead();
      if (waiters.contains(waiter)) {
        waiter.statement.beginWait(WaitReason.ROW);
        if (!requests.tryBeginRowWait(waiter.statement)) {
          waiter.statement.abort(overloadError.get());
        }
      }
    }

    void endTurn(Waiter holder, boolean isRowFree) {
      hasAdvanced = true;
      if (overtakers.remove(holder)) {
        startHead();
        return;
      }
      head = null;
      if (isRowFree && unbatchableCount == 0 && !isStarting) {
        queues.remove(key, this);
        List.copyOf(waiters).forEach(waiter -> waiter.endWait(Turn.JOIN_BATCH));
      } else {
        startHead();
      }
    }

    void startHead() {
      if (isStarting) {
        return;
      }
      isStarting = true;
      while (head == null && !waiters.isEmpty()) {
        head = waiters.getFirst();
        turnStartNanos = Environment.getNanos();
        head.endWait(Turn.RUN);
      }
      for (Waiter next = findOvertaker(); next != null; next = findOvertaker()) {
        overtakers.add(next);
        next.endWait(Turn.RUN);
      }
      isStarting = false;
      if (head == null) {
        queues.remove(key, this);
      }
    }

    /** Returns the first waiter with priority over all that have a turn but no backend yet. */
    @Nullable Waiter findOvertaker() {
      Waiter last = overtakers.isEmpty() ? head : overtakers.getLast();
      if (head == null || last == null || !head.awaitsBackend() || !last.awaitsBackend()) {
        return null;
      }
      return waiters.stream()
          .filter(waiter -> waiter.purpose.compareTo(last.purpose) < 0)
          .findFirst()
          .orElse(null);
    }

    boolean isStalled(long nowNanos) {
      return head != null && head.statement.isRunning() && nowNanos - turnStartNanos > STALL_NANOS;
    }

    /** A wait for a row has no timeout. A head's wait for a fence keeps its own. */
    void extendTimeouts(long nowNanos) {
      if (hasAdvanced || (head != null && (head.statement.isRunning() || head.awaitsBackend()))) {
        waiters.forEach(waiter -> waiter.statement.queueStartNanos = nowNanos);
      }
      hasAdvanced = false;
    }
  }
}
