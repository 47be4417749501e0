package io.kiloshard.core.clock;

import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file with a time that a source has not reached. After all nodes have restarted, the wall clock
 * may be behind, and the shard with the highest timestamp may still be down.
 */
final class StoredTime {
  private static final Logger LOG = LoggerFactory.getLogger(StoredTime.class);
  private static final int FORMAT_VERSION = 1;
  private static final long LEAD_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Content(int formatVersion, long ceiling) {}

  private final Path file;
  private final long initialCeiling;
  private long ceiling;

  StoredTime(Path directory) {
    file = directory.resolve("time-ceiling.json");
    initialCeiling = readCeiling(file);
    ceiling = initialCeiling;
  }

  /** Returns the ceiling of the previous process, or 0. */
  long getInitialCeiling() {
    return initialCeiling;
  }

  /** Keeps the file well ahead of {@code time}. Blocks the caller. */
  void coverTime(long time) throws IOException {
    if (time > ceiling - LEAD_NANOS / 2) {
      DurableFiles.writeAtomically(
          file, Json.encode(new Content(FORMAT_VERSION, time + LEAD_NANOS)));
      ceiling = time + LEAD_NANOS;
    }
  }

  private static long readCeiling(Path file) {
    try {
      return Files.exists(file)
          ? Json.decode(Files.readAllBytes(file), Content.class).ceiling()
          : 0;
    } catch (IOException | RuntimeException e) {
      LOG.warn("Ignoring the unreadable {}: {}", file, e.toString());
      return 0;
    }
  }
}
