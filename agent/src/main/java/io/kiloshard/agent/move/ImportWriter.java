package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.agent.runtime.ShardDatabase;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * Commits batches of an attempt's rows in the target's PostgreSQL. The rows bypass the target's
 * agent, whose event loop serves clients. Thread-safe.
 */
final class ImportWriter implements AutoCloseable {
  /** Bounds both the wait for a silent target and the locks that a silent source holds there. */
  static final int TIMEOUT_SECONDS = 30;

  /** A NOT NULL, global UNIQUE or CHECK violation, which a row that the source stores can cause. */
  private static final Set<String> VIOLATION_SQL_STATES = Set.of("23502", "23505", "23514");

  private static final String CHANGE_BATCH_KIND = "changes";
  private static final String SUSPEND_CHECKS_SQL = createSuperuserCall("suspend_checks()");

  /** For a statement that may scan a whole table. */
  static final int SCAN_TIMEOUT_MILLIS = 600_000;

  private final PGSimpleDataSource target;
  private final String recordBatchSql;
  private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();
  private final AtomicLong batchCount = new AtomicLong();

  /** The kinds of batch that have had a violation: one for each table, and one for changes. */
  private final Set<String> violatingBatchKinds = ConcurrentHashMap.newKeySet();

  ImportWriter(ShardDatabase database, UUID attemptId, long layoutVersion) throws SQLException {
    target = database.createDataSource();
    target.setApplicationName(ImportWatchdog.APPLICATION_NAME_PREFIX + attemptId);
    target.setPreferQueryMode(PreferQueryMode.SIMPLE);
    target.setSocketTimeout(TIMEOUT_SECONDS);
    recordBatchSql =
        createSuperuserCall("record_import_batch('" + attemptId + "', " + layoutVersion + ")");
  }

  private static String createSuperuserCall(String call) {
    return "RESET SESSION AUTHORIZATION; SELECT kiloshard."
        + call
        + "; "
        + TransferSettings.SET_OWNER_SQL;
  }

  /** Opens a connection as the tables' owner, in replica mode, which skips foreign keys. */
  Connection openConnection() throws SQLException {
    Connection connection = target.getConnection();
    try {
      TransferSettings.applySettings(connection);
      Queries.execute(
          connection,
          "SET session_replication_role = replica; SET idle_in_transaction_session_timeout = '%ds'; %s"
              .formatted(TIMEOUT_SECONDS, TransferSettings.SET_OWNER_SQL));
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** Deletes the rows of a {@link BucketRows#formatSelection}. */
  void deleteRows(String selection) throws SQLException {
    writeBatch(
        statement -> {
          Connection connection = statement.getConnection();
          connection.setNetworkTimeout(Runnable::run, SCAN_TIMEOUT_MILLIS);
          statement.execute(
              "SET LOCAL synchronous_commit = off; DELETE " + selection + ";" + recordBatchSql);
          connection.setNetworkTimeout(Runnable::run, TIMEOUT_SECONDS * 1000);
        });
  }

  long getBatchCount() {
    return batchCount.get();
  }

  /** The rows are durable only after {@link #flushCommits}. */
  void copyRows(String copySql, byte[] rows) throws SQLException {
    writeRows(
        copySql,
        statement -> {
          statement.getConnection().setAutoCommit(false);
          statement.execute("SET LOCAL synchronous_commit = off");
          try {
            statement
                .getConnection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(copySql, new ByteArrayInputStream(rows));
          } catch (IOException e) {
            throw new SQLException(e);
          }
          statement.execute(recordBatchSql);
        });
  }

  /** Makes all earlier batches durable, and replicated if the target has a standby. */
  void flushCommits() throws SQLException {
    writeBatch(statement -> statement.execute(recordBatchSql));
  }

  /**
   * Runs statements in one round trip and one transaction. Each that has no result set must affect
   * exactly one row.
   */
  void applyStatements(List<String> statements) throws SQLException {
    writeRows(
        CHANGE_BATCH_KIND,
        statement -> {
          boolean isQuery = statement.execute(String.join(";", statements) + ";" + recordBatchSql);
          for (int index = 0; index < statements.size(); index++) {
            if (!isQuery && statement.getUpdateCount() != 1) {
              throw new SQLException(
                  "a replicated change affected "
                      + statement.getUpdateCount()
                      + " rows on the target");
            }
            isQuery = statement.getMoreResults();
          }
        });
  }

  private interface Batch {
    void write(Statement statement) throws SQLException;
  }

  /**
   * Suspends checks only after a violation in a batch of {@code batchKind}, because such batches
   * run one at a time and invalidate the target's cached plans.
   */
  private void writeRows(String batchKind, Batch batch) throws SQLException {
    if (!violatingBatchKinds.contains(batchKind)) {
      try {
        writeBatch(batch);
        return;
      } catch (SQLException e) {
        if (!VIOLATION_SQL_STATES.contains(String.valueOf(e.getSQLState()))) {
          throw e;
        }
        violatingBatchKinds.add(batchKind);
      }
    }
    writeBatch(
        statement -> {
          statement.getConnection().setAutoCommit(false);
          statement.execute(SUSPEND_CHECKS_SQL);
          batch.write(statement);
        });
  }

  private void writeBatch(Batch batch) throws SQLException {
    Connection idle = idleConnections.poll();
    Connection connection = idle != null ? idle : openConnection();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      batch.write(statement);
      // Commits the transaction of a batch that has turned autocommit off.
      connection.setAutoCommit(true);
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    }
    batchCount.incrementAndGet();
    idleConnections.add(connection);
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : idleConnections) {
      connection.close();
    }
  }
}
