package io.kiloshard.id;

import io.kiloshard.core.config.ServerNumbers;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.Versioned;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the ceiling in ZooKeeper and the high-water mark in a local file. ZooKeeper alone is enough
 * for uniqueness, so a failure of the local disk is logged and does not stop the server.
 */
final class DurableCeilingStore implements CeilingStore {
  private static final Logger LOG = LoggerFactory.getLogger(DurableCeilingStore.class);

  private static final String RECORD_PREFIX = "id-ceilings/";
  private static final String MARK_FILE_NAME = "high-water-mark.json";
  private static final String NUMBER_FILE_NAME = "server-number";
  private static final String STOP_FILE_NAME = "stopped-holder";

  record HighWaterMark(int formatVersion, long ceilingMillis) {
    static final int FORMAT_VERSION = 1;

    HighWaterMark {
      Json.checkFormatVersion("the ID high-water mark", formatVersion, FORMAT_VERSION);
    }
  }

  private final MetadataStore metadata;
  private final int serverNumber;
  private final ServerNumberCheck numberCheck;
  private final String recordPath;
  private final Path dataDirectory;
  private final Path markFile;
  private boolean writeFailing;
  private boolean isNumberConfirmed;

  DurableCeilingStore(
      MetadataStore metadata, int serverNumber, Path dataDirectory, ServerNumberCheck numberCheck) {
    this.metadata = metadata;
    this.serverNumber = serverNumber;
    this.numberCheck = numberCheck;
    this.recordPath = RECORD_PREFIX + serverNumber;
    this.dataDirectory = dataDirectory;
    this.markFile = dataDirectory.resolve(MARK_FILE_NAME);
  }

  static void writeMarkFile(Path directory, long ceilingMillis) throws IOException {
    DurableFiles.writeAtomically(
        Files.createDirectories(directory).resolve(MARK_FILE_NAME),
        Json.encode(new HighWaterMark(HighWaterMark.FORMAT_VERSION, ceilingMillis)));
  }

  /** Fails if the mark in {@code directory} belongs to another server number. */
  static void claimDirectory(Path directory, int serverNumber) {
    Path file = directory.resolve(NUMBER_FILE_NAME);
    try {
      if (!ServerNumbers.checkStoredNumber(file, serverNumber)) {
        Files.createDirectories(directory);
        DurableFiles.writeAtomically(file, Integer.toString(serverNumber));
      }
    } catch (IOException e) {
      LOG.warn("Cannot record the server number in {}: {}", file, e.toString());
    }
  }

  static long readGeneration(MetadataStore metadata, int serverNumber) {
    return metadata
        .readRecord(RECORD_PREFIX + serverNumber, Ceiling.class)
        .orElse(ABSENT)
        .value()
        .generation();
  }

  @Override
  public Versioned<Ceiling> readCeiling() {
    return metadata.readRecord(recordPath, Ceiling.class).orElse(ABSENT);
  }

  @Override
  public boolean replaceCeiling(Ceiling ceiling, int expectedVersion) {
    boolean isStored;
    if (expectedVersion == ABSENT.version()) {
      numberCheck.claimNumber();
      isStored = metadata.createRecord(recordPath, ceiling);
    } else {
      isStored = metadata.replaceRecord(recordPath, ceiling, expectedVersion);
    }
    if (isStored && !isNumberConfirmed) {
      isNumberConfirmed = true;
      confirmNumber();
    }
    return isStored;
  }

  /** A loss of the ceiling must not make a server that has had a lease count as a new one. */
  private void confirmNumber() {
    try {
      ServerNumberCheck.confirmNumber(dataDirectory, serverNumber);
    } catch (IOException e) {
      LOG.warn("Cannot confirm the server number in {}: {}", dataDirectory, e.toString());
    }
  }

  @Override
  public boolean hasStopped(long token) {
    try {
      return Files.readString(dataDirectory.resolve(STOP_FILE_NAME)).equals(Long.toString(token));
    } catch (IOException e) {
      return false;
    }
  }

  /** Records that the holder with {@code token} issues no more IDs. */
  void recordStop(long token) {
    Path file = dataDirectory.resolve(STOP_FILE_NAME);
    try {
      DurableFiles.writeAtomically(file, Long.toString(token));
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  @Override
  public long readHighWaterMark() {
    try {
      return Files.exists(markFile)
          ? Json.decode(Files.readAllBytes(markFile), HighWaterMark.class).ceilingMillis()
          : 0;
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Ignoring the unreadable {}: {}", markFile, e.toString());
      return 0;
    }
  }

  @Override
  public void writeHighWaterMark(long ceilingMillis) {
    try {
      writeMarkFile(dataDirectory, ceilingMillis);
      writeFailing = false;
    } catch (IOException e) {
      if (!writeFailing) {
        LOG.warn("Cannot write {}: {}", markFile, e.toString());
      }
      writeFailing = true;
    }
  }
}
