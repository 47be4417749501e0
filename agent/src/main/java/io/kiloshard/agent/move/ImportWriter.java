package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.replication.TransferSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.util.PSQLException;

/**
 * Commits batches of an attempt's rows in the target's PostgreSQL. The rows bypass the target's
 * agent, whose event loop serves clients. Thread-safe.
 */
final class ImportWriter implements AutoCloseable {
  /** Bounds both the wait for a silent target and the locks that a silent source holds there. */
  static final int TIMEOUT_SECONDS = 30;

  private static final String CHANGE_BATCH_KIND = "changes";
  private static final String SUSPEND_CHECKS_SQL = InternalCall.createSql("suspend_constraints()");

  /** For a statement that may scan a whole table. */
  static final int SCAN_TIMEOUT_MILLIS = 600_000;

  private final PGSimpleDataSource target;
  private final UUID attemptId;
  private final long baseVersion;
  private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();
  private final AtomicLong batchCount = new AtomicLong();

  /** The kinds of batch that have had a violation: one for each table, and one for changes. */
  private final Set<String> violatingBatchKinds = ConcurrentHashMap.newKeySet();

  /** What the target is assumed to have. A batch fails if its layout version is another. */
  private volatile Catalog targetCatalog;

  /** A statement that must affect exactly one row of {@code moving}, unless it has a result set. */
  record RowChange(MovingTable moving, String sql) {}

  ImportWriter(ShardDatabase database, UUID attemptId, Catalog catalog) throws SQLException {
    target = database.createMoverDataSource();
    target.setApplicationName(ImportWatchdog.APPLICATION_NAME_PREFIX + attemptId);
    target.setPreferQueryMode(PreferQueryMode.SIMPLE);
    target.setSocketTimeout(TIMEOUT_SECONDS);
    this.attemptId = attemptId;
    baseVersion = catalog.getRowHistory().baseVersion();
    targetCatalog = catalog;
  }

  private String formatRecordBatch(Catalog catalog) {
    return "SELECT kiloshard.record_import_batch('%s', %d)"
        .formatted(attemptId, catalog.getLayoutVersion());
  }

  /**
   * Must precede every statement on the table, because a backend caches inlined index expressions.
   */
  private static String formatSetSearchPath(MovingTable moving) {
    return "SELECT pg_catalog.set_config('search_path', path, true) FROM kiloshard.get_index_search_path(%s) path WHERE path IS NOT NULL"
        .formatted(SqlText.quoteLiteral(moving.table().name().toSql()));
  }

