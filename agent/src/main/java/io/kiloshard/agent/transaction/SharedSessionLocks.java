package io.kiloshard.agent.transaction;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.agent.runtime.TransactionControl.AdvisoryWait;
import io.kiloshard.agent.transaction.SessionLockQueue.Request;
import io.kiloshard.agent.waits.WaitReason;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import io.kiloshard.core.shard.AdvisoryLockCalls.Lock;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds on one backend all session-level advisory locks that are granted without a wait. PostgreSQL
 * sees no conflict between them, so this class does. Any other acquisition passes the {@link
 * SessionLockQueue} and uses a backend of its own, for which these locks are those of another
 * session. Confined to the event loop.
 */
final class SharedSessionLocks {
  /** A quarter of PostgreSQL's default lock table, which all transactions need. */
  private static final int LOCKS_PER_CONNECTION = 16;

  private final ShardResources shard;
  private final int maxLockCount;
  private final Map<TransactionId, Lock> locksByHolder = new HashMap<>();
  private final List<PendingStatement> queuedChecks = new ArrayList<>();
  private final SessionLockQueue queue;

  /** While any of these transactions is open, {@link #queue} may need the backend. */
  private final Set<TransactionId> requesterIds = new HashSet<>();

  private CompletableFuture<?> lastOperation = CompletableFuture.allOf();
  private @Nullable Backend backend;

