package io.kiloshard.controller.redistribution;

import io.kiloshard.controller.redistribution.CopyLayout.Projection;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.replication.ChangeEvent;
import io.kiloshard.replication.ChangeSink;
import io.kiloshard.replication.ChangeStream;
import io.kiloshard.replication.PageScan;
import io.kiloshard.replication.PublishedRelation;
import io.kiloshard.replication.RunningChecksum;
import io.kiloshard.replication.SnapshotFollower;
import io.kiloshard.replication.SourceSnapshot;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One shard's rows of the table, under a series of snapshots whose differences are known. */
final class CopySource implements ChangeSink<ChangeEvent.RowChange> {
  /**
   * Starts the name of the slot and of its publication. That of bucket moves would also send every
   * other table's changes, and the copied rows.
   */
  static final String STREAM_PREFIX = "kiloshard_placement_";

  final ShardInfo shard;
  final List<Projection> projections;
  final PageScan scan;
  final RunningChecksum checksum;
  private final SnapshotFollower<ChangeEvent.RowChange> follower;
  private final Table table;
  private final int tableOid;
  private final ChangedKeys changedKeys;
  private final String largestRowSql;
  private boolean hasToastValues;
  private @Nullable PublishedRelation checkedRelation;
  private Connection reader;
  private Connection previousReader;
  private long lastRangeNanos = System.nanoTime();
  private long lastRangeRowCount;

  /** Waits for the shard's open write transactions. */
  CopySource(
      ShardInfo shard,
      ShardConnections connections,
      CopyLayout layout,
      ChangedKeys changedKeys,
      long rangeNanos)
      throws SQLException {
    this.shard = shard;
    this.changedKeys = changedKeys;
    table = layout.plan().source();
    BucketSet buckets = layout.plan().getBuckets(shard.id());
    projections = layout.listProjections(buckets);
    largestRowSql =
        "SELECT coalesce(max(%s), 0) %s"
            .formatted(layout.formatRowBytes(), layout.formatSourceRows(buckets));
    reader = openReader(connections);
    previousReader = openReader(connections);
    Connection markerConnection = connections.openSuperuserConnection(shard);
    String streamName = STREAM_PREFIX + UUID.randomUUID().toString().replace("-", "");
    // PostgreSQL 18 rejects UPDATE and DELETE while a replica identity has an unpublished column.
    ShardConnections.executeScript(
        markerConnection,
        "CREATE PUBLICATION %s FOR TABLE %s%s"
            .formatted(
                streamName,
                table.name().toSql(),
                markerConnection.getMetaData().getDatabaseMajorVersion() >= 18
                    ? " WITH (publish_generated_columns = stored)"
                    : ""));
    var stream =
        new ChangeStream(connections.openReplicationConnection(shard), streamName, streamName);
    Queries.execute(
        reader, "SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(stream.createTemporarySlot()));
    follower =
        new SnapshotFollower<>(
            stream,
            SourceSnapshot.querySnapshot(reader),
            sql -> Queries.execute(markerConnection, sql),
            this);
    tableOid =
        Queries.queryValue(
            reader, Integer.class, "SELECT ?::regclass::oid::int4", table.name().toSql());
    hasToastValues = queryHasToastValues();
    scan = new PageScan(reader, table.name(), rangeNanos);
    checksum =
        new RunningChecksum(
            table.name(), layout.formatValues(), layout.formatSourceRows(buckets), rangeNanos);
  }

  private Connection openReader(ShardConnections connections) throws SQLException {
    Connection connection = connections.openMoverConnection(shard);
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    return connection;
  }

  /** Goes by the OID, because the table or its schema can be renamed and renamed back. */
  @Override
  public List<ChangeEvent.RowChange> selectChanges(ChangeEvent event) throws SQLException {
    if (event instanceof ChangeEvent.Truncate(List<PublishedRelation> relations)
        && relations.stream().anyMatch(relation -> relation.oid() == tableOid)) {
      throw new SQLException("table " + table.name() + " was truncated");
    }
    if (!(event instanceof ChangeEvent.RowChange change) || change.relation().oid() != tableOid) {
      return List.of();
    }
    if (!change.relation().equals(checkedRelation)) {
      List<String> names = change.relation().columns();
      if (!table.columns().stream()
          .map(Column::name)
          .filter(names::contains)
          .toList()
          .equals(names)) {
        throw new SQLException("the columns of table " + table.name() + " have changed");
      }
      checkedRelation = change.relation();
    }
    return List.of(change);
  }

  @Override
  public void applyChange(ChangeEvent.RowChange change) throws SQLException {
    changedKeys.addChange(change);
  }

  /** Returns the connection with the newest snapshot. */
  Connection getReader() {
    return reader;
  }

  /**
   * Returns the bytes of text in the largest row that matches {@code conditionSuffix}, or 0 if
   * every row fits in a page.
   */
  long measureLargestRow(String conditionSuffix) throws SQLException {
    if (!hasToastValues) {
      return 0;
    }
    try (Statement statement = reader.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet row = statement.executeQuery(largestRowSql + conditionSuffix);
      row.next();
      return row.getLong(1);
    }
  }

  /** The result holds for every row that the newest snapshot sees. */
  private boolean queryHasToastValues() throws SQLException {
    return Queries.queryValue(
        reader,
        Boolean.class,
        "SELECT EXISTS (SELECT FROM pg_class WHERE oid = ?::int4::oid AND pg_relation_size(reltoastrelid) > 0)",
        tableOid);
  }

  /** Takes a new snapshot, and reports the changes up to it. The old one stays open. */
  void advanceSnapshot() throws SQLException, InterruptedException {
    Connection next = previousReader;
    previousReader = reader;
    reader = next;
    follower.catchUp(reader);
    hasToastValues = hasToastValues || queryHasToastValues();
  }

  void correctChecksum(String condition) throws SQLException {
    checksum.subtractRows(previousReader, condition);
    checksum.addRows(reader, condition);
  }

  void releaseOldSnapshot() throws SQLException {
    previousReader.commit();
  }

  /** Ends the newest snapshot, whose lock on the table would block the cutover. */
  void releaseSnapshot() throws SQLException {
    reader.commit();
  }

  void recordRange(long startNanos, long rowCount) {
    lastRangeNanos = startNanos;
    lastRangeRowCount = rowCount;
  }

  /**
   * Waits until the last range is within {@code maxRowsPerSecond}, unless that is 0. Returns false
   * if {@code deadlineNanos} comes first.
   */
  boolean waitForRate(int maxRowsPerSecond, long deadlineNanos) throws InterruptedException {
    long endNanos =
        lastRangeNanos
            + (maxRowsPerSecond == 0
                ? 0
                : TimeUnit.SECONDS.toNanos(lastRangeRowCount) / maxRowsPerSecond);
    boolean isInTime = endNanos - deadlineNanos < 0;
    TimeUnit.NANOSECONDS.sleep((isInTime ? endNanos : deadlineNanos) - System.nanoTime());
    return isInTime;
  }

  boolean hasDeferredChanges() {
    return follower.hasDeferredChanges();
  }
}
