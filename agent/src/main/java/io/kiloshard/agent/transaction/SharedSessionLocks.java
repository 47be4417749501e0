package io.kiloshard.agent.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.Backend;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.backend.BackendPool.Purpose;
import io.kiloshard.agent.backend.Command;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.shard.AdvisoryLockCalls;
import io.kiloshard.core.shard.AdvisoryLockCalls.Lock;
import io.kiloshard.core.shard.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds on one backend all session-level advisory locks that are granted without a wait. PostgreSQL
 * sees no conflict between them, so this class does. Any other acquisition uses a backend of its
 * own, for which these locks are those of another session. Confined to the event loop.
 */
final class SharedSessionLocks {
  /** A quarter of PostgreSQL's default lock table, which all transactions need. */
  private static final int LOCKS_PER_CONNECTION = 16;

  private final ShardResources shard;
  private final int maxLockCount;
  private final Map<TransactionId, Lock> locksByHolder = new HashMap<>();
  private final List<PendingStatement> queuedChecks = new ArrayList<>();
  private CompletableFuture<?> lastOperation = CompletableFuture.allOf();
  private @Nullable Backend backend;

  SharedSessionLocks(ShardResources shard) {
    this.shard = shard;
    maxLockCount =
        LOCKS_PER_CONNECTION
            * shard.runtime().getAgent().getConfig().getInt(Setting.SHARD_MAX_CONNECTIONS);
  }

  @Nullable Lock findLock(TransactionId holderId) {
    return locksByHolder.get(holderId);
  }

  /**
   * Tries to run the acquisition {@code statement}, and completes it on success. If the statement
   * is unfinished afterwards, it needs a backend of its own.
   */
  CompletableFuture<Void> tryAcquireLock(TransactionId holderId, PendingStatement statement) {
    Lock lock = AdvisoryLockCalls.parseAcquisition(statement.request.call());
    if (lock == null
        || locksByHolder.containsKey(holderId)
        || (backend == null && shard.pool().isExhausted(Purpose.SESSION_LOCK))) {
      return CompletableFuture.allOf();
    }
    return enqueueOperation(
        () ->
            leaseBackend()
                .thenCompose(
                    isLeased ->
                        isLeased
                            ? acquireLock(holderId, lock, statement)
                            : CompletableFuture.allOf()));
  }

  /**
   * Runs {@code check} on the backend, which shows that the locks still exist. The checks that wait
   * together share one exchange, so that their latency does not grow with the number of locks.
   */
  CompletableFuture<?> runCheck(PendingStatement check) {
    check.running = true;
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
    return lock == null
        ? CompletableFuture.allOf()
        : enqueueOperation(
            () ->
                runCommand(Command.ofUnprepared("SELECT " + lock.formatCall("pg_advisory_unlock")))
                    .thenRun(() -> locksByHolder.remove(holderId)));
  }

  private CompletableFuture<Void> acquireLock(
      TransactionId holderId, Lock lock, PendingStatement statement) {
    List<Lock> sameKey =
        locksByHolder.values().stream().filter(held -> held.key().equals(lock.key())).toList();
    if (statement.isFinished()
        || locksByHolder.size() >= maxLockCount
        || sameKey.stream().anyMatch(held -> !held.isShared() || !lock.isShared())) {
      return CompletableFuture.allOf();
    }
    // PostgreSQL grants a backend's own lock again at once, ahead of the waiting sessions.
    Command command =
        Command.ofUnprepared(
            "SELECT "
                + lock.formatCall("pg_try_advisory_lock")
                + (sameKey.isEmpty()
                    ? ""
                    : " WHERE NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)"));
    statement.running = true;
    return Objects.requireNonNull(backend)
        .runExchange(List.of(command))
        .thenAccept(
            outcome -> {
              if (outcome.error() == null
                  && command.getRows().rowCount() == 1
                  && "t".equals(command.getFirstValue())) {
                locksByHolder.put(holderId, lock);
                statement.completeWithReply(statement.createReply(command, 0));
              } else if (statement.abortError != null) {
                statement.completeWithError(statement.abortError);
              } else {
                statement.running = false;
              }
            });
  }

  private CompletableFuture<Boolean> leaseBackend() {
    return backend != null
        ? completedFuture(true)
        : shard
            .pool()
            .acquireBackend(Purpose.SESSION_LOCK, BackendPool.SUPERUSER_SETTINGS)
            .thenAccept(leased -> backend = leased)
            .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<Void> runCommand(Command command) {
    return Objects.requireNonNull(backend).runCommands(List.of(command));
  }

  /** A backend runs one exchange at a time. It returns to the pool while it has no lock. */
  private CompletableFuture<Void> enqueueOperation(Supplier<CompletableFuture<Void>> operation) {
    var finished = new CompletableFuture<Void>();
    CompletableFuture<?> previous = lastOperation;
    lastOperation = finished;
    return previous
        .thenCompose(_ -> operation.get())
        .thenRun(
            () -> {
              Backend idle = backend;
              if (idle != null && locksByHolder.isEmpty()) {
                backend = null;
                shard.pool().releaseBackend(Purpose.SESSION_LOCK, idle);
              }
              shard.runtime().getEventLoop().execute(() -> finished.complete(null));
            });
  }
}