  SharedSessionLocks(ShardResources shard) {
    this.shard = shard;
    queue = new SessionLockQueue(shard, request -> enqueueOperation(() -> acquireLock(request)));
    maxLockCount =
        LOCKS_PER_CONNECTION
            * shard.runtime().getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS);
  }

  @Nullable Lock findLock(TransactionId holderId) {
    return locksByHolder.get(holderId);
  }

  List<AdvisoryWait> listWaits() {
    return queue.listWaits();
  }

  /**
   * Tries to run the acquisition {@code statement}, and completes it once its outcome is known. If
   * the statement is unfinished afterwards, it needs a backend of its own.
   */
  CompletableFuture<Void> tryAcquireLock(TransactionId holderId, PendingStatement statement) {
    Lock lock = AdvisoryLockCalls.parseAcquisition(statement.request.call());
    if (lock == null
        || locksByHolder.containsKey(holderId)
        || (backend == null && shard.pool().isExhausted(Purpose.SESSION_LOCK))) {
      return CompletableFuture.allOf();
    }
    var request = new Request(holderId, lock, statement, new CompletableFuture<>());
    requesterIds.add(holderId);
    return enqueueOperation(() -> leaseBackend().thenCompose(_ -> acquireLock(request)))
        .thenCompose(
            _ -> {
              if (!request.end().isDone()) {
                queue.addRequest(request);
              }
              return request.end();
            });
  }

  /**
   * Runs {@code check} on the backend, which shows that the locks still exist. The checks that wait
   * together share one exchange, so that their latency does not grow with the number of locks.
   */
  CompletableFuture<?> runCheck(PendingStatement check) {
    check.beginExecution(WaitReason.POSTGRESQL);
    queuedChecks.add(check);
    return queuedChecks.size() > 1
        ? CompletableFuture.allOf()
        : enqueueOperation(this::runQueuedChecks);
  }

  private CompletableFuture<Void> runQueuedChecks() {
    List<PendingStatement> checks = List.copyOf(queuedChecks);
    queuedChecks.clear();
    Command command = checks.getFirst().createCommand();
    return runCommand(command)
        .thenRun(
            () -> checks.forEach(check -> check.completeWithReply(check.createReply(command, 0))));
  }

  /** Does nothing unless {@code holderId} has a lock here. */
  CompletableFuture<Void> releaseLock(TransactionId holderId) {
    Lock lock = locksByHolder.get(holderId);
    if (requesterIds.remove(holderId) && lock == null && requesterIds.isEmpty()) {
      // Returns the backend to the pool.
      shard.restartOnFailure(enqueueOperation(CompletableFuture::allOf));
    }
    return lock == null
        ? CompletableFuture.allOf()
        : enqueueOperation(
            () ->
                runCommand(Command.ofUnprepared("SELECT " + lock.formatCall("pg_advisory_unlock")))
                    .thenRun(() -> locksByHolder.remove(holderId)));
  }

  /** Ends {@code request}, unless it must wait for another holder. */
  private CompletableFuture<Void> acquireLock(Request request) {
    PendingStatement statement = request.statement();
    Backend shared = backend;
    if (shared == null
        || request.end().isDone()
        || statement.isFinished()
        || locksByHolder.size() >= maxLockCount) {
      request.end().complete(null);
      return CompletableFuture.allOf();
    }
    Lock lock = request.lock();
    List<Lock> sameKey =
        locksByHolder.values().stream().filter(held -> held.key().equals(lock.key())).toList();
    boolean hasConflict =
        sameKey.stream().anyMatch(held -> !held.isShared() || !lock.isShared())
            || queue.hasPredecessor(request);
    boolean waits = AdvisoryLockCalls.waitsForLock(statement.request.call());
    if (hasConflict && waits) {
      return CompletableFuture.allOf();
    }
    Command command =
        Command.ofUnprepared(
            "SELECT " + (hasConflict ? "false" : formatAttempt(lock, !sameKey.isEmpty())));
    statement.beginExecution(WaitReason.ADVISORY_LOCK);
    return shared
        .runExchange(List.of(command))
        .thenAccept(
            outcome -> {
              boolean isGranted = outcome.error() == null && "t".equals(command.getFirstValue());
              if (isGranted) {
                locksByHolder.put(request.id(), lock);
              }
              if (!isGranted && statement.abortError != null) {
                statement.completeWithError(statement.abortError);
              } else if (isGranted || outcome.error() == null && !waits) {
                statement.completeWithReply(statement.createReply(command, 0));
              } else {
                statement.endExecution();
              }
              if (statement.isFinished() || outcome.error() != null) {
                request.end().complete(null);
              }
            });
  }

  /** PostgreSQL grants a backend's own lock again at once, ahead of the waiting sessions. */
  private static String formatAttempt(Lock lock, boolean isHeld) {
    String call = lock.formatCall("pg_try_advisory_lock");
    return isHeld
        ? "CASE WHEN EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted AND %s = '%s') THEN false ELSE %s END"
            .formatted(AdvisoryLockCalls.LOCK_KEY_SQL, lock.key(), call)
        : call;
  }

  /** Never fails. */
  private CompletableFuture<?> leaseBackend() {
    return backend != null
        ? CompletableFuture.allOf()
        : shard
            .pool()
            .acquireBackend(Purpose.SESSION_LOCK, BackendPool.SUPERUSER_SETTINGS)
            .thenAccept(leased -> backend = leased)
            .exceptionally(_ -> null);
  }

  private CompletableFuture<Void> runCommand(Command command) {
    return Objects.requireNonNull(backend).runCommands(List.of(command));
  }

  /**
   * A backend runs one exchange at a time. It returns to the pool while it has no lock or
   * requester.
   */
  private CompletableFuture<Void> enqueueOperation(Supplier<CompletableFuture<Void>> operation) {
    var finished = new CompletableFuture<Void>();
    CompletableFuture<?> previous = lastOperation;
    lastOperation = finished;
    return previous
        .thenCompose(_ -> operation.get())
        .thenRun(
            () -> {
              Backend idle = backend;
              if (idle != null && locksByHolder.isEmpty() && requesterIds.isEmpty()) {
                backend = null;
                shard.pool().releaseBackend(Purpose.SESSION_LOCK, idle);
              }
              shard.runtime().getEventLoop().execute(() -> finished.complete(null));
            });
  }
}
