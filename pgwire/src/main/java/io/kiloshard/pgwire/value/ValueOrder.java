package io.kiloshard.pgwire.value;

import static io.kiloshard.pgwire.value.DataRows.getInt;
import static io.kiloshard.pgwire.value.DataRows.getLong;
import static io.kiloshard.pgwire.value.DataRows.getShort;

import io.kiloshard.core.catalog.TypeOids;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The default B-tree order of a PostgreSQL type, over values in binary format. */
enum ValueOrder {
  INT16,
  INT32,
  INT64,
  FLOAT32,
  FLOAT64,
  NUMERIC,
  INTERVAL,
  /** Unsigned bytes. This is also the order of UTF-8 text in the C collation. */
  BYTES,
  /** As {@link #BYTES}, but trailing spaces are insignificant. */
  PADDED_TEXT;

  private static final long MICROSECONDS_PER_DAY = TimeUnit.DAYS.toMicros(1);
  private static final long DAYS_PER_MONTH = 30;

  static @Nullable ValueOrder findByType(int typeOid) {
    return switch (typeOid) {
      case TypeOids.INT2 -> INT16;
      case TypeOids.INT4, TypeOids.DATE -> INT32;
      case TypeOids.INT8, TypeOids.MONEY, TypeOids.TIME, TypeOids.TIMESTAMP, TypeOids.TIMESTAMPTZ ->
          INT64;
      case TypeOids.FLOAT4 -> FLOAT32;
      case TypeOids.FLOAT8 -> FLOAT64;
      case TypeOids.NUMERIC -> NUMERIC;
      case TypeOids.INTERVAL -> INTERVAL;
      case TypeOids.BOOL,
          TypeOids.BYTEA,
          TypeOids.NAME,
          TypeOids.OID,
          TypeOids.TEXT,
          TypeOids.UUID,
          TypeOids.VARCHAR ->
          BYTES;
      case TypeOids.BPCHAR -> PADDED_TEXT;
      default -> null;
    };
  }

  /** Compares two values that are not NULL. */
  int compare(byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    return switch (this) {
      case INT16 -> Short.compare(getShort(left, leftStart), getShort(right, rightStart));
      case INT32 -> Integer.compare(getInt(left, leftStart), getInt(right, rightStart));
      case INT64 -> Long.compare(getLong(left, leftStart), getLong(right, rightStart));
      case FLOAT32 ->
          compareFloats(
              Float.intBitsToFloat(getInt(left, leftStart)),
              Float.intBitsToFloat(getInt(right, rightStart)));
      case FLOAT64 ->
          compareFloats(
              Double.longBitsToDouble(getLong(left, leftStart)),
              Double.longBitsToDouble(getLong(right, rightStart)));
      case NUMERIC -> Numerics.compare(left, leftStart, right, rightStart);
      case INTERVAL -> compareIntervals(left, leftStart, right, rightStart);
      case BYTES -> Arrays.compareUnsigned(left, leftStart, leftEnd, right, rightStart, rightEnd);
      case PADDED_TEXT ->
          Arrays.compareUnsigned(
              left,
              leftStart,
              trimPadding(left, leftStart, leftEnd),
              right,
              rightStart,
              trimPadding(right, rightStart, rightEnd));
    };
  }

  /** PostgreSQL sorts NaN last, as {@link Double#compare} does, but treats -0 and 0 as equal. */
  private static int compareFloats(double left, double right) {
    return left == right ? 0 : Double.compare(left, right);
  }

  private static int compareIntervals(byte[] left, int leftStart, byte[] right, int rightStart) {
    int dayOrder = Long.compare(countDays(left, leftStart), countDays(right, rightStart));
    if (dayOrder != 0) {
      return dayOrder;
    }
    return Long.compare(
        Math.floorMod(getLong(left, leftStart), MICROSECONDS_PER_DAY),
        Math.floorMod(getLong(right, rightStart), MICROSECONDS_PER_DAY));
  }

  /** An interval is 64 bits of microseconds, 32 bits of days and 32 bits of months. */
  private static long countDays(byte[] data, int start) {
    return Math.floorDiv(getLong(data, start), MICROSECONDS_PER_DAY)
        + getInt(data, start + Long.BYTES)
        + getInt(data, start + Long.BYTES + Integer.BYTES) * DAYS_PER_MONTH;
  }

  private static int trimPadding(byte[] data, int start, int end) {
    while (end > start && data[end - 1] == ' ') {
      end--;
    }
    return end;
  }
}
