package io.kiloshard.tests.stream;

import io.kiloshard.replication.ChangeDecoder;
import io.kiloshard.replication.ChangeEvent;
import io.kiloshard.tests.harness.TestCluster;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Reads a slot through a proxy with the JDBC driver's replication API. */
final class StreamConsumer implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** A transaction's row changes and truncations. */
  record Transaction(long endLsn, List<ChangeEvent> changes) {
    /** Returns each change as a line such as {@code INSERT orders {id=1}}. */
    List<String> formatChanges() {
      return changes.stream().map(Transaction::formatChange).toList();
    }

    private static String formatChange(ChangeEvent event) {
      if (event instanceof ChangeEvent.RowChange change) {
        return "%s %s %s%s"
            .formatted(
                change.operation(),
                change.relation().name().name(),
                change.oldRow().equals(change.newRow()) ? "" : change.oldRow() + " ",
                change.newRow());
      }
      return "TRUNCATE "
          + ((ChangeEvent.Truncate) event)
              .relations().stream().map(relation -> relation.name().name()).sorted().toList();
    }
  }

  private final Connection connection;
  private final PGReplicationStream stream;
  private final ChangeDecoder decoder = new ChangeDecoder();
  private List<ChangeEvent> changes = new ArrayList<>();

  StreamConsumer(TestCluster cluster, int proxyIndex, String slotName, String publicationNames)
      throws SQLException {
    connection = openReplicationConnection(cluster, proxyIndex);
    try {
      stream =
          connection
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(slotName)
              .withSlotOption("proto_version", 1)
              .withSlotOption("publication_names", publicationNames)
              .start();
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  static Connection openReplicationConnection(TestCluster cluster, int proxyIndex)
      throws SQLException {
    var properties = new Properties();
    properties.setProperty("replication", "database");
    properties.setProperty("preferQueryMode", "simple");
    properties.setProperty("assumeMinServerVersion", "15");
    return cluster.openConnection(proxyIndex, properties);
  }

  /** Returns null if no further transaction has arrived completely. */
  Transaction pollTransaction() throws SQLException {
    for (ByteBuffer message; (message = stream.readPending()) != null; ) {
      switch (decoder.decodeMessage(Unpooled.wrappedBuffer(message))) {
        case null -> {}
        case ChangeEvent.Begin _ -> changes = new ArrayList<>();
        case ChangeEvent.Commit _ -> {
          return new Transaction(message.getLong(message.position() + 2 + Long.BYTES), changes);
        }
        case ChangeEvent change -> changes.add(change);
      }
    }
    return null;
  }

  Transaction readTransaction() throws SQLException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Transaction transaction = pollTransaction();
      if (transaction != null) {
        return transaction;
      }
      LockSupport.parkNanos(1_000_000);
    }
    throw new AssertionError("no transaction within " + TIMEOUT);
  }

  long getReceivedLsn() {
    return stream.getLastReceiveLSN().asLong();
  }

  void confirmPosition(long lsn) throws SQLException {
    stream.setFlushedLSN(LogSequenceNumber.valueOf(lsn));
    stream.forceUpdateStatus();
  }

  /** Returns when the proxy has stored the confirmed position and released the slot. */
  void endStream() throws SQLException {
    stream.close();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
