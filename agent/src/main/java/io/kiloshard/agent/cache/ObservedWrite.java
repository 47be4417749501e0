package io.kiloshard.agent.cache;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.RowFormat;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.core.shard.WrittenRow;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.pgwire.value.PartitionHashes;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A write statement in progress, from whose reply its changes follow.
 *
 * @param format if not null, the statement's rows end with the columns of that format
 * @param startTime the cache's clock before the statement ran
 * @param arrivalNanos the event loop's time then
 */
record ObservedWrite(
    Execute request,
    @Nullable RowFormat format,
    long startTime,
    long arrivalNanos,
    long startSchemaVersion) {
  private static final Set<String> NO_CHANGE_TAGS = Set.of("UPDATE 0", "DELETE 0");

  /**
   * Rows that the write has changed.
   *
   * @param table null for any table
   * @param partitionHash null for any partition
   * @param row null unless the change is exactly this row
   */
  record Change(
      ObservedWrite write,
      @Nullable TableName table,
      @Nullable Long partitionHash,
      @Nullable WrittenRow row) {}

  /** Returns the order of this write's own commit, which {@code reply} reports. */
  CommitOrder findCommitOrder(ShardReply reply, long nowNanos) {
    // A write that reads other rows can depend on commits that began after its arrival.
    return new CommitOrder(
        request.call().statement().effects().hasFlag(Effects.Flag.SCANS_UNLOCKED_ROWS)
            ? nowNanos
            : arrivalNanos,
        startTime,
        reply instanceof Completed completed ? completed.timestamp() : CommitOrder.NO_TIMESTAMP);
  }

  boolean changesCatalog() {
    return request.call().statement().access().changesCatalog();
  }

  /**
   * The lock that precedes a write to a reference table has that write's scope, and allows reads.
   */
  boolean mayLockTables() {
    ShardStatement statement = request.call().statement();
    return statement.access() == ShardStatement.Access.DDL && !statement.isBookkeeping()
        || statement.effects().hasFlag(Effects.Flag.LOCKS_TABLES)
            && WriteScope.EMPTY.equals(statement.writeScope());
  }

  /**
   * Passes the changes that {@code reply} implies to {@code sink}, and returns the client's reply.
   */
  ShardReply extractChanges(ShardReply reply, RowCaptures captures, Consumer<Change> sink) {
    if (reply instanceof ShardReply.NotExecuted
        || reply instanceof ShardReply.Failed failed && !failed.isOutcomeUnknown()) {
      return reply;
    }
    WriteScope scope = request.call().statement().writeScope();
    if (scope == null || !(reply instanceof Completed completed)) {
      extractTables(sink);
      return reply;
    }
    if (scope.partitionColumns().isEmpty()) {
      // A scope has one table for each write in the statement, so this tag is that of the only one.
      if (scope.tables().size() != 1 || !NO_CHANGE_TAGS.contains(completed.commandTag())) {
        extractTables(sink);
      }
      return reply;
    }
    if (!scope.returnsRows()
        && completed.rows().rowCount() >= WriteScope.MAX_LISTED_ROWS
        && (request.call().executionCount() > 1
            || !completed.commandTag().endsWith(" " + WriteScope.MAX_LISTED_ROWS))) {
      extractTables(sink);
      return completed.withRows(RowBatch.EMPTY);
    }
    if (completed.portalId() != 0) {
      // Later batches would keep the additional columns. An inexact comparison can cause this.
      extractTables(sink);
      return new ShardReply.Failed(
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a write by unique key matched more than " + WriteScope.MAX_LISTED_ROWS + " rows"));
    }
    return completed.withRows(extractPartitions(scope, completed.rows(), captures, sink));
  }

  /** Returns null if the write may change any table. */
  @Nullable List<TableName> findTables() {
    ShardStatement statement = request.call().statement();
    if (statement.writeScope() != null) {
      return statement.writeScope().tables();
    }
    return changesCatalog() ? null : statement.effects().writtenTables();
  }

  private void extractTables(Consumer<Change> sink) {
    List<TableName> tables = findTables();
    if (tables == null) {
      sink.accept(new Change(this, null, null, null));
    } else {
      tables.forEach(table -> sink.accept(new Change(this, table, null, null)));
    }
  }

  /** Returns the rows that the client asked for. */
  private RowBatch extractPartitions(
      WriteScope scope, RowBatch rows, RowCaptures captures, Consumer<Change> sink) {
    var visibleRows = new RowBatchBuilder(scope.returnsRows() ? rows.length() : 0);
    byte[] data = rows.data();
    for (int offset = rows.offset();
        offset < rows.offset() + rows.length();
        offset = rows.getRowEnd(offset)) {
      int capturedStart =
          DataRows.getColumnCount(data, offset)
              - (format == null ? 0 : format.resultFormats().size());
      int visibleCount = capturedStart - scope.partitionColumns().size();
      if (scope.returnsRows()) {
        visibleRows.appendRow(data, offset, visibleCount);
      }
      for (int index = 0; index < scope.partitionColumns().size(); index++) {
        byte[] value = DataRows.copyValue(data, offset, visibleCount + index);
        WriteScope.PartitionColumn column = scope.partitionColumns().get(index);
        int newValueIndex = scope.partitionColumns().indexOf(column);
        if (newValueIndex < index && value == null) {
          extractTables(sink);
        }
        // No equality selects a row by NULL.
        if (value == null
            || newValueIndex < index
                && Arrays.equals(
                    value, DataRows.copyValue(data, offset, visibleCount + newValueIndex))) {
          continue;
        }
        long hash = PartitionHashes.hashValue(column, column.typeOid(), true, value).orElseThrow();
        WrittenRow row =
            format != null
                    && format.projection().partitionIndex() == index
                    && captures.acceptRow(format, rows.getRowEnd(offset) - offset)
                ? new WrittenRow(
                    format, value, DataRows.copyLastColumns(data, offset, capturedStart))
                : null;
        sink.accept(new Change(this, scope.tables().getFirst(), hash, row));
      }
    }
    return visibleRows.build();
  }
}
