package io.kiloshard.agent.move;

import io.kiloshard.agent.move.ChangeDecoder.Change;
import io.kiloshard.agent.runtime.Queries;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.routing.BucketSet;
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
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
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

  /** Beyond this, a newer snapshot replaces the one that the deferred changes are not part of. */
  private static final int MAX_DEFERRED_BYTES = 4 << 20;

  /** Reads the source as of the snapshot whose changes the target has. */
  interface SnapshotReader<T> {
    T readSnapshot() throws SQLException, InterruptedException, ExecutionException;
  }

  private final ShardRuntime runtime;
  private final Connection connection;
  private final Connection source;
  private final ChangeDecoder decoder;
  private final ImportWriter writer;
  private final SnapshotCopier recopier;
  private final String slotName = "kiloshard_move_" + UUID.randomUUID().toString().replace("-", "");
  private final List<ImportWriter.RowChange> batch = new ArrayList<>();

  /**
   * The changes of transactions that committed between the snapshot and its marker. No change that
   * the snapshot sees can depend on them, because a transaction is visible before its locks end.
   */
  private final List<Change> deferredChanges = new ArrayList<>();

  private final Set<Integer> deferredTransactionIds = new HashSet<>();
  private int deferredBytes;
  private int batchCharacters;
  private int currentTransactionId;
  private @Nullable SourceSnapshot slotSnapshot;
  private @Nullable PGReplicationStream stream;

  /** {@code source} runs REPEATABLE READ transactions, with autocommit off. */
  ChangeStream(
      ShardRuntime runtime,
      Connection replicationConnection,
      Connection source,
      BucketSet buckets,
      ChangeDecoder decoder,
      ImportWriter writer) {
    this.runtime = runtime;
    this.source = source;
    this.decoder = decoder;
    this.writer = writer;
    connection = replicationConnection;
    // Writes may be held, so this copy is not throttled.
    recopier = new SnapshotCopier(runtime, buckets, () -> 1);
  }

  /** Waits for open write transactions, and starts one on the source with the slot's snapshot. */
  void createSlot() throws SQLException {
    TransferSettings.applySuperuserSettings(connection);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET wal_sender_timeout = 0");
      ResultSet row =
          statement.executeQuery(
              "CREATE_REPLICATION_SLOT "
                  + slotName
                  + " TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')");
      row.next();
      Queries.execute(
          source,
          "SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(row.getString("snapshot_name")));
    } catch (SQLException e) {
      if (runtime.isOpen()) {
        terminateSender();
      }
      throw e;
    }
    slotSnapshot = SourceSnapshot.querySnapshot(source);
  }

  /**
   * A WAL sender that waits for transactions does not notice a closed socket, and keeps its slot.
   */
  private void terminateSender() throws SQLException {
    // The interrupt of a cancellation would break the connection.
    boolean isInterrupted = Thread.interrupted();
    try {
      runtime.withConnection(
          other ->
              Queries.queryColumn(
                  other,
                  Boolean.class,
                  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'walsender' AND strpos(query, ?) > 0",
                  slotName));
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Whether the last catch-up has seen a commit that it did not apply. */
  boolean hasDeferredChanges() {
    return !deferredChanges.isEmpty();
  }

  void catchUp() throws SQLException, InterruptedException, ExecutionException {
    catchUp(() -> true);
  }

  /** Applies exactly the changes that a new snapshot of the source sees, then runs the reader. */
  <T> T catchUp(SnapshotReader<T> reader)
      throws SQLException, InterruptedException, ExecutionException {
    SourceSnapshot snapshot;
    do {
      snapshot = takeSnapshot();
      for (Change change : deferredChanges) {
        applyChange(change);
      }
      deferredChanges.clear();
      deferredTransactionIds.clear();
      deferredBytes = 0;
    } while (!applyUntilMarker(snapshot));
    flushBatch();
    recopier.replaceRows(source, decoder.takeChangedRows(), writer);
    T result = reader.readSnapshot();
    source.commit();
    return result;
  }

  /** A commit is decoded before it is visible, for example while it waits for a standby. */
  private SourceSnapshot takeSnapshot() throws SQLException, InterruptedException {
    while (true) {
      source.commit();
      SourceSnapshot snapshot = SourceSnapshot.querySnapshot(source);
      if (snapshot.includesSnapshot(Objects.requireNonNull(slotSnapshot))
          && deferredTransactionIds.stream().allMatch(snapshot::seesTransaction)) {
        return snapshot;
      }
      Thread.sleep(1);
    }
  }

  /** Commits a marker on the source. Returns false if too many changes before it are deferred. */
  private boolean applyUntilMarker(SourceSnapshot snapshot) throws SQLException {
    PGReplicationStream changes = stream != null ? stream : startStream();
    stream = changes;
    String marker = UUID.randomUUID().toString();
    runtime.withConnection(
        other ->
            Queries.queryValue(
                other,
                String.class,
                "SELECT pg_logical_emit_message(true, ?, ?::text)::text",
                MARKER_PREFIX,
                marker));
    while (deferredBytes < MAX_DEFERRED_BYTES) {
      ByteBuf message = readMessage(changes);
      if (isMarker(message.duplicate(), marker)) {
        return true;
      }
      if (message.getByte(0) == 'B') {
        currentTransactionId = message.getInt(1 + 2 * Long.BYTES);
      }
      for (Change change : decoder.decodeMessage(message)) {
        if (snapshot.seesTransaction(currentTransactionId)) {
          applyChange(change);
        } else {
          deferredChanges.add(change);
          deferredTransactionIds.add(currentTransactionId);
          deferredBytes += message.writerIndex();
        }
      }
      // An attempt never resumes, so the source need not keep WAL that has been received.
      changes.setFlushedLSN(changes.getLastReceiveLSN());
    }
    return false;
  }

  private void applyChange(Change change) throws SQLException {
    String statement = decoder.translateChange(change);
    if (statement != null) {
      batch.add(new ImportWriter.RowChange(change.relation().moving(), statement));
      batchCharacters += statement.length();
    }
    if (batchCharacters >= MAX_BATCH_CHARACTERS) {
      flushBatch();
    }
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
      writer.applyChanges(batch);
      batch.clear();
      batchCharacters = 0;
    }
  }
}
