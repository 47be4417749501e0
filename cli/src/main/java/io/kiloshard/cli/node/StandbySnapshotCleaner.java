package io.kiloshard.cli.node;

import io.kiloshard.core.replication.Replication;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * Deletes the old snapshot files of reads on a standby. Each session of an agent uses new names,
 * SQL cannot delete a file, and PostgreSQL empties the directory only when it starts. A read whose
 * file is missing runs on the primary.
 */
public final class StandbySnapshotCleaner {
  public static final Duration INTERVAL = Duration.ofSeconds(10);

  /** A statement imports its snapshot again for each of its rounds. */
  private static final Duration MAX_FILE_AGE = Duration.ofHours(1);

  /** The files of a primary have no second hyphen, and those of PostgreSQL another prefix. */
  private static final String FILE_GLOB = Replication.SNAPSHOT_FILE_PREFIX + "*-*";

  private StandbySnapshotCleaner() {}

  public static void deleteOldFiles(Path dataDirectory) throws IOException {
    Instant cutoff = Instant.now().minus(MAX_FILE_AGE);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(dataDirectory.resolve("pg_snapshots"), FILE_GLOB)) {
      for (Path file : files) {
        if (Files.getLastModifiedTime(file).toInstant().isBefore(cutoff)) {
          Files.delete(file);
        }
      }
    } catch (NoSuchFileException e) {
      // The server is starting, or its directory is being repaired.
    }
  }
}
