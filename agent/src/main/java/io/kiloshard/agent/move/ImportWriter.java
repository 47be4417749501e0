package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.agent.schema.ShardRoles;
import io.kiloshard.core.catalog.UnvalidatedConstraints;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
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
  private static final int TIMEOUT_SECONDS = 30;

  /**
   * A NOT NULL or check violation, and a lock timeout or deadlock while dropping the constraint.
   */
  private static final Set<String> RETRIED_SQL_STATES = Set.of("23502", "23514", "55P03", "40P01");

  private static final int MAX_BATCH_ATTEMPTS = 20;

  private final PGSimpleDataSource target;
  private final String recordBatchSql;
  private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();
  private final AtomicLong batchCount = new AtomicLong();

  ImportWriter(ShardDatabase database, UUID attemptId) throws SQLException {
    target = database.createDataSource();
    target.setPreferQueryMode(PreferQueryMode.SIMPLE);
    target.setSocketTimeout(TIMEOUT_SECONDS);
    // Replica mode skips foreign keys. The role keeps users' expressions from running as superuser.
    target.setOptions(
        // The short deadlock_timeout cancels an autovacuum before lock_timeout ends the wait for
        // it.
        "-c deadlock_timeout=100ms -c session_replication_role=replica -c idle_in_transaction_session_timeout="
            + TIMEOUT_SECONDS
            + "s");
    recordBatchSql = "SELECT kiloshard.record_import_batch('" + attemptId + "')";
  }

  long getBatchCount() {
    return batchCount.get();
  }

  /** The rows are durable only after {@link #flushCommits}. */
  void copyRows(String copySql, byte[] rows) throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        copyBatch(copySql, rows, attemptCount > 1);
        return;
      } catch (SQLException e) {
        if (attemptCount == MAX_BATCH_ATTEMPTS
            || !RETRIED_SQL_STATES.contains(String.valueOf(e.getSQLState()))) {
          throw e;
        }
      }
    }
  }

  /** Dropping a constraint blocks the table's readers until the batch commits. */
  private void copyBatch(String copySql, byte[] rows, boolean dropsUnvalidatedConstraints)
      throws SQLException {
    writeBatch(
        statement -> {
          statement.execute("BEGIN; SET LOCAL synchronous_commit = off");
          String restoreSql = "";
          if (dropsUnvalidatedConstraints) {
            restoreSql = queryStatements(statement, UnvalidatedConstraints.RESTORE_QUERY);
            statement.execute(
                "SET LOCAL lock_timeout = '200ms';"
                    + queryStatements(statement, UnvalidatedConstraints.DROP_QUERY));
          }
          try {
            statement
                .getConnection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(copySql, new ByteArrayInputStream(rows));
          } catch (IOException e) {
            throw new SQLException(e);
          }
          statement.execute(restoreSql + ";" + recordBatchSql + "; COMMIT");
        });
  }

  private static String queryStatements(Statement statement, String query) throws SQLException {
    return String.join(";", Queries.queryColumn(statement.getConnection(), String.class, query));
  }

  /** Makes all earlier batches durable, and replicated if the target has a standby. */
  void flushCommits() throws SQLException {
    writeBatch(statement -> statement.execute(recordBatchSql));
  }

  /** Runs statements in one round trip and one transaction. Each must affect exactly one row. */
  void applyStatements(List<String> statements) throws SQLException {
    writeBatch(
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

  private void writeBatch(Batch batch) throws SQLException {
    Connection idle = idleConnections.poll();
    Connection connection = idle != null ? idle : target.getConnection();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (idle == null) {
        statement.execute("SET SESSION AUTHORIZATION " + ShardRoles.OWNER_ROLE);
      }
      batch.write(statement);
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
