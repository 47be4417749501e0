package io.kiloshard.replication.stream;

import io.kiloshard.core.shard.SpoolFile;
import io.kiloshard.core.shard.TemporaryFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An append-only sequence of {@link ChunkCodec} records, whose older part is in a file. */
final class RecordBuffer implements AutoCloseable {
  private static final int MAX_MEMORY_BYTES = 2 << 20;
  private static final int READ_BYTES = 256 << 10;

  private final SpoolFile.Storage storage;
  private final ByteBuf tail = Unpooled.buffer();
  private @Nullable TemporaryFile file;
  private long fileBytes;

  RecordBuffer(SpoolFile.Storage storage) {
    this.storage = storage;
  }

  long getSize() {
    return fileBytes + tail.writerIndex();
  }

  /** Returns the buffer to append one whole record to. */
  ByteBuf getOutput() {
    if (tail.writerIndex() >= MAX_MEMORY_BYTES) {
      try {
        file = file != null ? file : new TemporaryFile(storage);
        if (!file.tryAppend(ByteBufUtil.getBytes(tail), 0, tail.writerIndex())) {
          throw new IOException("no space in " + storage.directory() + " for decoded changes");
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      fileBytes = file.getSize();
      tail.clear();
    }
    return tail;
  }

  /** Passes each record between the two offsets to {@code visitor}, which must not keep it. */
  void visitRecords(long startOffset, long endOffset, Consumer<ByteBuf> visitor) {
    int minLength = READ_BYTES;
    for (long offset = startOffset; offset < endOffset; ) {
      ByteBuf block = readBlock(offset, (int) Math.min(minLength, endOffset - offset));
      while (block.isReadable(Integer.BYTES) && block.isReadable(peekLength(block))) {
        visitor.accept(block.readSlice(peekLength(block)));
      }
      offset += block.readerIndex();
      minLength = Math.max(READ_BYTES, block.isReadable(Integer.BYTES) ? peekLength(block) : 0);
    }
  }

  private static int peekLength(ByteBuf block) {
    return block.getInt(block.readerIndex());
  }

  /** No record lies partly in the file. */
  private ByteBuf readBlock(long offset, int maxLength) {
    if (file == null || offset >= fileBytes) {
      return tail.slice((int) (offset - fileBytes), maxLength);
    }
    try {
      return Unpooled.wrappedBuffer(
          file.readBytes(offset, (int) Math.min(maxLength, fileBytes - offset)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }
}
