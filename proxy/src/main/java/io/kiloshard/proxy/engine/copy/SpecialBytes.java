package io.kiloshard.proxy.engine.copy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Skips the ordinary bytes of COPY text, eight at a time. */
final class SpecialBytes {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  private SpecialBytes() {}

  /**
   * Returns the offset of the first control character up to carriage return, or of either of two
   * ASCII characters. Without one it returns the greater of {@code start} and {@code end}.
   */
  static int findFirst(byte[] data, int start, int end, byte first, byte second) {
    int offset = start;
    for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
      long word = (long) WORDS.get(data, offset);
      long matches =
          markBytesBelow(word, '\r' + 1)
              | markBytesBelow(word ^ (first * LOW_BITS), 1)
              | markBytesBelow(word ^ (second * LOW_BITS), 1);
      if (matches != 0) {
        return offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (offset < end
        && Byte.toUnsignedInt(data[offset]) > '\r'
        && data[offset] != first
        && data[offset] != second) {
      offset++;
    }
    return offset;
  }

  /** A borrow can also mark the bytes after the first match. */
  private static long markBytesBelow(long word, int limit) {
    return (word - limit * LOW_BITS) & ~word & HIGH_BITS;
  }
}
