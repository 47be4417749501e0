package io.kiloshard.core.routing;

/** Bob Jenkins's lookup3 hash, in the variant that little-endian PostgreSQL servers compute. */
final class JenkinsHash {
  private int a;
  private int b;
  private int c;

  private JenkinsHash(int length) {
    a = b = c = 0x9e3779b9 + length + 3923095;
  }

  static long hashInt(int value) {
    var state = new JenkinsHash(Integer.BYTES);
    state.a += value;
    return state.finishHash();
  }

  static long hashBytes(byte[] data, int offset, int length) {
    var state = new JenkinsHash(length);
    int end = offset + length;
    int position = offset;
    for (; end - position >= 12; position += 12) {
      state.a += readWord(data, position, end);
      state.b += readWord(data, position + 4, end);
      state.c += readWord(data, position + 8, end);
      state.mixState(4, 6, 8);
      state.mixState(16, 19, 4);
    }
    state.a += readWord(data, position, end);
    state.b += readWord(data, position + 4, end);
    // PostgreSQL leaves the lowest byte of the last word unused.
    state.c += readWord(data, position + 8, end) << 8;
    return state.finishHash();
  }

  /** Reads a little-endian word, padded with zeros from {@code end}. */
  private static int readWord(byte[] data, int position, int end) {
    int word = 0;
    for (int index = Math.min(position + 4, end) - 1; index >= position; index--) {
      word = word << 8 | data[index] & 0xff;
    }
    return word;
  }

  private void mixState(int firstRotation, int secondRotation, int thirdRotation) {
    a = (a - c) ^ Integer.rotateLeft(c, firstRotation);
    c += b;
    b = (b - a) ^ Integer.rotateLeft(a, secondRotation);
    a += c;
    c = (c - b) ^ Integer.rotateLeft(b, thirdRotation);
    b += a;
  }

  private long finishHash() {
    c = (c ^ b) - Integer.rotateLeft(b, 14);
    a = (a ^ c) - Integer.rotateLeft(c, 11);
    b = (b ^ a) - Integer.rotateLeft(a, 25);
    c = (c ^ b) - Integer.rotateLeft(b, 16);
    a = (a ^ c) - Integer.rotateLeft(c, 4);
    b = (b ^ a) - Integer.rotateLeft(a, 14);
    c = (c ^ b) - Integer.rotateLeft(b, 24);
    return (long) b << 32 | Integer.toUnsignedLong(c);
  }
}
