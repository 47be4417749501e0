package io.kiloshard.pgwire.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kiloshard.core.catalog.TypeOids;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the common forms of a keyset cursor's values to the binary format of their columns. */
public final class BinaryValues {
  private static final LocalDateTime POSTGRES_EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);

  /** ISO 8601, which PostgreSQL reads without rounding and regardless of DateStyle. */
  private static final Pattern ISO_TIMESTAMP =
      Pattern.compile(
          "(?<date>[1-9]\\d{3}-\\d\\d-\\d\\d)[ T](?<time>\\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})?)(?<offset>Z|[+-](0\\d|1[0-5])(:\\d\\d)?)?");

  private BinaryValues() {}

  /** Returns null unless the result is certain to compare as the value does on a shard. */
  public static byte @Nullable [] convertValue(
      int columnTypeOid, int valueTypeOid, boolean binary, byte[] value) {
    boolean hasColumnType = valueTypeOid == columnTypeOid || valueTypeOid == TypeOids.UNKNOWN;
    return switch (columnTypeOid) {
      case TypeOids.INT2 ->
          encodeInteger(ValueDecoder.decodeLong(valueTypeOid, binary, value), Short.BYTES);
      case TypeOids.INT4 ->
          encodeInteger(ValueDecoder.decodeLong(valueTypeOid, binary, value), Integer.BYTES);
      case TypeOids.INT8 ->
          encodeInteger(ValueDecoder.decodeLong(valueTypeOid, binary, value), Long.BYTES);
      case TypeOids.TEXT, TypeOids.VARCHAR -> ValueDecoder.isText(valueTypeOid) ? value : null;
      case TypeOids.UUID -> ValueDecoder.decodeUuid(valueTypeOid, binary, value);
      case TypeOids.TIMESTAMP, TypeOids.TIMESTAMPTZ ->
          hasColumnType
              ? convertTimestamp(columnTypeOid == TypeOids.TIMESTAMPTZ, binary, value)
              : null;
      default -> null;
    };
  }

  private static byte @Nullable [] encodeInteger(OptionalLong number, int byteCount) {
    int unusedBits = Long.SIZE - byteCount * Byte.SIZE;
    if (number.isEmpty() || number.getAsLong() << unusedBits >> unusedBits != number.getAsLong()) {
      return null;
    }
    return Arrays.copyOf(
        ByteBuffer.allocate(Long.BYTES).putLong(number.getAsLong() << unusedBits).array(),
        byteCount);
  }

  private static byte @Nullable [] convertTimestamp(
      boolean hasTimeZone, boolean binary, byte[] value) {
    if (binary) {
      return value.length == Long.BYTES ? value : null;
    }
    Matcher parts = ISO_TIMESTAMP.matcher(new String(value, ISO_8859_1));
    if (!parts.matches() || hasTimeZone != (parts.group("offset") != null)) {
      return null;
    }
    try {
      LocalDateTime time = LocalDateTime.parse(parts.group("date") + 'T' + parts.group("time"));
      if (hasTimeZone) {
        time = time.minusSeconds(ZoneOffset.of(parts.group("offset")).getTotalSeconds());
      }
      return ByteBuffer.allocate(Long.BYTES)
          .putLong(ChronoUnit.MICROS.between(POSTGRES_EPOCH, time))
          .array();
    } catch (DateTimeException outOfRange) {
      return null;
    }
  }
}
