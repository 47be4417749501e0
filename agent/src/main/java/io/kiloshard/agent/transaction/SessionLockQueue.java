package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.LockProbe;
import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.runtime.TransactionControl.AdvisoryWait;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.shard.AdvisoryLockCalls.Lock;
import io.kiloshard.core.shard.QueryIds;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The requests for session-level advisory locks that must wait while no backend is free. Each moves
 * to a backend of its own in arrival order. Until then, the first request for each key is tried on
 * the shared backend periodically. Confined to the event loop.
 */
final class SessionLockQueue {
  private static final long POLL_INTERVAL_MILLIS = 20;

  /**
   * One acquisition.
   *
   * @param end completes when {@code statement} has finished or needs a backend of its own
   */
  record Request(
      TransactionId id, Lock lock, PendingStatement statement, CompletableFuture<Void> end) {}

  private final ShardResources shard;
  private final Function<Request, CompletableFuture<?>> acquirer;
  private final List<Request> requests = new ArrayList<>();

  /** The last request to leave the queue, which the pool does not count until it has a backend. */
  private @Nullable PendingStatement lastStarted;

  private boolean isPolling;

  /** {@code acquirer} tries a request on the shared backend, and ends it if that succeeds. */
  SessionLockQueue(ShardResources shard, Function<Request, CompletableFuture<?>> acquirer) {
    this.shard = shard;
    this.acquirer = acquirer;
  }

  void addRequest(Request request) {
    requests.add(request);
    startRequests();
    if (request.end().isDone()) {
      return;
    }
    // The timer outlasts a move to a backend, where lock_timeout starts again.
    request.statement().beginWait(WaitReason.ADVISORY_LOCK);
    Future<?> timer =
        new LockProbe(shard.pool(), shard.runtime().getEventLoop())
            .scheduleLockTimeout(
                request.statement(),
                () -> request.statement().abort(LockProbe.createTimeoutError()));
    if (timer != null) {
      request.end().thenRun(() -> cancelIfFinished(request, timer));
    }
    if (!isPolling) {
      isPolling = true;
      schedulePoll();
    }
  }

  /** Tests whether an earlier request waits here for the key of {@code request}. */
  boolean hasPredecessor(Request request) {
    return requests.stream()
        .filter(queued -> isWaiting(queued) && queued.lock().key().equals(request.lock().key()))
        .findFirst()
        .filter(first -> !first.equals(request))
        .isPresent();
  }

  List<AdvisoryWait> listWaits() {
    return requests.stream()
        .filter(SessionLockQueue::isWaiting)
        .map(
            request ->
                new AdvisoryWait(
                    request.id(),
                    QueryIds.getSessionId(request.statement().queryId),
                    request.lock().key()))
        .toList();
  }

  private static void cancelIfFinished(Request request, Future<?> timer) {
    if (request.statement().isFinished()) {
      timer.cancel(false);
    }
  }

  private static boolean isWaiting(Request request) {
    return !request.end().isDone() && !request.statement().isFinished();
  }

  private void startRequests() {
    requests.stream()
        .filter(request -> request.statement().isFinished())
        .toList()
        .forEach(request -> request.end().complete(null));
    requests.removeIf(request -> request.end().isDone());
    while (!requests.isEmpty()
        && !requests.getFirst().statement().isRunning()
        && !shard.pool().isExhausted(Purpose.SESSION_LOCK)
        && (lastStarted == null || lastStarted.isRunning() || lastStarted.isFinished())) {
      Request first = requests.removeFirst();
      lastStarted = first.statement();
      first.end().complete(null);
    }
  }

  private void schedulePoll() {
    shard
        .runtime()
        .getEventLoop()
        .schedule(this::pollLocks, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void pollLocks() {
    startRequests();
    isPolling = !requests.isEmpty();
    if (!isPolling) {
      return;
    }
    Set<String> keys = new HashSet<>();
    CompletableFuture<?> polls = CompletableFuture.allOf();
    for (Request request : List.copyOf(requests)) {
      if (keys.add(request.lock().key())) {
        // One at a time, so that the checks of the holders wait for at most one of them.
        polls = polls.thenCompose(_ -> acquirer.apply(request));
      }
    }
    shard.restartOnFailure(polls.thenRun(this::schedulePoll));
  }
}
