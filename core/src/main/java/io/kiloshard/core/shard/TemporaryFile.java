package io.kiloshard.core.shard;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An append-only file within the quota of a {@link SpoolFile.Storage}. On Unix it is unlinked at
 * once, so a crash leaves nothing behind. Its methods block. Only reads may overlap other calls.
 */
public final class TemporaryFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TemporaryFile.class);

  /** Shards may share the file system. */
  private static final long MIN_FREE_BYTES = 2L << 30;

  private final SpoolFile.Storage storage;
  private final FileStore fileStore;
  private final FileChannel channel;
  private long size;

  public TemporaryFile(SpoolFile.Storage storage) throws IOException {
    this.storage = storage;
    fileStore = Files.getFileStore(Files.createDirectories(storage.directory()));
    channel =
        FileChannel.open(
            Files.createTempFile(storage.directory(), "spool", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  public long getSize() {
    return size;
  }

  /** Returns false, with the size unchanged, if the quota or the file system has no space. */
  public boolean tryAppend(byte[] bytes, int offset, int length) throws IOException {
    long unusedBytes = length;
    try {
      if (storage.remainingBytes().addAndGet(-length) < 0
          || fileStore.getUsableSpace() <= MIN_FREE_BYTES) {
        return false;
      }
      ByteBuffer data = ByteBuffer.wrap(bytes, offset, length).slice();
      while (data.hasRemaining()) {
        channel.write(data, size + data.position());
      }
      size += length;
      unusedBytes = 0;
      return true;
    } finally {
      storage.remainingBytes().addAndGet(unusedBytes);
    }
  }

  public byte[] readBytes(long position, int length) throws IOException {
    ByteBuffer data = ByteBuffer.allocate(length);
    while (data.hasRemaining()) {
      if (channel.read(data, position + data.position()) < 0) {
        throw new EOFException(
            "the temporary file is shorter than " + (position + length) + " bytes");
      }
    }
    return data.array();
  }

  /** Deletes the file, and returns its space to the quota. */
  @Override
  public void close() {
    storage.remainingBytes().addAndGet(size);
    size = 0;
    try {
      channel.close();
    } catch (IOException e) {
      LOG.warn("Cannot close a temporary file: {}", e.toString());
    }
  }
}
