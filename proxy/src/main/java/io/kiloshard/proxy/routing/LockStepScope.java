package io.kiloshard.proxy.routing;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.error.StaleCatalogException;
import io.kiloshard.proxy.transaction.Transaction;
import java.util.concurrent.CompletableFuture;

/**
 * A step that locks tables on all shards. While it holds its lock on some shards and waits on
 * another, it is in a cycle with each transaction that needs both, which one PostgreSQL would let
 * pass. Agents choose such a step as the victim.
 */
record LockStepScope(RoutingGateway gateway) implements StatementExecutor.Scope {
  private static final long BACKOFF_MILLIS = 200;

  @Override
  public void startAttempt(StatementSavepoint savepoint, RetryBudget budget) {
    Transaction transaction = gateway.getTransaction();
    if (transaction != null) {
      savepoint.createForLocks(transaction);
    }
    // A longer drain would only delay the error of a cycle through an earlier lock.
    gateway.getSession().getStatement().deadlockCount =
        budget.holdsEarlierLocks() ? 0 : budget.getDeadlockCount();
  }

  @Override
  public <T> AttemptOutcome<T> classifyError(SqlException error) {
    if (error instanceof StaleCatalogException) {
      return new AttemptOutcome.Delegated<>(error);
    }
    return error.hasSqlState(SqlState.DEADLOCK_DETECTED)
        ? new AttemptOutcome.Rejected<>(RetryReason.DEADLOCK, error)
        : new AttemptOutcome.Failed<>(error);
  }

  @Override
  public CompletableFuture<?> awaitRetry(
      RetryReason reason, SqlException error, RetryBudget budget) {
    return gateway.getClient().scheduleDelay(BACKOFF_MILLIS * budget.getDeadlockCount());
  }
}
