package io.kiloshard.core.clock;

/** Bounds of cluster time at one event. */
public record TimeInterval(long earliest, long latest) {
  public static final TimeInterval UNKNOWN =
      new TimeInterval(ClusterClock.UNKNOWN, ClusterClock.UNKNOWN);

  public static TimeInterval readClock(ClusterClock clock) {
    return new TimeInterval(clock.getEarliest(), clock.getLatest());
  }

  public boolean isKnown() {
    return earliest != ClusterClock.UNKNOWN && latest != ClusterClock.UNKNOWN;
  }
}
