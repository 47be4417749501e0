package io.kiloshard.agent.backup;

import static io.kiloshard.core.backup.ArchiveCalls.SLOT_NAME;

import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.backup.ArchiveCalls;
import io.kiloshard.core.backup.WalFiles;
import io.kiloshard.core.backup.WalSegment;
import io.kiloshard.core.postgres.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** A session on a shard's primary that reads its WAL. It ends with the shard's runtime. */
final class WalSource implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 10_000;

  private final Connection connection;
  private final int segmentSize;
  private final int timeline;
  private final long incarnation;

  private WalSource(Connection connection) throws SQLException {
    this.connection = connection;
    connection.setNetworkTimeout(Runnable::run, TIMEOUT_MILLIS);
    // A session on a primary never sees another timeline.
    WalSegment current = WalFiles.querySegment(connection, "pg_current_wal_lsn()");
    segmentSize = current.size();
    timeline = current.timeline();
    incarnation = Queries.queryValue(connection, Long.class, ArchiveCalls.SELECT_INCARNATION);
  }

  static WalSource connect(ShardRuntime runtime) throws SQLException {
    Connection connection = runtime.openConnection();
    try {
      return new WalSource(connection);
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** Returns the segment that holds the byte before {@code endLsn}, on the current timeline. */
  WalSegment getSegmentBefore(long endLsn) {
    return new WalSegment(timeline, (endLsn - 1) / segmentSize, segmentSize);
  }

  int getTimeline() {
    return timeline;
  }

  long getIncarnation() {
    return incarnation;
  }

  /** Fails if the disk lacks commits and is not repaired yet. See Catalog.needsRepair. */
  void checkShard() throws SQLException {
    String sql = "SELECT stale OR version < 0 FROM kiloshard.shard, kiloshard.catalog";
    if (Queries.queryValue(connection, Boolean.class, sql)) {
      throw new SQLException(
          "its disk lacks commits, and 'node accept-data-loss' has not finished");
    }
  }

  /** Commits a record that no other history of this shard has, and returns its end. */
  long writeMarker() throws SQLException {
    return Queries.queryValue(
        connection,
        Long.class,
        """
        SELECT (pg_logical_emit_message(true, 'kiloshard.backup', gen_random_uuid()::text)
                - '0/0')::bigint
        """);
  }

  /** Keeps the server from removing the WAL that it writes from now on. */
  void createSlot() throws SQLException {
    Queries.execute(
        connection,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND restart_lsn IS NULL",
        SLOT_NAME);
    Queries.execute(
        connection,
        "SELECT pg_create_physical_replication_slot(?, true) WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ?)",
        SLOT_NAME,
        SLOT_NAME);
  }

  /** Lets the server remove the segments before {@code segment}. */
  void advanceSlot(WalSegment segment) throws SQLException {
    Queries.execute(
        connection,
        """
        SELECT pg_replication_slot_advance(slot_name, greatest(restart_lsn, '0/0'::pg_lsn + ?::bigint))
          FROM pg_replication_slots WHERE slot_name = ? AND restart_lsn IS NOT NULL
        """,
        segment.getStartLsn(),
        SLOT_NAME);
  }

  List<String> listFiles() throws SQLException {
    return Queries.queryColumn(connection, String.class, "SELECT pg_ls_dir('pg_wal')");
  }

  byte[] readFile(String name, int offset, int byteCount) throws SQLException {
    return WalFiles.readFile(connection, name, offset, byteCount);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
