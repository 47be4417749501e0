package io.kiloshard.controller.backup;

import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.routing.ShardInfo;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** A session on a shard's primary, which creates restore points and reads the WAL. */
final class WalSource implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 10;
  private static final String SLOT_NAME = "kiloshard_backup";

  private final Connection connection;
  private final int segmentSize;
  private final int timeline;

  /** A disk changes only while its server is down, which ends this session. */
  private boolean isCheckedByAgent;

  private WalSource(Connection connection) throws SQLException {
    this.connection = connection;
    segmentSize =
        queryValue(
            Integer.class,
            "SELECT setting::integer FROM pg_settings WHERE name = 'wal_segment_size'");
    // This fails on a standby. A session on a primary never sees another timeline.
    String segmentName = queryValue(String.class, "SELECT pg_walfile_name(pg_current_wal_lsn())");
    timeline = WalSegment.parseName(segmentName, segmentSize).timeline();
  }

  static WalSource connect(ClusterConfig config, ShardInfo shard) throws SQLException {
    Connection connection =
        SuperuserConnections.openConnection(
            config, shard.getPrimaryNode().address(), TIMEOUT_SECONDS);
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

  /** Fails unless an agent has served the disk since the server started, and it needs no repair. */
  void checkShard(ShardInfo shard, AgentClient agents) throws SQLException {
    checkBookkeeping(shard);
    if (!isCheckedByAgent) {
      // An agent raises the epoch before it compares the disk with the witnesses.
      if (!agents.fetchIsServing(shard)) {
        throw new SQLException("it is not being served");
      }
      checkBookkeeping(shard);
      isCheckedByAgent = true;
    }
  }

  private void checkBookkeeping(ShardInfo shard) throws SQLException {
    String sql =
        """
        SELECT identity = ? AND NOT stale
               AND kiloshard.is_current_epoch((SELECT max(epoch) FROM kiloshard.epochs))
          FROM kiloshard.shard
        """;
    if (!queryValue(Boolean.class, sql, shard.identity())) {
      throw new SQLException("it is not being served");
    }
    // See Catalog.needsRepair.
    if (queryValue(Boolean.class, "SELECT version < 0 FROM kiloshard.catalog")) {
      throw new SQLException(
          "its disk lacks commits, and 'node accept-data-loss' has not finished");
    }
  }

  /** Commits a record that no other history of this shard has, and returns its end. */
  long writeMarker() throws SQLException {
    return queryValue(
        Long.class,
        """
        SELECT (pg_logical_emit_message(true, 'kiloshard.backup', gen_random_uuid()::text)
                - '0/0')::bigint
        """);
  }

  /** Makes commits wait for {@link #createRestorePoint}. */
  void pauseCommits(long pauseId) throws SQLException {
    // The flag need not be durable, and commits would wait during its flush.
    execute(
        "SELECT set_config('synchronous_commit', 'off', true), setval('kiloshard.commit_pause', ?)",
        pauseId);
  }

  /** Tests whether the shard's catalog lists one of {@code shardIds} as a member. */
  boolean hasAnyMember(List<Integer> shardIds) throws SQLException {
    return queryValue(
        Boolean.class,
        "SELECT EXISTS (SELECT FROM kiloshard.catalog, json_array_elements_text(document::json -> 'shard_ids') id WHERE id::int = ANY (?))",
        (Object) shardIds.stream().mapToInt(Integer::intValue).toArray());
  }

  /** Resumes commits, and returns the end of the point's record. */
  long createRestorePoint(String name, long pauseId) throws SQLException {
    String sql = "SELECT coalesce(kiloshard.create_restore_point(?, ?) - '0/0', 0)::bigint";
    long endLsn = queryValue(Long.class, sql, name, pauseId);
    if (endLsn == 0) {
      throw new SQLException("its commits resumed before every shard had paused");
    }
    return endLsn;
  }

  /** Keeps the server from removing the WAL that it writes from now on. */
  void createSlot() throws SQLException {
    execute(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND restart_lsn IS NULL",
        SLOT_NAME);
    execute(
        "SELECT pg_create_physical_replication_slot(?, true) WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ?)",
        SLOT_NAME,
        SLOT_NAME);
  }

  /** Lets the server remove the segments before {@code segment}. */
  void advanceSlot(WalSegment segment) throws SQLException {
    execute(
        """
        SELECT pg_replication_slot_advance(slot_name, greatest(restart_lsn, '0/0'::pg_lsn + ?::bigint))
          FROM pg_replication_slots WHERE slot_name = ? AND restart_lsn IS NOT NULL
        """,
        segment.getStartLsn(),
        SLOT_NAME);
  }

  void dropSlot() throws SQLException {
    execute(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
        SLOT_NAME);
  }

  List<String> listFiles() throws SQLException {
    String sql = "SELECT string_agg(name, '/') FROM pg_ls_dir('pg_wal') name";
    return List.of(queryValue(String.class, sql).split("/"));
  }

  /** Returns fewer than {@code byteCount} bytes only at the end of the file. */
  byte[] readFile(String name, int offset, int byteCount) throws SQLException {
    String sql = "SELECT pg_read_binary_file(?, ?, ?)";
    return queryValue(byte[].class, sql, "pg_wal/" + name, offset, byteCount);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private void execute(String sql, Object... arguments) throws SQLException {
    queryValue(
        Long.class,
        "WITH calls AS MATERIALIZED (" + sql + ") SELECT count(*) FROM calls",
        arguments);
  }

  private <T> T queryValue(Class<T> type, String sql, Object... arguments) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < arguments.length; index++) {
        statement.setObject(index + 1, arguments[index]);
      }
      ResultSet row = statement.executeQuery();
      row.next();
      return type.cast(row.getObject(1));
    }
  }
}
