package io.kiloshard.metadata;

import io.kiloshard.core.file.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** A member's ZooKeeper data directory. Only the read methods may run while ZooKeeper does. */
final class MemberStorage {
  private final Path directory;
  private final Path database;

  MemberStorage(Path directory) {
    this.directory = directory;
    this.database = directory.resolve("version-2");
  }

  synchronized LogPosition readPosition() throws IOException {
    Path epochFile = database.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME);
    File snapshot =
        Files.exists(epochFile) ? new FileSnap(database.toFile()).findMostRecentSnapshot() : null;
    if (snapshot == null) {
      return LogPosition.EMPTY;
    }
    try (var log = new FileTxnLog(database.toFile())) {
      long snapshotZxid = Util.getZxidFromName(snapshot.getName(), FileSnap.SNAPSHOT_FILE_PREFIX);
      long epoch = Long.parseLong(Files.readString(epochFile).strip());
      return new LogPosition(Math.max(epoch, 0), Math.max(snapshotZxid, log.getLastLoggedZxid()));
    }
  }

  /** Returns the highest epoch that this member has promised to a leader, or 0. */
  synchronized long readAcceptedEpoch() throws IOException {
    Path file = database.resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME);
    return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : 0;
  }

  /** Makes each quorum with this member choose an epoch above {@code epoch}. */
  synchronized void raiseAcceptedEpoch(long epoch) throws IOException {
    if (epoch > readAcceptedEpoch()) {
      DurableFiles.writeAtomically(
          database.resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME), Long.toString(epoch));
    }
  }

  /** Tests for an epoch that a forced start has set, and no leader has used. */
  synchronized boolean hasUnusedGeneration() throws IOException {
    long epoch = readAcceptedEpoch();
    return epoch > 0 && epoch % LogPosition.EPOCHS_PER_GENERATION == 0;
  }

  /** Lowers the accepted epoch to the current one, as an older disk would have it. */
  synchronized void resetAcceptedEpoch() throws IOException {
    DurableFiles.writeAtomically(
        database.resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME),
        Long.toString(readPosition().currentEpoch()));
  }

  /** Returns the snapshots, logs and epoch files as a ZIP archive. */
  synchronized byte[] readArchive() throws IOException {
    LogPosition position = readPosition();
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes);
        var files = Files.newDirectoryStream(database)) {
      for (Path file : files) {
        zip.putNextEntry(new ZipEntry(file.getFileName().toString()));
        Files.copy(file, zip);
      }
    }
    if (!position.equals(readPosition())) {
      throw new MetadataException("the log advanced while it was being copied");
    }
    return bytes.toByteArray();
  }

  /** Replaces the database. A crash leaves the old one, the new one or none, never a mixture. */
  synchronized void installArchive(byte[] archive) throws IOException {
    Path incoming = directory.resolve("incoming");
    Path replaced = directory.resolve("replaced");
    DurableFiles.deleteTree(incoming);
    DurableFiles.deleteTree(replaced);
    Files.createDirectories(incoming);
    try (var zip = new ZipInputStream(new ByteArrayInputStream(archive))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = incoming.resolve(Path.of(entry.getName()).getFileName());
        Files.copy(zip, file);
        DurableFiles.syncPath(file);
      }
    }
    DurableFiles.syncPath(incoming);
    if (Files.exists(database)) {
      Files.move(database, replaced, StandardCopyOption.ATOMIC_MOVE);
    }
    Files.move(incoming, database, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
  }

  /** ZooKeeper does not flush its first snapshot, but cannot read its log without it. */
  void syncNewestSnapshot() {
    try {
      File snapshot = new FileSnap(database.toFile()).findMostRecentSnapshot();
      if (snapshot != null) {
        DurableFiles.syncPath(snapshot.toPath());
        DurableFiles.syncPath(database);
        DurableFiles.syncPath(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets ZooKeeper vote with an empty database at its next start. */
  void permitEmptyStart() throws IOException {
    Files.write(directory.resolve("initialize"), new byte[0]);
  }
}
