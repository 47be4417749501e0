package io.kiloshard.id;

import io.kiloshard.core.routing.Buckets;
import java.time.Instant;

/**
 * The ID layout: {@code 0 | 41 bits milliseconds | 3 bits server | 9 bits sequence | 10 bits
 * bucket}. A <em>position</em> is an ID without its server bits, so that a server's IDs are one
 * contiguous counter. A plain ID takes one position and a row ID takes 1,024 aligned positions.
 */
public final class Ids {
  /** The time of millisecond 0. The 41 bits last until September 2094. */
  public static final long EPOCH_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  static final int MAX_SERVER_COUNT = 8;
  static final int COUNTER_BITS = 19;
  static final long MAX_MILLIS = (1L << 41) - 1;

  private static final int MILLIS_SHIFT = 22;
  private static final long COUNTER_MASK = (1L << COUNTER_BITS) - 1;

  private Ids() {}

  /** Completes a reserved row ID, whose bucket bits are zero. */
  public static long withBucket(long reservedId, int bucket) {
    return reservedId | bucket;
  }

  public static int getServerNumber(long id) {
    return (int) (id >>> COUNTER_BITS) & (MAX_SERVER_COUNT - 1);
  }

  public static Instant getTimestamp(long id) {
    return Instant.ofEpochMilli(EPOCH_MILLIS + (id >>> MILLIS_SHIFT));
  }

  static long encodeId(int serverNumber, long position) {
    return (position >>> COUNTER_BITS) << MILLIS_SHIFT
        | (long) serverNumber << COUNTER_BITS
        | position & COUNTER_MASK;
  }

  /** The two kinds of ID. */
  enum Kind {
    PLAIN(1, 1 << 24),
    ROW(Buckets.COUNT, 1 << 15);

    /** Positions per ID. */
    final int stride;

    /** The most IDs in one request to a server. */
    final int maxCount;

    Kind(int stride, int maxCount) {
      this.stride = stride;
      this.maxCount = maxCount;
    }
  }
}
