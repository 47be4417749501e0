package io.kiloshard.proxy.routing;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.proxy.transport.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs attempts at a statement until one completes. It is the only code that undoes an attempt and
 * repeats it. Below it, a single call is sent again only if it has had no effect. See
 * journal/statement-executor.md.
 */
public final class StatementExecutor<T> {
  /** What is repeated: a whole statement, or one step of it. */
  interface Scope {
    /** The attempt must create {@code savepoint} before any write that it may have to undo. */
    void startAttempt(StatementSavepoint savepoint, RetryBudget budget);

    <T> AttemptOutcome<T> classifyError(SqlException error);

    /** Releases what the attempt holds outside its transaction. */
    default void endAttempt() {}

    /** Decides how the next attempt differs. It precedes the rollback of the last one. */
    default void planRetry(RetryReason reason) {}

    /** Follows that rollback. Completes when the next attempt may start, or fails if none may. */
    CompletableFuture<?> awaitRetry(RetryReason reason, SqlException error, RetryBudget budget);
  }

  private final Scope scope;
  private final RetryBudget budget;
  private final Supplier<CompletableFuture<T>> attempt;

  private StatementExecutor(
      ShardGateway gateway, Scope scope, Supplier<CompletableFuture<T>> attempt) {
    this.scope = scope;
    this.attempt = attempt;
    budget = new RetryBudget(gateway.hasWritten());
  }

  /** Implements {@link SessionGateway#runStatement}. */
  static <T> CompletableFuture<T> runStatement(
      SessionGateway session, Supplier<CompletableFuture<T>> attempt) {
    return new StatementExecutor<>(session, new StatementScope(session), attempt).runAttempt();
  }

  /**
   * Runs a step of the current statement that locks tables on all shards, again after a deadlock.
   * The statement's earlier steps stay in effect.
   *
   * @param attempt must run atomically on {@code gateway}
   */
  public static <T> CompletableFuture<T> runLockStep(
      ShardGateway gateway, Supplier<CompletableFuture<T>> attempt) {
    return gateway instanceof RoutingGateway routing && gateway.getCatalog().shardIds().size() > 1
        ? new StatementExecutor<>(gateway, new LockStepScope(routing), attempt).runAttempt()
        : attempt.get();
  }

  private CompletableFuture<T> runAttempt() {
    var savepoint = new StatementSavepoint();
    scope.startAttempt(savepoint, budget);
    return Futures.callSafely(attempt)
        .<AttemptOutcome<T>>handle(
            (result, failure) ->
                failure == null
                    ? new AttemptOutcome.Completed<>(result)
                    : scope.classifyError(SqlException.from(failure)))
        .thenCompose(outcome -> finishAttempt(outcome, savepoint));
  }

  private CompletableFuture<T> finishAttempt(
      AttemptOutcome<T> outcome, StatementSavepoint savepoint) {
    scope.endAttempt();
    return switch (outcome) {
      case AttemptOutcome.Completed(T result) -> savepoint.release().thenApply(_ -> result);
      case AttemptOutcome.Failed(SqlException error) -> failedFuture(error);
      case AttemptOutcome.Delegated(SqlException error) ->
          savepoint.rollBack().thenCompose(_ -> failedFuture(error));
      case AttemptOutcome.Rejected(RetryReason reason, SqlException error) -> {
        // Only the attempt's exception asks for a repetition. An enclosing executor must not see
        // it.
        var finalError = new SqlException(error.getFields());
        if (!budget.tryConsumeRetry(reason)) {
          yield failedFuture(finalError);
        }
        scope.planRetry(reason);
        yield savepoint
            .rollBack()
            .thenCompose(_ -> scope.awaitRetry(reason, finalError, budget))
            .thenCompose(_ -> runAttempt());
      }
    };
  }
}
