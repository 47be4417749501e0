package io.kiloshard.pgwire.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kiloshard.core.catalog.TypeOids;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the values that the proxy itself needs, such as shard keys and row counts. A value that
 * cannot be decoded exactly gives an empty result, so that the caller can leave it to a shard.
 */
public final class ValueDecoder {
  public static final int UUID_BYTES = 16;

  private static final String UUID_DIGITS = "(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}";
  private static final Pattern UUID_TEXT =
      Pattern.compile(UUID_DIGITS + "|\\{" + UUID_DIGITS + "}");

  private ValueDecoder() {}

  public static OptionalLong decodeLong(int typeOid, boolean binary, byte[] value) {
    return decodeLong(typeOid, binary, value, 0, value.length);
  }

  /** Decodes an integer, an integral numeric, or text that spells a decimal integer. */
  public static OptionalLong decodeLong(
      int typeOid, boolean binary, byte[] data, int start, int end) {
    if (isText(typeOid) || !binary && (isInteger(typeOid) || typeOid == TypeOids.NUMERIC)) {
      return parseLong(data, start, end);
    }
    if (typeOid == TypeOids.NUMERIC) {
      return Numerics.decodeLong(data, start, end);
    }
    if (!isInteger(typeOid)) {
      return OptionalLong.empty();
    }
    return switch (end - start) {
      case Long.BYTES -> OptionalLong.of(DataRows.getLong(data, start));
      case Integer.BYTES -> OptionalLong.of(DataRows.getInt(data, start));
      case Short.BYTES -> OptionalLong.of(DataRows.getShort(data, start));
      default -> OptionalLong.empty();
    };
  }

  /** Returns the 16 bytes of a uuid, or of text in any form that {@code uuid_in} accepts. */
  public static byte @Nullable [] decodeUuid(int typeOid, boolean binary, byte[] value) {
    if (typeOid == TypeOids.UUID && binary) {
      return value.length == UUID_BYTES ? value : null;
    }
    String text = new String(value, ISO_8859_1);
    if (typeOid != TypeOids.UUID && !isText(typeOid) || !UUID_TEXT.matcher(text).matches()) {
      return null;
    }
    int start = text.startsWith("{") ? 1 : 0;
    return HexFormat.of().parseHex(text.replace("-", ""), start, start + 2 * UUID_BYTES);
  }

  public static boolean isInteger(int typeOid) {
    return typeOid == TypeOids.INT8 || typeOid == TypeOids.INT4 || typeOid == TypeOids.INT2;
  }

  /** Returns whether both formats of the type are plain UTF-8 with significant trailing spaces. */
  public static boolean isText(int typeOid) {
    return typeOid == TypeOids.TEXT || typeOid == TypeOids.VARCHAR || typeOid == TypeOids.UNKNOWN;
  }

  private static OptionalLong parseLong(byte[] data, int start, int end) {
    while (start < end && isSpace(data[start])) {
      start++;
    }
    while (start < end && isSpace(data[end - 1])) {
      end--;
    }
    long sign = start < end && data[start] == '-' ? -1 : 1;
    if (start < end && (data[start] == '-' || data[start] == '+')) {
      start++;
    }
    long value = 0;
    try {
      for (int index = start; index < end; index++) {
        int digit = data[index] - '0';
        if (digit < 0 || digit > 9) {
          return OptionalLong.empty();
        }
        value = Math.addExact(Math.multiplyExact(value, 10), sign * digit);
      }
    } catch (ArithmeticException overflow) {
      return OptionalLong.empty();
    }
    return start == end ? OptionalLong.empty() : OptionalLong.of(value);
  }

  private static boolean isSpace(byte character) {
    return character == ' ' || character >= '\t' && character <= '\r';
  }
}
