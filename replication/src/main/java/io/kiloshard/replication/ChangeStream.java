package io.kiloshard.replication;

import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationStream;

/** The events of one logical replication slot, read from a replication connection. */
public final class ChangeStream {
  private final Connection connection;
  private final String slotName;
  private final String publicationName;
  private final ChangeDecoder decoder = new ChangeDecoder();
  private @Nullable PGReplicationStream stream;
  private long receivedBytes;

  public ChangeStream(Connection connection, String slotName, String publicationName) {
    this.connection = connection;
    this.slotName = slotName;
    this.publicationName = publicationName;
  }

  /**
   * Waits for open write transactions, and creates a slot that ends with the connection. Returns
   * the name of its snapshot, which can be imported until the first {@link #readEvent}.
   */
  public String createTemporarySlot() throws SQLException {
    TransferSettings.applySuperuserSettings(connection);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET wal_sender_timeout = 0");
      ResultSet row =
          statement.executeQuery(
              "CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')"
                  .formatted(slotName));
      row.next();
      return row.getString("snapshot_name");
    }
  }

  /** Blocks until the next event. */
  public ChangeEvent readEvent() throws SQLException {
    while (true) {
      ByteBuffer message = getStream().read();
      if (message == null) {
        throw new SQLException("the source ended the replication stream");
      }
      receivedBytes += message.remaining();
      ChangeEvent event = decoder.decodeMessage(Unpooled.wrappedBuffer(message));
      if (event != null) {
        return event;
      }
    }
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  /** Lets the source remove the WAL of the events so far, from the next status update on. */
  public void confirmEvents() throws SQLException {
    getStream().setFlushedLSN(getStream().getLastReceiveLSN());
  }

  /** Sends the confirmed position now. */
  public void sendStatus() throws SQLException {
    getStream().forceUpdateStatus();
  }

  private PGReplicationStream getStream() throws SQLException {
    if (stream == null) {
      stream =
          connection
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(slotName)
              .withSlotOption("proto_version", 1)
              .withSlotOption("publication_names", publicationName)
              .withSlotOption("messages", true)
              .start();
    }
    return stream;
  }
}
