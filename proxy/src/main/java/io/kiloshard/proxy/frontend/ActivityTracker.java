package io.kiloshard.proxy.frontend;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.proxy.session.Session;
import io.kiloshard.proxy.session.TransactionBlock;
import io.kiloshard.proxy.transport.ClientPools;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows a session between active and idle, for its timeouts, metrics and activity listing. */
final class ActivityTracker {
  static final String TIMEOUT_CAUSE = "statement timeout";

  private static final int MAX_LISTED_CHARACTERS = 1024;

  private final ClientConnection connection;
  private final Session session;
  private final StatementMetrics metrics;
  private final ClientPools.Member poolMember;
  private String sql = "";
  private boolean isActive;
  private long stateStartNanos = Environment.getNanos();
  private @Nullable Future<?> timeout;

  ActivityTracker(ClientConnection connection, Session session, StatementMetrics metrics) {
    this.connection = connection;
    this.session = session;
    this.metrics = metrics;
    poolMember =
        session
            .getGateway()
            .joinPool(
                new ClientPools.Key(
                    connection.getClientHost(),
                    session.getSettings().getUser(),
                    session.getSettingValues().getValue("application_name")));
  }

  void close() {
    cancelTimeout();
    poolMember.close();
  }

  /** Starts the statement's clock, unless its Parse message has already done so. */
  void startStatement(String statementSql) {
    sql = statementSql;
    if (isActive) {
      return;
    }
    isActive = true;
    stateStartNanos = Environment.getNanos();
    restartStatementTimeout();
  }

  void restartStatementTimeout() {
    cancelTimeout();
    long timeoutMillis = session.getSettingValues().getStatementTimeoutMillis();
    if (timeoutMillis > 0) {
      scheduleTimeout(timeoutMillis, () -> connection.cancelStatement(TIMEOUT_CAUSE));
      session.getGateway().setStatementTimeout(timeoutMillis);
    }
  }

  void finishStatement() {
    poolMember.finishStatement(session.getTransaction().isOpen());
    if (isActive) {
      isActive = false;
      cancelTimeout();
      long startNanos = stateStartNanos;
      stateStartNanos = Environment.getNanos();
      metrics.recordStatement(session, sql, startNanos, stateStartNanos);
      sql = truncateSql();
    }
  }

  /** Called whenever the connection starts to wait for the client. */
  void startIdleTimeout(boolean isInTransaction) {
    cancelTimeout();
    poolMember.finishStatement(isInTransaction);
    isActive = false;
    long timeoutMillis = session.getSettingValues().getIdleTimeoutMillis(isInTransaction);
    if (timeoutMillis > 0) {
      scheduleTimeout(
          timeoutMillis,
          () ->
              connection.terminate(
                  isInTransaction
                      ? new SqlException(
                          SqlState.IDLE_TRANSACTION_TIMEOUT,
                          "terminating connection due to idle-in-transaction timeout")
                      : new SqlException(
                          SqlState.IDLE_SESSION_TIMEOUT,
                          "terminating connection due to idle-session timeout")));
    }
  }

  void stopIdleTimeout() {
    if (!isActive) {
      cancelTimeout();
    }
  }

  void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
      session.getGateway().setStatementTimeout(0);
    }
  }

  SessionActivity describeActivity(String clientAddress) {
    TransactionBlock transaction = session.getTransaction();
    String idleState =
        transaction.hasFailed()
            ? "idle in transaction (aborted)"
            : transaction.isOpen() ? "idle in transaction" : "idle";
    return new SessionActivity(
        connection.getProcessId(),
        session.getSettings().getUser(),
        session.getSettingValues().getValue("application_name"),
        clientAddress,
        isActive ? "active" : idleState,
        TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - stateStartNanos),
        truncateSql());
  }

  private String truncateSql() {
    return sql.substring(0, Math.min(sql.length(), MAX_LISTED_CHARACTERS));
  }

  private void scheduleTimeout(long delayMillis, Runnable action) {
    timeout = connection.getEventLoop().schedule(action, delayMillis, TimeUnit.MILLISECONDS);
  }
}
