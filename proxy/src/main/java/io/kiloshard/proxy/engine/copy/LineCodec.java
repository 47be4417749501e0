package io.kiloshard.proxy.engine.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.sql.copy.CopyOptions;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What the text and CSV formats share: lines of delimited fields, and the end-of-data marker. */
abstract sealed class LineCodec implements CopyCodec permits TextCodec, CsvCodec {
  private enum LineEnding {
    LF,
    CR,
    CRLF
  }

  protected final byte delimiter;
  private final byte[] nullText;
  private final boolean hasEndMarker;

  /** As in PostgreSQL, the first line decides the ending of all lines. */
  private @Nullable LineEnding lineEnding;

  private boolean isAfterEndMarker;

  LineCodec(CopyOptions options, boolean hasEndMarker) {
    this.hasEndMarker = hasEndMarker;
    delimiter = (byte) options.delimiter();
    nullText = options.nullText().getBytes(UTF_8);
  }

  /**
   * Returns the offset of the first separator that is neither quoted nor escaped. Without one, it
   * returns {@code end}, or {@code end + 1} if the data ends inside a quotation or an escape.
   */
  protected abstract int findSeparator(
      byte[] data, int start, int end, byte separator, byte otherSeparator);

  /** Returns the end of a last line that stops inside a quotation or an escape. */
  protected abstract int finishIncompleteLine(int end);

  protected abstract byte[] decodeValue(byte[] data, int start, int end);

  protected abstract void writeValue(
      ByteBuf output, byte[] data, int start, int end, boolean forceQuote);

  @Override
  public int splitRows(byte[] data, int end, boolean isLast, RowConsumer consumer) {
    int start = 0;
    while (start < end && !isAfterEndMarker) {
      boolean startsWithMarker = hasEndMarker && isEndMarker(data, start, Math.min(start + 2, end));
      if (startsWithMarker && (start + 2 == end || isLineBreak(data[start + 2]))) {
        isAfterEndMarker = isLast || start + 2 < end;
        break;
      }
      int lineEnd = findSeparator(data, start, end, (byte) '\n', (byte) '\r');
      if (!isLast && (lineEnd >= end || lineEnd == end - 1 && data[lineEnd] == '\r')) {
        break;
      }
      int nextStart = lineEnd >= end ? end : skipLineEnding(data, lineEnd, end);
      consumer.acceptRow(start, lineEnd > end ? finishIncompleteLine(end) : lineEnd);
      start = nextStart;
    }
    return isAfterEndMarker ? end : start;
  }

  @Override
  public byte @Nullable [] readField(byte[] data, int start, int end, int fieldIndex) {
    int fieldStart = findFieldStart(data, start, end, fieldIndex);
    if (fieldStart > end) {
      throw CopyCodec.createMissingFieldError(fieldIndex);
    }
    int fieldEnd = findFieldEnd(data, fieldStart, end);
    return isNull(data, fieldStart, fieldEnd) ? null : decodeValue(data, fieldStart, fieldEnd);
  }

  @Override
  public boolean hasExtraFields(byte[] data, int start, int end, int fieldCount) {
    return findFieldStart(data, start, end, fieldCount) <= end;
  }

  /** Returns an offset beyond {@code end} if the row has too few fields. */
  int findFieldStart(byte[] data, int start, int end, int fieldIndex) {
    int offset = start;
    for (int index = 0; index < fieldIndex && offset <= end; index++) {
      offset = findFieldEnd(data, offset, end) + 1;
    }
    return offset;
  }

  int findFieldEnd(byte[] data, int fieldStart, int end) {
    return findSeparator(data, fieldStart, end, delimiter, delimiter);
  }

  boolean isNull(byte[] data, int start, int end) {
    return Arrays.equals(data, start, end, nullText, 0, nullText.length);
  }

  @Override
  public void writeExtendedRow(
      ByteBuf output, byte[][] leadingValues, byte[] data, int start, int end) {
    for (byte[] value : leadingValues) {
      if (value == null) {
        output.writeBytes(nullText);
      } else {
        writeValue(output, value, 0, value.length, false);
      }
      output.writeByte(delimiter);
    }
    output.writeBytes(data, start, end - start).writeByte('\n');
  }

  @Override
  public void writeRow(ByteBuf output, byte[] data, int rowOffset, boolean[] forceQuote) {
    int end = rowOffset + DataRows.HEADER_BYTES;
    for (int index = 0; index < forceQuote.length; index++) {
      if (index > 0) {
        output.writeByte(delimiter);
      }
      int length = DataRows.getInt(data, end);
      int start = end + Integer.BYTES;
      end = start + Math.max(length, 0);
      if (length < 0) {
        output.writeBytes(nullText);
      } else {
        boolean resemblesMarker = forceQuote.length == 1 && isEndMarker(data, start, end);
        writeValue(output, data, start, end, forceQuote[index] || resemblesMarker);
      }
    }
    output.writeByte('\n');
  }

  protected static boolean isLineBreak(byte character) {
    return character == '\n' || character == '\r';
  }

  private static boolean isEndMarker(byte[] data, int start, int end) {
    return end - start == 2 && data[start] == '\\' && data[start + 1] == '.';
  }

  private int skipLineEnding(byte[] data, int offset, int end) {
    LineEnding actual = LineEnding.LF;
    if (data[offset] == '\r') {
      actual = offset + 1 < end && data[offset + 1] == '\n' ? LineEnding.CRLF : LineEnding.CR;
    }
    if (lineEnding != null && lineEnding != actual) {
      throw CopyCodec.createFormatError(
              "found line ending " + actual + " in data whose first line ends with " + lineEnding)
          .withHint("Escape or quote line breaks inside values.");
    }
    lineEnding = actual;
    return offset + (actual == LineEnding.CRLF ? 2 : 1);
  }
}
