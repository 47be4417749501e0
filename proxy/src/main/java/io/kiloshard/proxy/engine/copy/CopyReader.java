package io.kiloshard.proxy.engine.copy;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Collects the client's CopyData payloads, which may end anywhere, into batches of whole rows. */
final class CopyReader {
  /**
   * Rows of the input.
   *
   * @param bounds the start and the end offset of each row in {@code data}
   * @param lineNumbers the number of each row's last line in the input
   */
  record Batch(byte[] data, int[] bounds, long[] lineNumbers, boolean isLast) {
    int getRowCount() {
      return bounds.length / 2;
    }

    int getStart(int rowIndex) {
      return bounds[2 * rowIndex];
    }

    int getEnd(int rowIndex) {
      return bounds[2 * rowIndex + 1];
    }

    Batch sliceRows(int startRow, int endRow) {
      return new Batch(
          data,
          Arrays.copyOfRange(bounds, 2 * startRow, 2 * endRow),
          Arrays.copyOfRange(lineNumbers, startRow, endRow),
          isLast);
    }
  }

  private static final int MAX_ROW_BYTES = 16 << 20;

  private final Supplier<CompletableFuture<byte @Nullable []>> input;
  private final CopyCodec codec;
  private final Table table;
  private final int batchBytes;
  private byte[] data = new byte[0];
  private int length;
  private long lineCount;
  private boolean isAtEnd;

  CopyReader(
      Supplier<CompletableFuture<byte @Nullable []>> input,
      CopyCodec codec,
      Table table,
      int batchBytes) {
    this.table = table;
    this.input = input;
    this.codec = codec;
    this.batchBytes = batchBytes;
  }

  CompletableFuture<Batch> readBatch() {
    var filled = new CompletableFuture<Integer>();
    // An incomplete row is scanned again, so doubling keeps the work for a long row linear.
    fillBuffer(Math.max(batchBytes, 2 * length), filled);
    return filled.thenApply(this::splitBatch);
  }

  /** Keeps a read that is in progress from asking the session for more input. */
  void stopReading() {
    isAtEnd = true;
  }

  private void fillBuffer(int targetLength, CompletableFuture<Integer> filled) {
    while (length < targetLength && !isAtEnd) {
      CompletableFuture<Void> appended = input.get().thenAccept(this::appendPayload);
      if (!appended.isDone() || appended.isCompletedExceptionally()) {
        appended.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                fillBuffer(targetLength, filled);
              } else {
                filled.completeExceptionally(failure);
              }
            });
        return;
      }
    }
    filled.complete(length);
  }

  private void appendPayload(byte @Nullable [] payload) {
    if (payload == null) {
      isAtEnd = true;
      return;
    }
    if (payload.length > data.length - length) {
      data = Arrays.copyOf(data, Math.max(length + payload.length, 2 * length));
    }
    System.arraycopy(payload, 0, data, length, payload.length);
    length += payload.length;
  }

  private Batch splitBatch(int end) {
    var bounds = IntStream.builder();
    var lineNumbers = LongStream.builder();
    int usedBytes;
    try {
      usedBytes =
          codec.splitRows(
              data,
              end,
              isAtEnd,
              (rowStart, rowEnd) -> {
                bounds.add(rowStart).add(rowEnd);
                lineCount += codec.countLines(data, rowStart, rowEnd);
                lineNumbers.add(lineCount);
              });
    } catch (SqlException error) {
      throw CopyErrors.addLine(error, table, lineCount + 1);
    }
    if (end - usedBytes > MAX_ROW_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a COPY row exceeds the limit of " + MAX_ROW_BYTES + " bytes");
    }
    var batch = new Batch(data, bounds.build().toArray(), lineNumbers.build().toArray(), isAtEnd);
    // The next batch is probably as large, and so needs no larger buffer.
    byte[] next = new byte[isAtEnd ? end - usedBytes : end + end / 8];
    length = end - usedBytes;
    System.arraycopy(data, usedBytes, next, 0, length);
    data = next;
    return batch;
  }
}
