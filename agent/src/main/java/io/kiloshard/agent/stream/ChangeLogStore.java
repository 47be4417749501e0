package io.kiloshard.agent.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.stream.ChangeLogCalls.Chunk;
import io.kiloshard.core.stream.ChangeLogCalls.Cursor;
import io.kiloshard.core.stream.ChangeLogCalls.LogStart;
import io.kiloshard.replication.stream.ChangeSequencer.Checkpoint;
import io.kiloshard.replication.stream.ChangeSequencer.Context;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The change logs in a shard's tables, which its standbys replicate like any rows. */
record ChangeLogStore(Connection connection) {
  /** The checkpoint of the shard's own log, and the PostgreSQL slot that it refers to. */
  record OwnLog(String slotName, Checkpoint checkpoint) {}

  /**
   * Chunks of one log.
   *
   * @param start null if the shard has no such log
   * @param isLast whether the log has no later chunk
   */
  record ChunkRange(@Nullable LogStart start, List<Chunk> chunks, boolean isLast) {}

  /** Returns null if there is no log, or if a data loss has been accepted since it began. */
  @Nullable OwnLog readOwnLog(int shardId) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            """
            SELECT slot_name, watermark, resume_lsn, context
              FROM kiloshard.change_logs l, kiloshard.shard s
             WHERE log_id = ? AND l.accepted_epoch IS NOT DISTINCT FROM s.accepted_epoch
            """)) {
      statement.setInt(1, shardId);
      ResultSet row = statement.executeQuery();
      return row.next()
          ? new OwnLog(
              row.getString(1),
              new Checkpoint(
                  row.getLong(2),
                  row.getLong(3),
                  Json.decode(row.getString(4).getBytes(UTF_8), Context.class)))
          : null;
    }
  }

  /** Replaces the shard's own log by an empty one. */
  void createOwnLog(int shardId, OwnLog log, String startReason) throws SQLException {
    Queries.execute(
        connection,
        """
        DELETE FROM kiloshard.change_chunks WHERE log_id = ?;
        DELETE FROM kiloshard.change_logs WHERE log_id = ?;
        INSERT INTO kiloshard.change_logs
        SELECT ?, ?, ?, ?, ?, accepted_epoch, ?, ?, convert_from(?, 'UTF8') FROM kiloshard.shard
        """,
        shardId,
        shardId,
        shardId,
        log.checkpoint.watermark(),
        Integer.MAX_VALUE,
        startReason,
        log.slotName,
        log.checkpoint.watermark(),
        log.checkpoint.lsn(),
        Json.encode(log.checkpoint.context()));
  }

  void writeCheckpoint(int shardId, Checkpoint checkpoint, Checkpoint previous)
      throws SQLException {
    if (!checkpoint.context().equals(previous.context())) {
      Queries.execute(
          connection,
          "UPDATE kiloshard.change_logs SET context = convert_from(?, 'UTF8') WHERE log_id = ?",
          Json.encode(checkpoint.context()),
          shardId);
    }
    Queries.execute(
        connection,
        "UPDATE kiloshard.change_logs SET watermark = ?, resume_lsn = ? WHERE log_id = ?",
        checkpoint.watermark(),
        checkpoint.lsn(),
        shardId);
  }

  void addChunk(int logId, Chunk chunk) throws SQLException {
    Queries.execute(
        connection,
        "INSERT INTO kiloshard.change_chunks VALUES (?, ?, ?, ?) ON CONFLICT DO NOTHING",
        logId,
        chunk.cursor().timestamp(),
        chunk.cursor().number(),
        chunk.data());
  }

  /** Makes the chunks of a removed shard readable. An earlier handover stays valid. */
  void addInheritedLog(int logId, LogStart start) throws SQLException {
    Queries.execute(
        connection,
        "INSERT INTO kiloshard.change_logs VALUES (?, ?, ?, ?) ON CONFLICT DO NOTHING",
        logId,
        start.cursor().timestamp(),
        start.cursor().number(),
        start.reason());
  }

  Map<Integer, LogStart> readStarts() throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SELECT start_timestamp, start_number, start_reason, log_id FROM kiloshard.change_logs")) {
      var starts = new HashMap<Integer, LogStart>();
      for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
        starts.put(rows.getInt(4), readStart(rows));
      }
      return starts;
    }
  }

  private static LogStart readStart(ResultSet row) throws SQLException {
    return new LogStart(new Cursor(row.getLong(1), row.getInt(2)), row.getString(3));
  }

  /** One statement reads the start and the chunks, so that no deletion falls between them. */
  ChunkRange readChunks(int logId, Cursor cursor, int maxBytes) throws SQLException {
    int maxCount = 1000;
    try (PreparedStatement statement =
        connection.prepareStatement(
            """
            SELECT start_timestamp, start_number, start_reason, last_timestamp, number, data
              FROM kiloshard.change_logs l LEFT JOIN LATERAL (
                SELECT *, sum(octet_length(data)) OVER (ORDER BY last_timestamp, number ROWS UNBOUNDED PRECEDING) AS total
                  FROM kiloshard.change_chunks c
                 WHERE c.log_id = l.log_id AND (last_timestamp, number) > (?, ?)
                 ORDER BY last_timestamp, number LIMIT ?) c ON total - octet_length(data) < ?
             WHERE l.log_id = ? ORDER BY last_timestamp, number
            """)) {
      statement.setLong(1, cursor.timestamp());
      statement.setInt(2, cursor.number());
      statement.setInt(3, maxCount);
      statement.setInt(4, maxBytes);
      statement.setInt(5, logId);
      LogStart start = null;
      var chunks = new ArrayList<Chunk>();
      long byteCount = 0;
      for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
        start = readStart(rows);
        byte[] data = rows.getBytes(6);
        if (data != null) {
          chunks.add(new Chunk(new Cursor(rows.getLong(4), rows.getInt(5)), data));
          byteCount += data.length;
        }
      }
      return new ChunkRange(start, chunks, chunks.size() < maxCount && byteCount < maxBytes);
    }
  }

  long measureBytes() throws SQLException {
    return Queries.queryValue(
        connection,
        Long.class,
        "SELECT coalesce(sum(octet_length(data)), 0)::bigint FROM kiloshard.change_chunks");
  }

  /** Returns the timestamp up to which the chunks of all logs have at least {@code byteCount}. */
  long findTimestampAfterBytes(long byteCount) throws SQLException {
    return Queries.queryValue(
        connection,
        Long.class,
        """
        SELECT coalesce(max(last_timestamp), 0) FROM (
          SELECT last_timestamp, sum(octet_length(data)) OVER (ORDER BY last_timestamp, number, log_id) - octet_length(data) AS earlier
            FROM kiloshard.change_chunks) c WHERE earlier < ?
        """,
        byteCount);
  }

  /** Deletes the chunks without a change above {@code timestamp}, and returns their bytes. */
  long deleteChunks(long timestamp, String reason) throws SQLException {
    return Queries.queryValue(
        connection,
        Long.class,
        """
        WITH deleted AS (
          DELETE FROM kiloshard.change_chunks
           WHERE log_id = ANY (ARRAY(SELECT log_id FROM kiloshard.change_logs)) AND last_timestamp <= ?
          RETURNING log_id, last_timestamp, number, octet_length(data) AS byte_count),
        updated AS (
          UPDATE kiloshard.change_logs l SET start_timestamp = last_timestamp, start_number = number, start_reason = ?
            FROM (SELECT DISTINCT ON (log_id) * FROM deleted ORDER BY log_id, last_timestamp DESC, number DESC) d
           WHERE d.log_id = l.log_id AND (last_timestamp, number) > (start_timestamp, start_number))
        SELECT coalesce(sum(byte_count), 0)::bigint FROM deleted
        """,
        timestamp,
        reason);
  }

  void deleteLogs() throws SQLException {
    Queries.execute(
        connection, "DELETE FROM kiloshard.change_logs; DELETE FROM kiloshard.change_chunks");
  }
}
