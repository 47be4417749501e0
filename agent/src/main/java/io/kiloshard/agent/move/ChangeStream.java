package io.kiloshard.agent.move;

import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.pgwire.client.ResponseBodies;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationStream;

/**
 * The source's changes since a snapshot. The slot is temporary, so PostgreSQL drops it with the
 * connection, however the attempt ends.
 */
final class ChangeStream {
  private static final String MARKER_PREFIX = "kiloshard.move";
  private static final int MAX_BATCH_CHARACTERS = 256 * 1024;

  private final ShardRuntime runtime;
  private final Connection connection;
  private final ChangeDecoder decoder;
  private final ImportWriter writer;
  private final String slotName = "kiloshard_move_" + UUID.randomUUID().toString().replace("-", "");
  private final List<String> batch = new ArrayList<>();
  private int batchCharacters;
  private @Nullable PGReplicationStream stream;

  ChangeStream(
      ShardRuntime runtime,
      Connection replicationConnection,
      ChangeDecoder decoder,
      ImportWriter writer) {
    this.runtime = runtime;
    this.decoder = decoder;
    this.writer = writer;
    connection = replicationConnection;
  }

  /** Waits for open write transactions. The returned snapshot is valid until {@link #catchUp}. */
  String createSlot() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET wal_sender_timeout = 0");
      ResultSet row =
          statement.executeQuery(
              "CREATE_REPLICATION_SLOT "
                  + slotName
                  + " TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')");
      row.next();
      return row.getString("snapshot_name");
    }
  }

  /** Commits a marker on the source, and applies every change that was committed before it. */
  void catchUp() throws SQLException {
    PGReplicationStream changes = stream != null ? stream : startStream();
    stream = changes;
    String marker = UUID.randomUUID().toString();
    runtime.withConnection(
        source ->
            Queries.queryValue(
                source,
                String.class,
                "SELECT pg_logical_emit_message(true, ?, ?::text)::text",
                MARKER_PREFIX,
                marker));
    for (ByteBuf message = readMessage(changes);
        !isMarker(message.duplicate(), marker);
        message = readMessage(changes)) {
      String statement = decoder.decodeMessage(message);
      if (statement != null) {
        batch.add(statement);
        batchCharacters += statement.length();
      }
      if (batchCharacters >= MAX_BATCH_CHARACTERS) {
        flushBatch();
      }
      // An attempt never resumes, so the source need not keep WAL that has been received.
      changes.setFlushedLSN(changes.getLastReceiveLSN());
    }
    flushBatch();
  }

  private PGReplicationStream startStream() throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getReplicationAPI()
        .replicationStream()
        .logical()
        .withSlotName(slotName)
        .withSlotOption("proto_version", 1)
        .withSlotOption("publication_names", "kiloshard_moves")
        .withSlotOption("messages", true)
        .start();
  }

  private static ByteBuf readMessage(PGReplicationStream changes) throws SQLException {
    ByteBuffer message = changes.read();
    if (message == null) {
      throw new SQLException("the source ended the replication stream");
    }
    return Unpooled.wrappedBuffer(message);
  }

  private static boolean isMarker(ByteBuf message, String marker) {
    return message.readByte() == 'M'
        && ResponseBodies.readString(message.skipBytes(1 + Long.BYTES)).equals(MARKER_PREFIX)
        && message.readString(message.readInt(), StandardCharsets.UTF_8).equals(marker);
  }

  private void flushBatch() throws SQLException {
    if (!batch.isEmpty()) {
      writer.applyStatements(batch);
      batch.clear();
      batchCharacters = 0;
    }
  }
}
