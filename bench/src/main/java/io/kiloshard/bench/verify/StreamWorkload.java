package io.kiloshard.bench.verify;

import io.kiloshard.core.error.SqlState;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * P9: one consumer reads the changes of the other workloads, and resumes through a random proxy
 * every few seconds. It must follow those workloads in a round's list.
 *
 * <p>RECEIVE_TRANSACTION[session number, requested start LSN, end LSN] returns the changes of a
 * {@link PgOutputReader.Transaction}. READ_INITIAL_ROWS and READ_FINAL_ROWS return (table,
 * columns...). CONSUME_STREAM is one session.
 */
final class StreamWorkload implements Workload {
  private static final String SLOT_NAME = "verify_slot";
  private static final String PUBLICATION_NAME = "verify_publication";
  private static final Duration MAX_SESSION_DURATION = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** Guards the fields below. */
  private final Lock sessionLock = new ReentrantLock();

  private long sessionCount;
  private long confirmedLsn;

  /** Every transaction that ends at or before this position is recorded. */
  private long completeLsn;

  private long finalLsn;

  @Override
  public List<String> listSetupStatements() {
    return List.of(
        "DROP PUBLICATION IF EXISTS " + PUBLICATION_NAME,
        Arrays.stream(PublishedTable.values())
            .map(PublishedTable::getTableName)
            .collect(
                Collectors.joining(
                    ", ", "CREATE PUBLICATION " + PUBLICATION_NAME + " FOR TABLE ", "")));
  }

  @Override
  public void prepareRound(RecordingClient client) throws SQLException {
    dropSlot(client);
    client.executeCommand(
        "SELECT pg_create_logical_replication_slot('" + SLOT_NAME + "', 'pgoutput')");
    client.recordResult(OperationType.READ_INITIAL_ROWS, new long[0], readRows(client));
  }

  @Override
  public void runOperation(RecordingClient client, RandomGenerator random)
      throws InterruptedException {
    if (!sessionLock.tryLock()) {
      Thread.sleep(RETRY_INTERVAL);
      return;
    }
    try {
      runSession(client, random, random.nextLong(MAX_SESSION_DURATION.toNanos()), Long.MAX_VALUE);
    } finally {
      sessionLock.unlock();
    }
  }

  @Override
  public boolean readFinalState(RecordingClient client) throws InterruptedException {
    if (finalLsn == 0) {
      client.recordOperation(
          OperationType.READ_FINAL_ROWS,
          new long[0],
          () -> {
            List<long[]> rows = readRows(client);
            finalLsn = client.readCurrentLsn();
            return rows;
          });
      return false;
    }
    if (completeLsn < finalLsn) {
      runSession(client, new SplittableRandom(finalLsn), MAX_SESSION_DURATION.toNanos(), finalLsn);
      return false;
    }
    try {
      client.switchEndpoint();
      dropSlot(client);
      return true;
    } catch (SQLException e) {
      // The slot stays active until the proxy has noticed the end of the last session.
      return false;
    }
  }

  @Override
  public void checkHistory(History history, Consumer<Violation> violations) {
    new StreamChecker(
            history, text -> violations.accept(new Violation(Violation.Promise.P9_STREAM, text)))
        .checkStream();
  }

  private void runSession(
      RecordingClient client, RandomGenerator random, long durationNanos, long targetLsn)
      throws InterruptedException {
    // Position 0 resumes from the slot's stored position, which can repeat more transactions.
    long startLsn = random.nextBoolean() ? confirmedLsn : 0;
    sessionCount++;
    client.recordOperation(
        OperationType.CONSUME_STREAM,
        new long[] {sessionCount, startLsn},
        () -> {
          try (Connection connection = client.openReplicationConnection()) {
            PGReplicationStream stream = startStream(connection, startLsn);
            long deadlineNanos = client.getElapsedNanos() + durationNanos;
            readTransactions(client, random, stream, startLsn, deadlineNanos, targetLsn);
          }
          return List.of();
        });
  }

  /** The deadline can end a session within a transaction, which is then discarded. */
  private void readTransactions(
      RecordingClient client,
      RandomGenerator random,
      PGReplicationStream stream,
      long startLsn,
      long deadlineNanos,
      long targetLsn)
      throws SQLException, InterruptedException {
    var reader = new PgOutputReader();
    while (client.getElapsedNanos() < deadlineNanos && completeLsn < targetLsn) {
      ByteBuffer message = stream.readPending();
      if (message == null) {
        if (!reader.isInTransaction()) {
          completeLsn = Math.max(completeLsn, stream.getLastReceiveLSN().asLong());
        }
        Thread.sleep(POLL_INTERVAL);
        continue;
      }
      PgOutputReader.Transaction transaction = reader.readMessage(Unpooled.wrappedBuffer(message));
      if (transaction != null) {
        client.recordResult(
            OperationType.RECEIVE_TRANSACTION,
            new long[] {sessionCount, startLsn, transaction.endLsn()},
            transaction.changes());
        if (transaction.endLsn() > confirmedLsn && random.nextInt(20) == 0) {
          confirmedLsn = transaction.endLsn();
          stream.setFlushedLSN(LogSequenceNumber.valueOf(confirmedLsn));
          stream.forceUpdateStatus();
        }
      }
    }
  }

  private static PGReplicationStream startStream(Connection connection, long startLsn)
      throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getReplicationAPI()
        .replicationStream()
        .logical()
        .withSlotName(SLOT_NAME)
        .withStartPosition(LogSequenceNumber.valueOf(startLsn))
        .withSlotOption("proto_version", 1)
        .withSlotOption("publication_names", PUBLICATION_NAME)
        .start();
  }

  private static List<long[]> readRows(RecordingClient client) throws SQLException {
    var rows = new ArrayList<long[]>();
    for (PublishedTable table : PublishedTable.values()) {
      rows.addAll(
          client.executeStatement(
              "SELECT " + table.ordinal() + "::bigint, * FROM " + table.getTableName()));
    }
    return rows;
  }

  private static void dropSlot(RecordingClient client) throws SQLException {
    try {
      client.executeCommand("SELECT pg_drop_replication_slot('" + SLOT_NAME + "')");
    } catch (SQLException e) {
      if (!SqlState.UNDEFINED_OBJECT.equals(e.getSQLState())) {
        throw e;
      }
    }
  }
}
