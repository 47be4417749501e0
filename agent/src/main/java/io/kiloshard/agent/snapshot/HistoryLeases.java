package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardReply.NotExecuted;
import io.kiloshard.core.shard.ShardReply.Reason;
import io.kiloshard.core.shard.ShardRequest.LeaseHistory;
import io.kiloshard.core.shard.ShardRequest.RetainSnapshot;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps a shard ready for the REPEATABLE READ transactions that begin on other shards, and tells
 * their proxies when it no longer is. See journal/repeatable-read-at-a-timestamp.md. Confined to
 * the event loop.
 */
public final class HistoryLeases {
  private static final long CHECK_INTERVAL_MILLIS = 20;

  /** Enough to open a holder, and for the clock's horizon to pass. */
  private static final long GRANT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long DURATION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(LeaseHistory.DURATION_MILLIS);

  /** A transaction that has begun under a lease asks for its retention within this time. */
  private static final long RETENTION_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final ShardReply GRANTED = Completed.ofCommand("", 0);
  private static final ShardReply UNAVAILABLE = new NotExecuted(Reason.UNAVAILABLE);
  private static final ShardReply NOT_READY = new NotExecuted(Reason.NO_TIMESTAMP_READS);

  private record Waiter(long deadlineNanos, Consumer<ShardReply> replySink) {}

  private final ShardRuntime runtime;
  private final ConstructedSnapshots snapshots;
  private final Queue<Waiter> startWaiters = new ArrayDeque<>();
  private final Queue<Waiter> endWaiters = new ArrayDeque<>();
  private boolean isCheckScheduled;
  private boolean isDraining;
  private long graceEndNanos = Environment.getNanos();

  public HistoryLeases(ShardRuntime runtime, ConstructedSnapshots snapshots) {
    this.runtime = runtime;
    this.snapshots = snapshots;
    runtime.addCloseHook(this::refuseWaiters);
  }

  public void addLease(LeaseHistory request, Consumer<ShardReply> replySink) {
    if (isDraining) {
      replySink.accept(UNAVAILABLE);
    } else if (!snapshots.canConstruct()) {
      replySink.accept(NOT_READY);
    } else {
      long nowNanos = Environment.getNanos();
      if (request.awaitsEnd()) {
        endWaiters.add(new Waiter(nowNanos + DURATION_NANOS, replySink));
      } else {
        startWaiters.add(new Waiter(nowNanos + GRANT_TIMEOUT_NANOS, replySink));
      }
      checkWaiters();
    }
  }

  /** While set, the shard has no leases. */
  public void setDraining(boolean value) {
    isDraining = value;
    if (isDraining) {
      refuseWaiters();
    }
  }

  /** Whether a transaction may rely on a lease without having retained its snapshot yet. */
  public boolean expectsRetention() {
    return Environment.getNanos() - graceEndNanos < 0;
  }

  public boolean admitsRetention(RetainSnapshot request) {
    return !isDraining
        || !request.isForTransaction()
        || request.timestamp() != RetainSnapshot.NOW && expectsRetention();
  }

  private void checkWaiters() {
    long nowNanos = Environment.getNanos();
    snapshots.extendHistory();
    if (snapshots.hasPassedHistoryStart()) {
      graceEndNanos = nowNanos + RETENTION_GRACE_NANOS;
      answerWaiters(startWaiters, nowNanos + GRANT_TIMEOUT_NANOS, GRANTED);
      answerWaiters(endWaiters, nowNanos, GRANTED);
    } else {
      answerWaiters(startWaiters, nowNanos, NOT_READY);
      answerWaiters(endWaiters, nowNanos + DURATION_NANOS, NOT_READY);
    }
    if (!isCheckScheduled && hasWaiters()) {
      isCheckScheduled = true;
      runtime
          .getEventLoop()
          .schedule(
              () -> {
                isCheckScheduled = false;
                if (hasWaiters()) {
                  checkWaiters();
                }
              },
              CHECK_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  private boolean hasWaiters() {
    return !startWaiters.isEmpty() || !endWaiters.isEmpty();
  }

  private void refuseWaiters() {
    long maxDeadlineNanos = Environment.getNanos() + DURATION_NANOS;
    answerWaiters(startWaiters, maxDeadlineNanos, UNAVAILABLE);
    answerWaiters(endWaiters, maxDeadlineNanos, UNAVAILABLE);
  }

  private static void answerWaiters(
      Queue<Waiter> waiters, long maxDeadlineNanos, ShardReply reply) {
    while (!waiters.isEmpty() && waiters.element().deadlineNanos() - maxDeadlineNanos <= 0) {
      waiters.remove().replySink().accept(reply);
    }
  }
}
