package io.kiloshard.agent.move;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Repeats a move's transaction instead of letting it wait while it holds row locks. A reference
 * table's foreign key action locks the same rows, and no deadlock detector sees a move's backends.
 */
final class LockRetry {
  /** Must start the transaction. */
  static final String SET_TIMEOUT_SQL =
      "SELECT pg_catalog.set_config('lock_timeout', '200ms', true)";

  /** Lets the waiters take the released locks. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  interface Transaction {
    void run() throws SQLException;
  }

  private LockRetry() {}

  static void runTransaction(Duration timeout, Transaction transaction) throws SQLException {
    long startNanos = Environment.getNanos();
    while (true) {
      try {
        transaction.run();
        return;
      } catch (SQLException e) {
        if (!SqlState.LOCK_NOT_AVAILABLE.equals(e.getSQLState())
            || Environment.getNanos() - startNanos > timeout.toNanos()) {
          throw e;
        }
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }
}
