package io.kiloshard.core.shard;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A queue of row batches in a temporary file. Its methods block, and must not overlap. */
public final class SpoolFile {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolFile.class);

  /** What all files of a node share. */
  public record Storage(Path directory, AtomicLong remainingBytes) {}

  private record Entry(long position, int length, int rowCount) {}

  private final Storage storage;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private @Nullable TemporaryFile file;

  public SpoolFile(Storage storage) {
    this.storage = storage;
  }

  /** Does not block. */
  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns false, with the queue unchanged, if there is no space for {@code rows}. */
  public boolean tryAppend(RowBatch rows) {
    try {
      if (file == null) {
        file = new TemporaryFile(storage);
      }
      long position = file.getSize();
      if (file.tryAppend(rows.data(), rows.offset(), rows.length())) {
        return entries.add(new Entry(position, rows.length(), rows.rowCount()));
      }
    } catch (IOException e) {
      LOG.warn("Cannot spool a result in {}: {}", storage.directory(), e.toString());
    }
    if (entries.isEmpty()) {
      clear();
    }
    return false;
  }

  public RowBatch removeBatch() {
    Entry entry = entries.remove();
    byte[] data;
    try {
      data = Objects.requireNonNull(file).readBytes(entry.position(), entry.length());
    } catch (IOException e) {
      clear();
      throw new UncheckedIOException(e);
    }
    if (entries.isEmpty()) {
      clear();
    }
    return new RowBatch(data, 0, entry.length(), entry.rowCount());
  }

  /** Deletes the file. */
  public void clear() {
    entries.clear();
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
