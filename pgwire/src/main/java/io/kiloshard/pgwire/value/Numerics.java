package io.kiloshard.pgwire.value;

import static io.kiloshard.pgwire.value.DataRows.getShort;

import java.util.Arrays;
import java.util.OptionalLong;

/**
 * The binary format of {@code numeric}: 16-bit digit count, weight, sign and display scale, then
 * base-10000 digits.
 */
final class Numerics {
  private static final int WEIGHT_OFFSET = 2;
  private static final int SIGN_OFFSET = 4;
  private static final int DIGITS_OFFSET = 8;
  private static final int BASE = 10_000;
  private static final short POSITIVE = 0x0000;
  private static final short NEGATIVE = 0x4000;
  private static final short POSITIVE_INFINITY = (short) 0xD000;
  private static final short NEGATIVE_INFINITY = (short) 0xF000;

  private Numerics() {}

  /** Compares two values that a server sent, which have no leading or trailing zero digits. */
  static int compare(byte[] left, int leftStart, byte[] right, int rightStart) {
    int signRank = getSignRank(left, leftStart);
    int order = Integer.compare(signRank, getSignRank(right, rightStart));
    if (order != 0 || Math.abs(signRank) != 1) {
      return order;
    }
    order =
        Short.compare(
            getShort(left, leftStart + WEIGHT_OFFSET), getShort(right, rightStart + WEIGHT_OFFSET));
    if (order == 0) {
      order =
          Arrays.compareUnsigned(
              left,
              leftStart + DIGITS_OFFSET,
              getEnd(left, leftStart),
              right,
              rightStart + DIGITS_OFFSET,
              getEnd(right, rightStart));
    }
    return signRank * order;
  }

  /** Returns the value if it is a well-formed integer in the range of {@code bigint}. */
  static OptionalLong decodeLong(byte[] data, int start, int end) {
    if (end - start < DIGITS_OFFSET || getEnd(data, start) != end) {
      return OptionalLong.empty();
    }
    int signRank = getSignRank(data, start);
    if (Math.abs(signRank) > 1) {
      return OptionalLong.empty();
    }
    int digitCount = getShort(data, start);
    int weight = getShort(data, start + WEIGHT_OFFSET);
    long value = 0;
    try {
      for (int index = 0; index < Math.max(digitCount, weight + 1); index++) {
        long digit = index < digitCount ? getShort(data, start + DIGITS_OFFSET + 2 * index) : 0;
        if (index <= weight) {
          value = Math.addExact(Math.multiplyExact(value, BASE), signRank * digit);
        } else if (digit != 0) {
          return OptionalLong.empty();
        }
      }
    } catch (ArithmeticException overflow) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(value);
  }

  private static int getEnd(byte[] data, int start) {
    return start + DIGITS_OFFSET + Short.BYTES * Short.toUnsignedInt(getShort(data, start));
  }

  /**
   * Returns -2 to 3 for -Infinity, a negative number, zero, a positive number, Infinity and NaN.
   */
  private static int getSignRank(byte[] data, int start) {
    boolean isZero = getShort(data, start) == 0;
    return switch (getShort(data, start + SIGN_OFFSET)) {
      case NEGATIVE_INFINITY -> -2;
      case NEGATIVE -> isZero ? 0 : -1;
      case POSITIVE -> isZero ? 0 : 1;
      case POSITIVE_INFINITY -> 2;
      default -> 3;
    };
  }
}
