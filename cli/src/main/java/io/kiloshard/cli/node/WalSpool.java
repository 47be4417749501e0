package io.kiloshard.cli.node;

import io.kiloshard.core.backup.WalFiles;
import io.kiloshard.core.backup.WalSegment;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.postgres.Queries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/**
 * Copies each WAL segment that a primary completes to a local directory, in the background. Its
 * temporary slot retains only the segments that it has yet to copy.
 */
final class WalSpool implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Connection connection;
  private final PostgresInstallation installation;
  private final Path directory;
  private final String slotName;
  private final FutureTask<Void> copier = new FutureTask<>(this::copyUntilStopped);
  private volatile WalSegment nextSegment;
  private volatile boolean isStopped;

  /**
   * Starts at the primary's last checkpoint, which must be on its current timeline. No other caller
   * may use {@code connection}.
   */
  WalSpool(Connection connection, PostgresInstallation installation, Path directory)
      throws IOException, SQLException {
    this.connection = connection;
    this.installation = installation;
    this.directory = directory;
    DurableFiles.deleteTree(directory);
    installation.createPrivateDirectory(directory);
    slotName =
        Queries.queryValue(connection, String.class, "SELECT 'rebuild_' || pg_backend_pid()");
    nextSegment =
        WalFiles.querySegment(
            connection,
            "(pg_create_physical_replication_slot('%s', true, true)).lsn + 1".formatted(slotName));
    String listHistories = "SELECT name FROM pg_ls_waldir() WHERE name LIKE '%.history'";
    for (String name : Queries.queryColumn(connection, String.class, listHistories)) {
      copyFile(name);
    }
    Thread.ofVirtual().name("wal-spool").start(copier);
  }

  /** Returns the position at which the first segment that has not been copied starts. */
  long getEndLsn() {
    return nextSegment.getStartLsn();
  }

  /** Waits until the WAL before {@code lsn}, whose segment must be complete, has been copied. */
  void waitForLsn(long lsn) throws IOException, InterruptedException {
    while (getEndLsn() < lsn) {
      if (copier.isDone()) {
        stopCopying();
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Moves the copied files to {@code walDirectory}, which must be on the same file system. */
  void moveFiles(Path walDirectory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        if (!file.getFileName().toString().startsWith(".")) {
          Files.move(
              file, walDirectory.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
        }
      }
    }
    DurableFiles.syncPath(walDirectory);
  }

  /** Throws if the copying has failed. */
  void stopCopying() throws IOException, InterruptedException {
    isStopped = true;
    try {
      copier.get();
    } catch (ExecutionException e) {
      throw new IOException(
          "cannot copy the WAL segment " + nextSegment.formatName(), e.getCause());
    }
  }

  /** Makes the slot {@code name} retain the WAL after the copied segments, unless it is in use. */
  void replaceSlot(String name) throws SQLException {
    Queries.execute(
        connection,
        """
        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND NOT active;
        SELECT pg_copy_physical_replication_slot(?, ?, false)
         WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ?)
        """,
        name,
        slotName,
        name,
        name);
  }

  @Override
  public void close() throws IOException {
    isStopped = true;
    copier.cancel(true);
    DurableFiles.deleteTree(directory);
  }

  private Void copyUntilStopped() throws IOException, SQLException, InterruptedException {
    while (!isStopped) {
      long flushLsn =
          Queries.queryValue(
              connection, Long.class, "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint");
      if (flushLsn < getEndLsn() + nextSegment.size()) {
        Thread.sleep(POLL_INTERVAL);
      } else {
        copyFile(nextSegment.formatName());
        nextSegment =
            new WalSegment(nextSegment.timeline(), nextSegment.number() + 1, nextSegment.size());
        Queries.execute(
            connection,
            "SELECT pg_replication_slot_advance(?, '0/0'::pg_lsn + ?::bigint)",
            slotName,
            getEndLsn());
      }
    }
    return null;
  }

  private void copyFile(String name) throws IOException, SQLException {
    installation.writePrivateFile(
        directory.resolve(name), WalFiles.readFile(connection, name, 0, nextSegment.size()));
  }
}
