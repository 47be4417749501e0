package io.kiloshard.proxy.frontend;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.proxy.activity.SessionActivity;
import io.kiloshard.proxy.activity.StatementTable;
import io.kiloshard.proxy.activity.StatementTotals;
import io.kiloshard.proxy.routing.SessionProbe;
import io.kiloshard.proxy.routing.StatementStatistics;
import io.kiloshard.proxy.session.Session;
import io.kiloshard.proxy.session.StatementText;
import io.kiloshard.proxy.session.TransactionBlock;
import io.kiloshard.proxy.transport.ClientPools;
import io.kiloshard.sql.rewrite.LiteralTemplate;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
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
  private final StatementTable.UserStatements statements;
  private final long connectionStartMicros =
      ChronoUnit.MICROS.between(Instant.EPOCH, Environment.getInstant());
  private final long connectionStartNanos = Environment.getNanos();
  private @Nullable StatementTotals lastTotals;
  private long statementStartNanos;
  private String sql = "";
  private boolean isActive;
  private long stateStartNanos = connectionStartNanos;
  private @Nullable Future<?> timeout;

  ActivityTracker(ClientConnection connection, Session session, StatementMetrics metrics) {
    this.connection = connection;
    this.session = session;
    this.metrics = metrics;
    statements =
        metrics.getTable(connection.getEventLoop()).getStatements(session.getSettings().getUser());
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
    statementStartNanos = stateStartNanos;
    lastTotals = null;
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

  /** As {@link #finishStatement}, for a statement that has succeeded. */
  void completeStatement(StatementText text, long rowCount) {
    finishStatement();
    LiteralTemplate template = text.template();
    lastTotals =
        statements.getTotals(template == null ? text.sql() : template.getSql(), text.sql());
    StatementStatistics statistics = session.getGateway().getStatistics();
    lastTotals.recordCall(
        stateStartNanos - statementStartNanos,
        rowCount,
        statistics.getShardCount(),
        statistics.getRowCount());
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

  SessionActivity describeActivity(InetSocketAddress clientAddress) {
    TransactionBlock transaction = session.getTransaction();
    String idleState =
        transaction.hasFailed()
            ? "idle in transaction (aborted)"
            : transaction.isOpen() ? "idle in transaction" : "idle";
    SessionProbe probe = SessionProbe.probeSession(session.getGateway());
    long statementMicros = sql.isEmpty() ? 0 : convertTime(statementStartNanos);
    // A statement outside a block is a transaction of its own.
    long transactionMicros =
        transaction.isOpen() ? transaction.findStartMicros() : isActive ? statementMicros : 0;
    StatementTotals totals = isActive ? statements.findTotals(sql) : lastTotals;
    return new SessionActivity(
        connection.getProcessId(),
        probe.sessionId(),
        session.getSettings().getUser(),
        session.getSettingValues().getValue("application_name"),
        // The type inet has no IPv6 scope.
        NetUtil.toAddressString(clientAddress.getAddress()),
        clientAddress.getPort(),
        isActive ? SessionActivity.ACTIVE : idleState,
        TimeUnit.NANOSECONDS.toMillis(Environment.getNanos() - stateStartNanos),
        connectionStartMicros,
        transactionMicros,
        statementMicros,
        convertTime(stateStartNanos),
        truncateSql(),
        totals == null ? 0 : totals.getQueryId(),
        isActive ? probe.shardIds() : List.of(),
        probe.pendingShardIds());
  }

  /** One reference point keeps the result the same in every listing. */
  private long convertTime(long nanos) {
    return connectionStartMicros + TimeUnit.NANOSECONDS.toMicros(nanos - connectionStartNanos);
  }

  private String truncateSql() {
    return SessionActivity.truncateText(sql, MAX_LISTED_CHARACTERS);
  }

  private void scheduleTimeout(long delayMillis, Runnable action) {
    timeout = connection.getEventLoop().schedule(action, delayMillis, TimeUnit.MILLISECONDS);
  }
}
