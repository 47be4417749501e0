package io.kiloshard.proxy.engine.copy;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.copy.CopyOptions;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * One COPY data format. The proxy only finds row boundaries and decodes the fields that route a
 * row; shards parse the rest. An instance reads one stream.
 */
interface CopyCodec {
  /** Receives a row, without its line ending. */
  interface RowConsumer {
    void acceptRow(int start, int end);
  }

  static CopyCodec createCodec(CopyOptions options, int serverMajorVersion) {
    return switch (options.format()) {
      case TEXT -> new TextCodec(options);
      case CSV -> new CsvCodec(options, serverMajorVersion);
      case BINARY -> new BinaryCodec();
    };
  }

  static SqlException createFormatError(String message) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }

  static SqlException createMissingFieldError(int fieldIndex) {
    return createFormatError("missing data for column " + (fieldIndex + 1));
  }

  /**
   * Passes each complete row to {@code consumer}, and returns the offset of the first unused byte.
   *
   * @param isLast whether the stream ends at {@code end}
   */
  int splitRows(byte[] data, int end, boolean isLast, RowConsumer consumer);

  /** Returns the decoded value of one field of a row, or null for NULL. */
  byte @Nullable [] readField(byte[] data, int start, int end, int fieldIndex);

  /** Tests whether a row has more than {@code fieldCount} fields. */
  boolean hasExtraFields(byte[] data, int start, int end, int fieldCount);

  /** Writes what precedes the first row of a stream. */
  default void writeSignature(ByteBuf output) {}

  /** Writes what follows the last row of a stream. */
  default void writeTrailer(ByteBuf output) {}

  /** Writes a row of the input with {@code leadingValues} before its own fields. */
  void writeExtendedRow(ByteBuf output, byte[][] leadingValues, byte[] data, int start, int end);

  /**
   * Writes the DataRow message at {@code rowOffset}. CSV quotes the columns set in {@code
   * forceQuote}.
   */
  void writeRow(ByteBuf output, byte[] data, int rowOffset, boolean[] forceQuote);

  /** Returns by how much a row advances the line number in PostgreSQL's error context. */
  default int countLines(byte[] data, int start, int end) {
    return 1;
  }
}
