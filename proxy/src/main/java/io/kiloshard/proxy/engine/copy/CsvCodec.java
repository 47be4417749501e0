package io.kiloshard.proxy.engine.copy;

import io.kiloshard.sql.copy.CopyOptions;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** COPY's CSV format. As in PostgreSQL, a quotation may start anywhere in a field. */
final class CsvCodec extends LineCodec {
  private final byte quote;
  private final byte escape;

  CsvCodec(CopyOptions options, int serverMajorVersion) {
    // PostgreSQL 18 reads the end-of-data marker in CSV as a row.
    super(options, /* hasEndMarker= */ serverMajorVersion < 18);
    quote = (byte) options.quote();
    escape = (byte) options.escape();
  }

  @Override
  protected int findSeparator(
      byte[] data, int start, int end, byte separator, byte otherSeparator) {
    boolean isQuoted = false;
    for (int offset = start; offset < end; offset++) {
      offset = SpecialBytes.findFirst(data, offset, end, quote, isQuoted ? escape : separator);
      if (offset == end) {
        break;
      }
      byte character = data[offset];
      if (isQuoted && isEscapeSequence(data, offset, end)) {
        offset++;
      } else if (character == quote) {
        isQuoted = !isQuoted;
      } else if (!isQuoted && (character == separator || character == otherSeparator)) {
        return offset;
      }
    }
    return isQuoted ? end + 1 : end;
  }

  @Override
  protected int finishIncompleteLine(int end) {
    throw CopyCodec.createFormatError("unterminated CSV quoted field");
  }

  @Override
  protected byte[] decodeValue(byte[] data, int start, int end) {
    byte[] value = new byte[end - start];
    int length = 0;
    boolean isQuoted = false;
    for (int offset = start; offset < end; offset++) {
      if (isQuoted && isEscapeSequence(data, offset, end)) {
        value[length++] = data[++offset];
      } else if (data[offset] == quote) {
        isQuoted = !isQuoted;
      } else {
        value[length++] = data[offset];
      }
    }
    return length == value.length ? value : Arrays.copyOf(value, length);
  }

  @Override
  protected void writeValue(ByteBuf output, byte[] data, int start, int end, boolean forceQuote) {
    if (!forceQuote && !needsQuotes(data, start, end)) {
      output.writeBytes(data, start, end - start);
      return;
    }
    output.writeByte(quote);
    for (int offset = start; offset < end; offset++) {
      byte character = data[offset];
      if (character == quote || character == escape) {
        output.writeByte(escape);
      }
      output.writeByte(character);
    }
    output.writeByte(quote);
  }

  @Override
  public int countLines(byte[] data, int start, int end) {
    int lineCount = 1;
    for (int offset = start;
        (offset = SpecialBytes.findFirst(data, offset, end, (byte) '\n', (byte) '\n')) < end;
        offset++) {
      lineCount += data[offset] == '\n' ? 1 : 0;
    }
    return lineCount;
  }

  private boolean needsQuotes(byte[] data, int start, int end) {
    for (int offset = start;
        (offset = SpecialBytes.findFirst(data, offset, end, delimiter, quote)) < end;
        offset++) {
      if (data[offset] == delimiter || data[offset] == quote || isLineBreak(data[offset])) {
        return true;
      }
    }
    return isNull(data, start, end);
  }

  private boolean isEscapeSequence(byte[] data, int offset, int end) {
    return data[offset] == escape
        && offset + 1 < end
        && (data[offset + 1] == escape || data[offset + 1] == quote);
  }
}
