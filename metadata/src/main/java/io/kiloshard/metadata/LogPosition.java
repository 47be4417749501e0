package io.kiloshard.metadata;

import java.util.Comparator;

/** The end of a member's log, in the order of ZooKeeper's leader election. */
record LogPosition(long currentEpoch, long lastZxid) implements Comparable<LogPosition> {
  static final LogPosition EMPTY = new LogPosition(0, 0);

  /**
   * A forced start raises ZooKeeper's epoch to the next multiple of this, so each write's zxid
   * counts the forced starts before it. That count is the generation.
   */
  static final long EPOCHS_PER_GENERATION = 1 << 20;

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::currentEpoch).thenComparingLong(LogPosition::lastZxid);

  long computeNextGenerationEpoch() {
    return (currentEpoch / EPOCHS_PER_GENERATION + 1) * EPOCHS_PER_GENERATION;
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
