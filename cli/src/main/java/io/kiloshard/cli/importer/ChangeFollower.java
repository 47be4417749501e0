package io.kiloshard.cli.importer;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.replication.ChangeDecoder;
import io.kiloshard.replication.ChangeEvent;
import io.kiloshard.replication.ChangedRows;
import io.kiloshard.replication.PublishedRelation;
import io.kiloshard.replication.SourceSnapshot;
import io.netty.buffer.Unpooled;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;

/**
 * Brings the cluster to a snapshot of the source. Logical decoding only tells which rows have
 * changed; they are deleted and copied again. A round is therefore safe to repeat, and the slot's
 * position is all the state.
 */
final class ChangeFollower implements AutoCloseable {
  private static final int CHANGES_PER_ROUND = 20_000;
  private static final int MAX_TRY_COUNT = 30;

  private static final String PEEK_SQL =
      ("SELECT lsn::text, data FROM pg_catalog.pg_logical_slot_peek_binary_changes("
              + "%s, ?::pg_lsn, ?, 'proto_version', '1', 'publication_names', '%s')")
          .formatted(SourceDatabase.SLOT_NAME_SQL, SourceDatabase.OBJECT_NAME);

  private final SourceDatabase source;
  private final TargetCluster target;
  private final Map<TableName, SourceTable> tablesByName;
  private @Nullable Connections connections;

  /** Whether a changed row has violated a constraint that the source did not check again. */
  private boolean suspendsChecks;

  /** {@code reader} has the snapshot, and {@code decoder} uses the slot. */
  private record Connections(Connection reader, Connection decoder, Connection writer) {
    void close() throws SQLException {
      try (reader;
          decoder) {
        writer.close();
      }
    }
  }

  /** The changes that one round has decoded. */
  private static final class Batch {
    final Map<SourceTable, ChangedRows> changedRows = new LinkedHashMap<>();
    int messageCount;

    /** Whether a decoded transaction is newer than the snapshot, so that it must be read again. */
    boolean hasInvisibleCommit;

    @Nullable String appliedLsn;
  }

  ChangeFollower(SourceDatabase source, TargetCluster target, ImportPlan plan) {
    this.source = source;
    this.target = target;
    tablesByName =
        plan.listLeafTables().stream().collect(Collectors.toMap(SourceTable::name, table -> table));
  }

  /**
   * Applies every change that was committed before the call. The result's open transaction sees the
   * rows that the cluster has, until {@link #releaseSnapshot} or the next call.
   */
  Connection catchUp() throws SQLException, InterruptedException {
    int changeLimit = CHANGES_PER_ROUND;
    for (int failureCount = 0; ; ) {
      try {
        Connections current = getConnections();
        if (runRound(current, changeLimit)) {
          return current.reader;
        }
        changeLimit = CHANGES_PER_ROUND;
        failureCount = 0;
      } catch (SQLException e) {
        close();
        if (isKeyConflict(e) && changeLimit < Integer.MAX_VALUE / 4) {
          changeLimit *= 4;
        } else if (!TargetCluster.isTransient(e) || ++failureCount == MAX_TRY_COUNT) {
          throw e;
        } else {
          Thread.sleep(100L * failureCount);
        }
      }
    }
  }

  /**
   * Applies all remaining changes in one round, while the source's writes are blocked. It neither
   * retries nor waits long for a lock, whose queue may be waiting for the blocker.
   */
  void applyLastChanges() throws SQLException {
    Connections current = getConnections();
    for (Connection connection : List.of(current.reader, current.decoder)) {
      TargetCluster.executeScript(
          connection, "SET lock_timeout = " + SourceDatabase.LOCK_TIMEOUT_MILLIS);
    }
    runRound(current, Integer.MAX_VALUE);
  }

  void releaseSnapshot() throws SQLException {
    getConnections().reader.commit();
  }

