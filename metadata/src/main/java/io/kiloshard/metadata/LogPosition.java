package io.kiloshard.metadata;

import java.util.Comparator;

/** The end of a member's log, in the order of ZooKeeper's leader election. */
record LogPosition(long currentEpoch, long lastZxid) implements Comparable<LogPosition> {
  static final LogPosition EMPTY = new LogPosition(0, 0);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::currentEpoch).thenComparingLong(LogPosition::lastZxid);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
