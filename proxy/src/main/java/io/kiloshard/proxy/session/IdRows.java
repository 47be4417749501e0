package io.kiloshard.proxy.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.DataRows;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** Encodes the result of {@code kiloshard.next_ids}, one bounded batch at a time. */
final class IdRows implements Result.Continuation {
  private static final int BATCH_ROW_COUNT = 8192;
  private static final int VALUE_OFFSET = DataRows.HEADER_BYTES + Integer.BYTES;
  private static final int MAX_DIGIT_COUNT = 19;

  private final long[] ids;
  private final boolean isBinary;
  private int nextIndex;

  IdRows(long[] ids, short format) {
    this.ids = ids;
    isBinary = format == Parameters.BINARY_FORMAT;
  }

  Result readBatch() {
    int rowCount = Math.min(BATCH_ROW_COUNT, ids.length - nextIndex);
    byte[] data = new byte[rowCount * (VALUE_OFFSET + (isBinary ? Long.BYTES : MAX_DIGIT_COUNT))];
    ByteBuffer output = ByteBuffer.wrap(data);
    for (int index = 0; index < rowCount; index++) {
      int rowOffset = output.position();
      output.position(rowOffset + DataRows.HEADER_BYTES);
      long id = ids[nextIndex++];
      if (isBinary) {
        output.putInt(Long.BYTES).putLong(id);
      } else {
        byte[] digits = Long.toString(id).getBytes(UTF_8);
        output.putInt(digits.length).put(digits);
      }
      DataRows.writeHeader(data, rowOffset, output.position() - rowOffset, 1);
    }
    return new Result(
        new RowBatch(data, 0, output.position(), rowCount),
        "SELECT " + ids.length,
        nextIndex < ids.length ? this : null);
  }

  @Override
  public CompletableFuture<Result> fetchNext() {
    return completedFuture(readBatch());
  }

  @Override
  public CompletableFuture<Void> close() {
    return CompletableFuture.allOf();
  }
}
