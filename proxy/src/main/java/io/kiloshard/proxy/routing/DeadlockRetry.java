package io.kiloshard.proxy.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.core.shard.Result;
import io.kiloshard.proxy.transaction.Transaction;
import io.kiloshard.proxy.transport.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a statement that locks tables on all shards after a deadlock. One that holds its lock on
 * some shards and waits on another is in a cycle with each transaction that needs both, which one
 * PostgreSQL would let pass. Agents choose such a statement as the victim.
 */
public final class DeadlockRetry {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** A cycle through a lock of an earlier statement outlasts every attempt, and must end soon. */
  private static final int MAX_ATTEMPT_COUNT_WITH_LOCKS = 2;

  private static final long BACKOFF_MILLIS = 200;

  private final RoutingGateway gateway;
  private final Supplier<CompletableFuture<Result>> attempt;
  private final @Nullable Transaction transaction;
  private final int savepointIndex;
  private final int maxAttemptCount;

  private DeadlockRetry(RoutingGateway gateway, Supplier<CompletableFuture<Result>> attempt) {
    this.gateway = gateway;
    this.attempt = attempt;
    transaction = gateway.getTransaction();
    maxAttemptCount = getMaxAttemptCount(gateway);
    savepointIndex = transaction == null ? 0 : transaction.createStatementSavepoint();
  }

  /** Must be called before the first attempt. */
  static int getMaxAttemptCount(ShardGateway gateway) {
    return gateway.hasWritten() ? MAX_ATTEMPT_COUNT_WITH_LOCKS : MAX_ATTEMPT_COUNT;
  }

  /** Each {@code attempt} must run atomically on {@code gateway}. */
  public static CompletableFuture<Result> runAttempts(
      ShardGateway gateway, Supplier<CompletableFuture<Result>> attempt) {

    return gateway instanceof RoutingGateway routing && gateway.getCatalog().shardIds().size() > 1
        ? new DeadlockRetry(routing, attempt).runAll()
        : attempt.get();
  }

  private CompletableFuture<Result> runAll() {
    return runAttempt(1)
        .thenCompose(
            result ->
                transaction == null
                    ? completedFuture(result)
                    : transaction.releaseSavepoint(savepointIndex).thenApply(_ -> result));
  }

  private CompletableFuture<Result> runAttempt(int number) {
    // A longer drain would only delay the error of a cycle through an earlier lock.
    gateway.getSession().getStatement().deadlockCount =
        maxAttemptCount == MAX_ATTEMPT_COUNT ? number - 1 : 0;
    return Futures.callSafely(attempt)
        .exceptionallyCompose(
            failure ->
                number < maxAttemptCount
                        && SqlException.from(failure).hasSqlState(SqlState.DEADLOCK_DETECTED)
                    ? undoAttempt()
                        .exceptionallyCompose(_ -> failedFuture(failure))
                        .thenCompose(
                            _ -> gateway.getClient().scheduleDelay(BACKOFF_MILLIS * number))
                        .thenCompose(_ -> runAttempt(number + 1))
                    : releaseAfterFailure(failure));
  }

  /**
   * The statement runs again after a stale catalog, and must then find no savepoint of this run.
   */
  private CompletableFuture<Result> releaseAfterFailure(Throwable failure) {
    if (transaction == null || !(SqlException.from(failure) instanceof StaleCatalogException)) {
      return failedFuture(failure);
    }
    return undoAttempt()
        .thenCompose(_ -> transaction.releaseSavepoint(savepointIndex))
        .handle((_, _) -> true)
        .thenCompose(_ -> failedFuture(failure));
  }

  /** An implicit transaction has rolled back by itself. */
  private CompletableFuture<Void> undoAttempt() {
    return transaction == null
        ? CompletableFuture.allOf()
        : transaction.rollbackToSavepoint(savepointIndex);
  }
}
