package io.kiloshard.proxy.routing;

import io.kiloshard.core.error.SqlException;

/** How an attempt of the {@link StatementExecutor} has ended. */
sealed interface AttemptOutcome<T> {
  record Completed<T>(T result) implements AttemptOutcome<T> {}

  /** Another attempt may succeed. The client gets {@code error} if there is none. */
  record Rejected<T>(RetryReason reason, SqlException error) implements AttemptOutcome<T> {}

  /** A step must be undone, so that the executor of its statement can repeat all steps. */
  record Delegated<T>(SqlException error) implements AttemptOutcome<T> {}

  record Failed<T>(SqlException error) implements AttemptOutcome<T> {}
}
