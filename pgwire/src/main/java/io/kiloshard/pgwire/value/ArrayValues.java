package io.kiloshard.pgwire.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kiloshard.core.catalog.TypeOids;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Splits a one-dimensional array value, as in {@code key = ANY($1)}, into its elements. */
public final class ArrayValues {
  private static final int BINARY_HEADER_BYTES = 20;

  private ArrayValues() {}

  /** Returns the element type of an array that can hold shard keys, or 0 for any other type. */
  public static int getElementType(int arrayTypeOid) {
    return switch (arrayTypeOid) {
      case TypeOids.INT2_ARRAY -> TypeOids.INT2;
      case TypeOids.INT4_ARRAY -> TypeOids.INT4;
      case TypeOids.INT8_ARRAY -> TypeOids.INT8;
      case TypeOids.NUMERIC_ARRAY -> TypeOids.NUMERIC;
      case TypeOids.TEXT_ARRAY, TypeOids.VARCHAR_ARRAY -> TypeOids.TEXT;
      case TypeOids.UUID_ARRAY -> TypeOids.UUID;
      case TypeOids.UNKNOWN -> TypeOids.UNKNOWN;
      default -> 0;
    };
  }

  /**
   * Returns the elements that are not NULL, each in the array's format. Returns null if the value
   * is malformed or has several dimensions, or if its text has explicit bounds or unquoted escapes.
   */
  public static @Nullable List<byte[]> decodeElements(boolean binary, byte[] value) {
    return binary ? decodeBinary(value) : decodeText(value);
  }

  /** Returns {@code array}, which {@link #decodeElements} accepts, with other elements. */
  public static byte[] replaceElements(boolean binary, byte[] array, List<byte[]> elements) {
    return binary ? encodeBinary(array, elements) : encodeText(elements);
  }

  private static byte[] encodeBinary(byte[] array, List<byte[]> elements) {
    int byteCount =
        BINARY_HEADER_BYTES
            + elements.stream().mapToInt(element -> Integer.BYTES + element.length).sum();
    // The header has the dimension count, flags and element type, then the length and lower bound.
    var output =
        ByteBuffer.allocate(byteCount)
            .put(array, 0, 3 * Integer.BYTES)
            .putInt(elements.size())
            .putInt(1);
    elements.forEach(element -> output.putInt(element.length).put(element));
    return output.array();
  }

  /** Returns the text form of an array of {@code elements}. */
  public static byte[] encodeText(List<byte[]> elements) {
    var text = new StringJoiner(",", "{", "}");
    for (byte[] element : elements) {
      text.add(
          '"' + new String(element, ISO_8859_1).replace("\\", "\\\\").replace("\"", "\\\"") + '"');
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  private static @Nullable List<byte[]> decodeBinary(byte[] value) {
    if (value.length < BINARY_HEADER_BYTES || DataRows.getInt(value, 0) != 1) {
      return null;
    }
    List<byte[]> elements = new ArrayList<>();
    int offset = BINARY_HEADER_BYTES;
    while (offset + Integer.BYTES <= value.length) {
      int length = DataRows.getInt(value, offset);
      offset += Integer.BYTES;
      if (length > value.length - offset) {
        return null;
      }
      if (length >= 0) {
        elements.add(Arrays.copyOfRange(value, offset, offset + length));
        offset += length;
      }
    }
    return offset == value.length ? elements : null;
  }

  private static @Nullable List<byte[]> decodeText(byte[] value) {
    int end = value.length - 1;
    if (end < 1 || value[0] != '{' || value[end] != '}') {
      return null;
    }
    List<byte[]> elements = new ArrayList<>();
    int offset = skipSpaces(value, 1);
    while (offset < end) {
      offset =
          value[offset] == '"'
              ? readQuoted(value, offset + 1, elements)
              : readUnquoted(value, offset, elements);
      if (offset == end) {
        return elements;
      }
      if (offset > end || value[offset] != ',') {
        return null;
      }
      offset = skipSpaces(value, offset + 1);
    }
    return value.length == 2 ? elements : null;
  }

  private static int readQuoted(byte[] value, int offset, List<byte[]> elements) {
    var element = new ByteArrayOutputStream();
    for (; offset < value.length - 1; offset++) {
      if (value[offset] == '"') {
        elements.add(element.toByteArray());
        return skipSpaces(value, offset + 1);
      }
      if (value[offset] == '\\') {
        offset++;
      }
      element.write(value[offset]);
    }
    return value.length;
  }

  private static int readUnquoted(byte[] value, int start, List<byte[]> elements) {
    int offset = start;
    while (Byte.toUnsignedInt(value[offset]) > ' ' && "{},\"\\".indexOf(value[offset]) < 0) {
      offset++;
    }
    byte[] element = Arrays.copyOfRange(value, start, offset);
    if (!new String(element, ISO_8859_1).equalsIgnoreCase("NULL")) {
      elements.add(element);
    }
    return skipSpaces(value, offset);
  }

  /** The closing brace ends the scan, so it needs no bounds check. */
  private static int skipSpaces(byte[] value, int offset) {
    while (value[offset] == ' ') {
      offset++;
    }
    return offset;
  }
}