  /** Returns whether the round has reached its snapshot. */
  private boolean runRound(Connections current, int changeLimit) throws SQLException {
    current.reader.commit();
    SourceSnapshot snapshot = SourceSnapshot.querySnapshot(current.reader);
    // Decoding sees only flushed WAL, and this commit flushes the asynchronous ones before it.
    String endLsn =
        Queries.queryValue(
            current.decoder,
            String.class,
            "SELECT pg_catalog.pg_logical_emit_message(true, ?, '')::text",
            SourceDatabase.OBJECT_NAME);
    current.decoder.commit();
    Batch batch = decodeChanges(current.decoder, snapshot, endLsn, changeLimit);
    try {
      replaceRows(current, batch);
    } catch (SQLException e) {
      if (suspendsChecks || !SqlState.mayBeViolation(e.getSQLState()) || isKeyConflict(e)) {
        throw e;
      }
      // The SQLSTATE makes both the catch-up and the cutover repeat the round.
      suspendsChecks = true;
      throw new SQLException(e.getMessage(), SqlState.SERIALIZATION_FAILURE, e);
    }
    boolean isComplete = batch.messageCount < changeLimit;
    String appliedLsn = isComplete && !batch.hasInvisibleCommit ? endLsn : batch.appliedLsn;
    if (appliedLsn != null) {
      Queries.execute(
          current.decoder,
          "SELECT pg_catalog.pg_replication_slot_advance("
              + SourceDatabase.SLOT_NAME_SQL
              + ", ?::pg_lsn)",
          appliedLsn);
    }
    current.decoder.commit();
    return isComplete;
  }

  /** A copied row can have taken a unique or exclusion key from a row that a later change marks. */
  private static boolean isKeyConflict(SQLException error) {
    return SqlState.UNIQUE_VIOLATION.equals(error.getSQLState())
        || PSQLState.EXCLUSION_VIOLATION.getState().equals(error.getSQLState());
  }

  private void replaceRows(Connections current, Batch batch) throws SQLException {
    if (suspendsChecks && !batch.changedRows.isEmpty()) {
      TargetCluster.suspendChecks(current.writer);
    }
    for (var entry : batch.changedRows.entrySet()) {
      SourceTable table = entry.getKey();
      ChangedRows rows = entry.getValue();
      TargetCluster.executeScript(
          current.writer,
          "DELETE " + table.formatSelection(rows.formatCondition(table::formatClusterMembership)));
      TableCopier.copyRows(
          current.reader, current.writer, table, rows.formatCondition(table::formatMembership));
    }
    current.writer.commit();
  }

  private Batch decodeChanges(
      Connection decoder, SourceSnapshot snapshot, String endLsn, int changeLimit)
      throws SQLException {
    var batch = new Batch();
    var changes = new ChangeDecoder();
    try (PreparedStatement statement = decoder.prepareStatement(PEEK_SQL)) {
      statement.setString(1, endLsn);
      statement.setInt(2, changeLimit);
      statement.setFetchSize(1000);
      for (ResultSet row = statement.executeQuery(); row.next(); batch.messageCount++) {
        switch (changes.decodeMessage(Unpooled.wrappedBuffer(row.getBytes(2)))) {
          case ChangeEvent.Begin(int transactionId) ->
              batch.hasInvisibleCommit |= !snapshot.seesTransaction(transactionId);
          case ChangeEvent.Commit _ ->
              batch.appliedLsn = batch.hasInvisibleCommit ? batch.appliedLsn : row.getString(1);
          case ChangeEvent.RowChange change ->
              getChangedRows(batch, change.relation()).addRows(change);
          case ChangeEvent.Truncate(List<PublishedRelation> relations) ->
              relations.forEach(relation -> getChangedRows(batch, relation).addAllRows());
          case null, default -> {}
        }
      }
    }
    return batch;
  }

  private ChangedRows getChangedRows(Batch batch, PublishedRelation relation) {
    SourceTable table = tablesByName.get(relation.name());
    if (table == null || !relation.columns().containsAll(table.storedColumns())) {
      throw Importer.createSchemaChangeError();
    }
    return batch.changedRows.computeIfAbsent(
        table,
        _ -> {
          List<String> identity =
              relation.identity().stream().filter(table.storedColumns()::contains).toList();
          return new ChangedRows(identity, table.searchableColumns()::containsKey, List.of());
        });
  }

  private Connections getConnections() throws SQLException {
    if (connections == null) {
      Connection writer = target.openDataConnection();
      connections = new Connections(source.openRowConnection(), source.openRowConnection(), writer);
      Queries.execute(connections.decoder, "SET synchronous_commit = local");
      connections.reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      for (Connection connection : List.of(connections.reader, connections.decoder, writer)) {
        connection.setAutoCommit(false);
      }
    }
    return connections;
  }

  @Override
  public void close() throws SQLException {
    Connections closing = connections;
    connections = null;
    if (closing != null) {
      closing.close();
    }
  }
}
