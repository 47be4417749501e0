package io.kiloshard.bench;

import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.core.postgres.Queries;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "stream", description = "Read a replication slot, and measure its rate and lag.")
final class StreamCommand implements Callable<Integer> {
  private static final long POSTGRES_EPOCH_MILLIS = 946_684_800_000L;

  /**
   * The lag is the time from a transaction's commit, by the server's wall clock, to its arrival. It
   * omits the commits before the stream began.
   */
  record Report(
      long changeCount,
      long insertCount,
      double changesPerSecond,
      long p50LagMillis,
      long p99LagMillis,
      long maxLagMillis) {}

  @Mixin private EndpointOptions target;
  @Mixin private OutputOptions output;

  @Option(names = "--slot", required = true, description = "An existing slot with pgoutput.")
  private String slotName;

  @Option(names = "--publication", required = true, description = "An existing publication.")
  private String publicationName;

  @Option(
      names = "--duration",
      defaultValue = "0",
      description =
          "Seconds after which to read up to the current position and stop (default ${DEFAULT-VALUE}).")
  private int durationSeconds;

  private final Histogram lagMillis = new Histogram(3);
  private long startMillis;
  private long changeCount;
  private long insertCount;

  @Override
  public Integer call() throws SQLException {
    Endpoint endpoint = target.getEndpoints().getFirst();
    try (Connection connection = endpoint.openConnection();
        Connection replication = endpoint.openReplicationConnection(0)) {
      long startNanos = System.nanoTime();
      PGReplicationStream stream = startStream(replication);
      startMillis = System.currentTimeMillis();
      while (System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(durationSeconds)) {
        readMessage(stream);
      }
      LogSequenceNumber endLsn =
          LogSequenceNumber.valueOf(
              Queries.queryValue(connection, String.class, "SELECT pg_current_wal_lsn()::text"));
      while (stream.getLastReceiveLSN().compareTo(endLsn) < 0) {
        readMessage(stream);
      }
      printReport((System.nanoTime() - startNanos) / 1e9);
      stream.forceUpdateStatus();
      stream.close();
      return ExitCode.OK;
    }
  }

  private PGReplicationStream startStream(Connection replication) throws SQLException {
    return replication
        .unwrap(PGConnection.class)
        .getReplicationAPI()
        .replicationStream()
        .logical()
        .withSlotName(slotName)
        .withSlotOption("proto_version", 1)
        .withSlotOption("publication_names", publicationName)
        .start();
  }

  private void readMessage(PGReplicationStream stream) throws SQLException {
    ByteBuffer message = stream.readPending();
    if (message == null) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      return;
    }
    byte type = message.get();
    changeCount += "IUD".indexOf(type) >= 0 ? 1 : 0;
    insertCount += type == 'I' ? 1 : 0;
    if (type == 'C') {
      long commitMicros = message.getLong(message.position() + 1 + 2 * Long.BYTES);
      long commitMillis = POSTGRES_EPOCH_MILLIS + commitMicros / 1000;
      if (commitMillis >= startMillis) {
        lagMillis.recordValue(Math.max(0, System.currentTimeMillis() - commitMillis));
      }
      stream.setFlushedLSN(stream.getLastReceiveLSN());
    }
  }

  private void printReport(double seconds) {
    var report =
        new Report(
            changeCount,
            insertCount,
            changeCount / seconds,
            lagMillis.getValueAtPercentile(50),
            lagMillis.getValueAtPercentile(99),
            lagMillis.getMaxValue());
    output.printResult(
        report,
        "%,d changes, %,.0f a second; lag p50 %d ms, p99 %d ms, max %d ms%n"
            .formatted(
                changeCount,
                report.changesPerSecond,
                report.p50LagMillis,
                report.p99LagMillis,
                report.maxLagMillis));
  }
}
