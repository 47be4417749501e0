package io.kiloshard.controller.state;

import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's copy of a record, for the loss of ZooKeeper's data. A failure of the disk is only
 * logged, because it must not stop the controller. Thread-safe.
 */
public final class RecordCopy<T> {
  private static final Logger LOG = LoggerFactory.getLogger(RecordCopy.class);

  private final Path directory;
  private final Path file;
  private final Class<T> type;
  private final BinaryOperator<T> merger;
  private @Nullable T lastValue;
  private boolean isWriteFailing;

  /**
   * Creates the copy {@code fileName} in {@code directory}.
   *
   * @param merger returns what to save, given the saved value and the one in ZooKeeper
   */
  public RecordCopy(Path directory, String fileName, Class<T> type, BinaryOperator<T> merger) {
    this.directory = directory;
    this.file = directory.resolve(fileName);
    this.type = type;
    this.merger = merger;
  }

  /** Returns nothing for an absent or damaged file. */
  public Optional<T> readValue() {
    try {
      return Files.exists(file)
          ? Optional.of(Json.decode(Files.readAllBytes(file), type))
          : Optional.empty();
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Ignoring the unreadable {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  /** Does nothing if {@code value} equals that of the last successful call. */
  public synchronized void saveValue(T value) {
    if (value.equals(lastValue)) {
      return;
    }
    try {
      T merged = readValue().map(saved -> merger.apply(saved, value)).orElse(value);
      Files.createDirectories(directory);
      DurableFiles.writeAtomically(file, Json.encode(merged));
      lastValue = value;
      isWriteFailing = false;
    } catch (IOException e) {
      if (!isWriteFailing) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
      isWriteFailing = true;
    }
  }
}
