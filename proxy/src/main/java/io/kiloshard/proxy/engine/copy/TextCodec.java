package io.kiloshard.proxy.engine.copy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kiloshard.sql.copy.CopyOptions;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** COPY's text format, in which a backslash escapes special characters. */
final class TextCodec extends LineCodec {
  /** The escape letters of the consecutive control characters from backspace to carriage return. */
  private static final String CONTROL_LETTERS = "btnvfr";

  private static final byte BACKSLASH = '\\';

  /** A NULL marker that no written value equals. No delimiter can be a lowercase letter. */
  static final String DISTINCT_NULL_TEXT = "\\z";

  private static final byte[] DISTINCT_NULL_BYTES = DISTINCT_NULL_TEXT.getBytes(US_ASCII);

  TextCodec(CopyOptions options) {
    super(options, /* hasEndMarker= */ true);
  }

  @Override
  protected int findSeparator(
      byte[] data, int start, int end, byte separator, byte otherSeparator) {
    int offset = SpecialBytes.findFirst(data, start, end, separator, BACKSLASH);
    for (;
        offset < end;
        offset = SpecialBytes.findFirst(data, offset + 1, end, separator, BACKSLASH)) {
      byte character = data[offset];
      if (character == separator || character == otherSeparator) {
        break;
      }
      // Before version 18, a shard would take such a marker for the end of its part of the rows.
      if (character == '\\' && ++offset < end && data[offset] == '.') {
        throw CopyCodec.createFormatError("end-of-copy marker is not alone on its line");
      }
    }
    return offset;
  }

  /**
   * As {@link #writeExtendedRow}, for a reader whose NULL marker is {@link #DISTINCT_NULL_TEXT}.
   */
  void writeWithDistinctNulls(
      ByteBuf output, byte[][] leadingValues, byte[] data, int start, int end) {
    for (byte[] value : leadingValues) {
      if (value == null) {
        output.writeBytes(DISTINCT_NULL_BYTES);
      } else {
        writeValue(output, value, 0, value.length, false);
      }
      output.writeByte(delimiter);
    }
    for (int fieldStart = start; fieldStart <= end; ) {
      int fieldEnd = findFieldEnd(data, fieldStart, end);
      if (isNull(data, fieldStart, fieldEnd)) {
        output.writeBytes(DISTINCT_NULL_BYTES);
      } else {
        byte[] value = decodeValue(data, fieldStart, fieldEnd);
        writeValue(output, value, 0, value.length, false);
      }
      output.writeByte(fieldEnd < end ? delimiter : '\n');
      fieldStart = fieldEnd + 1;
    }
  }

  /** PostgreSQL ignores a backslash at the end of the input. */
  @Override
  protected int finishIncompleteLine(int end) {
    return end - 1;
  }

  @Override
  protected byte[] decodeValue(byte[] data, int start, int end) {
    byte[] value = new byte[end - start];
    int length = 0;
    int offset = start;
    while (offset < end) {
      int character = data[offset++];
      if (character == '\\') {
        boolean isHex =
            data[offset] == 'x' && offset + 1 < end && Character.digit(data[offset + 1], 16) >= 0;
        int radix = isHex ? 16 : 8;
        int digitsEnd = Math.min(offset + 3, end);
        offset += isHex ? 1 : 0;
        if (Character.digit(data[offset], radix) < 0) {
          int controlIndex = CONTROL_LETTERS.indexOf(data[offset]);
          character = controlIndex < 0 ? data[offset] : '\b' + controlIndex;
          offset++;
        } else {
          for (character = 0;
              offset < digitsEnd && Character.digit(data[offset], radix) >= 0;
              offset++) {
            character = character * radix + Character.digit(data[offset], radix);
          }
        }
      }
      value[length++] = (byte) character;
    }
    return length == value.length ? value : Arrays.copyOf(value, length);
  }

  @Override
  protected void writeValue(ByteBuf output, byte[] data, int start, int end, boolean forceQuote) {
    for (int offset = start; offset < end; ) {
      int specialOffset = SpecialBytes.findFirst(data, offset, end, delimiter, BACKSLASH);
      output.writeBytes(data, offset, specialOffset - offset);
      if (specialOffset == end) {
        return;
      }
      byte character = data[specialOffset];
      offset = specialOffset + 1;
      if (character >= '\b' && character <= '\r') {
        output.writeByte('\\').writeByte(CONTROL_LETTERS.charAt(character - '\b'));
      } else if (character == '\\' || character == delimiter) {
        output.writeByte('\\').writeByte(character);
      } else {
        output.writeByte(character);
      }
    }
  }
}