  /** Opens a connection in replica mode, which skips foreign keys. */
  Connection openConnection() throws SQLException {
    Connection connection = target.getConnection();
    try {
      TransferSettings.applyMoverSettings(connection);
      Queries.execute(
          connection,
          "SET session_replication_role = replica; SET idle_in_transaction_session_timeout = '%ds'"
              .formatted(TIMEOUT_SECONDS));
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Deletes the rows of a {@link BucketRows#formatSelection}, from a table that can lack
   * statistics.
   */
  void deleteRows(MovingTable moving, String selection) throws SQLException {
    writeBatch(
        moving,
        (statement, catalog) -> {
          Connection connection = statement.getConnection();
          connection.setNetworkTimeout(Runnable::run, SCAN_TIMEOUT_MILLIS);
          statement.execute(
              LockRetry.SET_TIMEOUT_SQL
                  + ";"
                  + formatSetSearchPath(moving)
                  + "; SET LOCAL synchronous_commit = off; SET LOCAL enable_seqscan = off; DELETE "
                  + selection
                  + ";"
                  + formatRecordBatch(catalog));
          connection.setNetworkTimeout(Runnable::run, TIMEOUT_SECONDS * 1000);
        });
  }

  long getBatchCount() {
    return batchCount.get();
  }

  /** Inserts rows in the open transaction of {@code target}. It is repeated after a rollback. */
  interface RowInserter {
    void insertRows(Statement target) throws SQLException;
  }

  /** The rows are durable only after {@link #flushCommits}. */
  void copyRows(MovingTable moving, String copySql, byte[] rows) throws SQLException {
    runInserter(
        moving,
        target -> {
          try {
            target
                .getConnection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(copySql, new ByteArrayInputStream(rows));
          } catch (IOException e) {
            throw new SQLException(e);
          }
        });
  }

  /** As {@link #copyRows}, for statements that can exceed {@link #TIMEOUT_SECONDS}. */
  void insertRows(MovingTable moving, RowInserter inserter) throws SQLException {
    runInserter(
        moving,
        target -> {
          target.getConnection().setNetworkTimeout(Runnable::run, SCAN_TIMEOUT_MILLIS);
          inserter.insertRows(target);
          target.getConnection().setNetworkTimeout(Runnable::run, TIMEOUT_SECONDS * 1000);
        });
  }

  private void runInserter(MovingTable moving, RowInserter inserter) throws SQLException {
    writeRows(
        moving,
        moving.table().name().toSql(),
        (statement, catalog) -> {
          statement.getConnection().setAutoCommit(false);
          statement.execute(formatSetSearchPath(moving) + "; SET LOCAL synchronous_commit = off");
          if (!moving.copiedGeneratedColumns().isEmpty()) {
            Queries.execute(
                statement.getConnection(),
                "SELECT kiloshard.suspend_generation(?::pg_catalog.regclass)",
                moving.table().name().toSql());
          }
          inserter.insertRows(statement);
          statement.execute(formatRecordBatch(catalog));
        });
  }

  /** Makes all earlier batches durable, and replicated if the target has a standby. */
  void flushCommits() throws SQLException {
    runQueries(List.of());
  }

  /** Runs {@code queries} in one round trip and one durable transaction. */
  void runQueries(List<String> queries) throws SQLException {
    writeBatch(
        null,
        (statement, catalog) ->
            statement.execute(String.join(";", queries) + ";" + formatRecordBatch(catalog)));
  }

  /**
   * Applies the {@code changes} of tables that are not obsolete, in one round trip and one
   * transaction.
   */
  void applyChanges(List<RowChange> changes) throws SQLException {
    // Without foreign keys and triggers, only the order within a table matters.
    Map<TableName, List<RowChange>> changesByTable =
        changes.stream().collect(Collectors.groupingBy(change -> change.moving().table().name()));
    writeRows(
        null,
        CHANGE_BATCH_KIND,
        (statement, catalog) -> {
          var statements = new ArrayList<>(List.of(LockRetry.SET_TIMEOUT_SQL));
          for (List<RowChange> tableChanges : changesByTable.values()) {
            List<RowChange> current =
                tableChanges.stream()
                    .filter(change -> !change.moving().isObsolete(catalog))
                    .toList();
            if (!current.isEmpty()) {
              statements.add(formatSetSearchPath(current.getFirst().moving()));
              current.forEach(change -> statements.add(change.sql()));
            }
          }
          boolean isQuery =
              statement.execute(String.join(";", statements) + ";" + formatRecordBatch(catalog));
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
    void write(Statement statement, Catalog catalog) throws SQLException;
  }

  /**
   * Suspends checks only after a violation in a batch of {@code batchKind}, because such batches
   * run one at a time and invalidate the target's cached plans.
   */
  private void writeRows(@Nullable MovingTable moving, String batchKind, Batch batch)
      throws SQLException {
    if (!violatingBatchKinds.contains(batchKind)) {
      try {
        writeBatch(moving, batch);
        return;
      } catch (SQLException e) {
        if (!isServerError(e) || !SqlState.mayBeViolation(e.getSQLState())) {
          throw e;
        }
        violatingBatchKinds.add(batchKind);
      }
    }
    writeBatch(
        moving,
        (statement, catalog) -> {
          statement.getConnection().setAutoCommit(false);
          statement.execute(SUSPEND_CHECKS_SQL);
          batch.write(statement, catalog);
        });
  }

  /** Skips {@code batch} if its only table, {@code moving}, has been dropped or truncated. */
  private void writeBatch(@Nullable MovingTable moving, Batch batch) throws SQLException {
    Catalog assumed = targetCatalog;
    while (moving == null || !moving.isObsolete(assumed)) {
      Catalog catalog = assumed;
      try {
        LockRetry.runTransaction(
            Duration.ofSeconds(TIMEOUT_SECONDS), () -> commitBatch(batch, catalog));
        return;
      } catch (SQLException e) {
        if (!isServerError(e)) {
          throw e;
        }
        Catalog actual = readTargetCatalog();
        if (actual.getLayoutVersion() == assumed.getLayoutVersion()) {
          throw e;
        }
        assumed = actual;
      }
    }
  }

  /** After any other error, the batch may have committed. */
  private static boolean isServerError(SQLException error) {
    return error instanceof PSQLException reported && reported.getServerErrorMessage() != null;
  }

  /** Ends the attempt if the catalog has a change that it cannot follow. */
  Catalog readTargetCatalog() throws SQLException {
    try (Connection connection = target.getConnection()) {
      Catalog catalog = ShardSchema.readCatalog(connection);
      if (catalog.getRowHistory().baseVersion() != baseVersion) {
        throw Export.createSchemaChangeError();
      }
      targetCatalog = catalog;
      return catalog;
    }
  }

  private void commitBatch(Batch batch, Catalog catalog) throws SQLException {
    Connection idle = idleConnections.poll();
    Connection connection = idle != null ? idle : openConnection();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      batch.write(statement, catalog);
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
