package io.kiloshard.bench.data;

/**
 * Gives each order index a key, and lists a key's orders without storing them.
 *
 * <p>A key owns an arc of a circle, whose length is its probability. Slot {@code s} is at position
 * {@code s * multiplier + offset}. Only three distances occur between successive slots on an arc
 * (the three-gap theorem), so each follows from the previous one in constant time. Orders are
 * shuffled within windows of slots, so that adjacent ones can share a key. See
 * journal/bulk-load.md.
 */
public final class KeySequence {
  public static final int NO_ORDER = -1;

  private static final int POSITION_BITS = 31;
  private static final long POSITION_COUNT = 1L << POSITION_BITS;
  private static final int WINDOW_SIZE = Long.SIZE;
  private static final int WINDOW_MASK = WINDOW_SIZE - 1;

  private final ZipfDistribution distribution;
  private final long multiplier;
  private final long seed;

  /**
   * Creates a sequence.
   *
   * @param rotation an irrational number whose continued fraction has small terms
   */
  KeySequence(ZipfDistribution distribution, double rotation, long seed) {
    this.distribution = distribution;
    this.seed = seed;
    multiplier = (long) (rotation * POSITION_COUNT) | 1;
  }

  int computeKey(int orderIndex) {
    long shuffleBits = computeShuffleBits(orderIndex / WINDOW_SIZE);
    int slot = (orderIndex & ~WINDOW_MASK) + shuffleOffset(orderIndex, shuffleBits);
    return findKey(computePosition(slot));
  }

  /** Lists the orders of {@code key} with indexes below {@code endIndex}, highest first. */
  public Cursor openCursor(int key, int endIndex) {
    return new Cursor(key, endIndex);
  }

  private long computePosition(long slot) {
    return (slot * multiplier + seed) & (POSITION_COUNT - 1);
  }

  private int findKey(long position) {
    return distribution.drawKey(position << (Long.SIZE - POSITION_BITS));
  }

  /** Returns the first position whose key is at least {@code key}, or the position count. */
  private long findArcStart(int key) {
    long position =
        Math.clamp(
            (long) (distribution.computeShareBelow(key) * POSITION_COUNT), 0, POSITION_COUNT);
    while (position > 0 && findKey(position - 1) >= key) {
      position--;
    }
    while (position < POSITION_COUNT && findKey(position) < key) {
      position++;
    }
    return position;
  }

  private long computeShuffleBits(long window) {
    return Dataset.mixBits(seed + window);
  }

  /** A permutation of the low bits of {@code index}, which is its own inverse. */
  private static int shuffleOffset(int index, long shuffleBits) {
    int high = (index >> 3) & 7;
    int low = index & 7;
    high ^= (int) (shuffleBits >> (3 * low)) & 7;
    low ^= (int) (shuffleBits >> (32 + 3 * high)) & 7;
    high ^= (int) (shuffleBits >> (3 * low)) & 7;
    return high << 3 | low;
  }

  /** Returns the least x with {@code low <= x * step % modulus <= high}, for coprime arguments. */
  private static long findFirstHit(long step, long modulus, long low, long high) {
    if (low == 0) {
      return 0;
    }
    long count = Math.ceilDiv(low, step);
    if (count * step <= high) {
      return count;
    }
    long turnCount = findFirstHit(modulus % step, step, step - high % step, step - low % step);
    return Math.ceilDiv(low + modulus * turnCount, step);
  }

  /** The remaining orders of one key. */
  public final class Cursor {
    private final int endIndex;
    private final long arcLength;

    // So many slots earlier, the position is higher or lower by less than the arc's length.
    private long riseSlots = 1;
    private long rise = POSITION_COUNT - multiplier;
    private long fallSlots;
    private long fall = POSITION_COUNT;

    private long slot = -1;
    private long arcOffset;
    private int windowStart;

    /** A bit for each order of the window that has not been returned. */
    private long windowOrders;

    private Cursor(int key, int endIndex) {
      this.endIndex = endIndex;
      long arcStart = findArcStart(key);
      arcLength = findArcStart(key + 1) - arcStart;
      if (arcLength == 0 || endIndex <= 0) {
        return;
      }
      long lastSlot = (endIndex - 1L) | WINDOW_MASK;
      long distance = (arcStart - computePosition(lastSlot)) & (POSITION_COUNT - 1);
      slot =
          distance + arcLength > POSITION_COUNT
              ? lastSlot
              : lastSlot - findFirstHit(rise, POSITION_COUNT, distance, distance + arcLength - 1);
      arcOffset = computePosition(slot) - arcStart;
      while (fall > 0 && Math.max(rise, fall) >= arcLength) {
        if (rise > fall) {
          riseSlots += fallSlots;
          rise -= fall;
        } else {
          fallSlots += riseSlots;
          fall -= rise;
        }
      }
    }

    /** Returns the next lower order index, or {@link #NO_ORDER}. */
    public int readOrderIndex() {
      while (windowOrders == 0) {
        if (slot < 0) {
          return NO_ORDER;
        }
        readWindow();
      }
      int offset = WINDOW_MASK - Long.numberOfLeadingZeros(windowOrders);
      windowOrders ^= 1L << offset;
      return windowStart + offset;
    }

    private void readWindow() {
      windowStart = (int) slot & ~WINDOW_MASK;
      long shuffleBits = computeShuffleBits(windowStart / WINDOW_SIZE);
      while (slot >= windowStart) {
        int offset = shuffleOffset((int) slot, shuffleBits);
        if (windowStart + offset < endIndex) {
          windowOrders |= 1L << offset;
        }
        boolean canRise = arcOffset + rise < arcLength;
        boolean canFall = arcOffset >= fall;
        if (canRise || !canFall) {
          slot -= riseSlots;
          arcOffset += rise;
        }
        if (!canRise) {
          slot -= fallSlots;
          arcOffset -= fall;
        }
      }
    }
  }
}
