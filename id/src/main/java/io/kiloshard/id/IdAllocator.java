package io.kiloshard.id;

/**
 * Issues increasing positions inside the leased segment, without I/O or locks. One thread
 * allocates, and the {@link SegmentLeaser} extends the segment from another.
 */
final class IdAllocator {
  static final long EXHAUSTED = -1;

  /**
   * The clock is not followed into the last part of the segment. When extensions stop, that part is
   * therefore used densely: 4 million row IDs or 4 billion plain IDs.
   */
  static final long RESERVE_MILLIS = 8_000;

  /** The leased interval, in milliseconds since {@link Ids#EPOCH_MILLIS}; the end is exclusive. */
  record Segment(long startMillis, long ceilingMillis) {
    static final Segment EMPTY = new Segment(0, 0);
  }

  private final IdClock clock;
  private volatile Segment segment = Segment.EMPTY;
  private volatile long nextPosition;

  IdAllocator(IdClock clock) {
    this.clock = clock;
  }

  /** Returns the position of the first of {@code count} IDs, or {@link #EXHAUSTED}. */
  long allocateRange(Ids.Kind kind, int count) {
    Segment leased = segment;
    long followedMillis =
        Math.min(clock.readMillis() - Ids.EPOCH_MILLIS, leased.ceilingMillis() - RESERVE_MILLIS);
    long lowest =
        Math.max(nextPosition, Math.max(followedMillis, leased.startMillis()) << Ids.COUNTER_BITS);
    long first = (lowest + kind.stride - 1) & -kind.stride;
    long end = first + (long) count * kind.stride;
    if (end > leased.ceilingMillis() << Ids.COUNTER_BITS) {
      return EXHAUSTED;
    }
    nextPosition = end;
    return first;
  }

  long getPositionMillis() {
    return Math.max(nextPosition >>> Ids.COUNTER_BITS, segment.startMillis());
  }

  long getRemainingMillis() {
    return segment.ceilingMillis() - getPositionMillis();
  }

  Segment getSegment() {
    return segment;
  }

  void setSegment(Segment leased) {
    segment = leased;
  }
}
