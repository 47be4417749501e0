package io.kiloshard.core.shard;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A queue of row batches in a temporary file. Its methods block, and must not overlap. */
public final class SpoolFile {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolFile.class);

  /** Shards may share the file system. */
  private static final long MIN_FREE_BYTES = 2L << 30;

  /** What all files of a node share. */
  public record Storage(Path directory, AtomicLong remainingBytes) {}

  private record Entry(long position, int length, int rowCount) {}

  private final Storage storage;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private @Nullable FileChannel file;
  private @Nullable FileStore fileStore;
  private long size;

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
      if (storage.remainingBytes().addAndGet(-rows.length()) >= 0 && hasFreeSpace()) {
        ByteBuffer data = ByteBuffer.wrap(rows.data(), rows.offset(), rows.length()).slice();
        while (data.hasRemaining()) {
          openFile().write(data, size + data.position());
        }
        entries.add(new Entry(size, rows.length(), rows.rowCount()));
        size += rows.length();
        return true;
      }
    } catch (IOException e) {
      LOG.warn("Cannot spool a result in {}: {}", storage.directory(), e.toString());
    }
    storage.remainingBytes().addAndGet(rows.length());
    return false;
  }

  public RowBatch removeBatch() {
    Entry entry = entries.remove();
    ByteBuffer data = ByteBuffer.allocate(entry.length());
    try {
      while (data.hasRemaining()) {
        if (openFile().read(data, entry.position() + data.position()) < 0) {
          throw new EOFException("the spool file is shorter than " + size + " bytes");
        }
      }
    } catch (IOException e) {
      clear();
      throw new UncheckedIOException(e);
    }
    if (entries.isEmpty()) {
      clear();
    }
    return new RowBatch(data.array(), 0, entry.length(), entry.rowCount());
  }

  /** Deletes the file. */
  public void clear() {
    if (file == null) {
      return;
    }
    entries.clear();
    storage.remainingBytes().addAndGet(size);
    size = 0;
    FileChannel opened = file;
    file = null;
    try (opened) {
      fileStore = null;
    } catch (IOException e) {
      LOG.warn("Cannot close a spool file: {}", e.toString());
    }
  }

  private boolean hasFreeSpace() throws IOException {
    if (fileStore == null) {
      fileStore = Files.getFileStore(Files.createDirectories(storage.directory()));
    }
    return fileStore.getUsableSpace() > MIN_FREE_BYTES;
  }

  /** On Unix the file is unlinked at once, so a crash leaves nothing behind. */
  private FileChannel openFile() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile(storage.directory(), "spool", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return file;
  }
}
