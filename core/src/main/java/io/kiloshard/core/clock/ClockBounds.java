package io.kiloshard.core.clock;

/**
 * An interval that contains cluster time, as of the local counter value {@code counter}. It widens
 * as the counter advances.
 *
 * @param validUntil the counter value at which the interval becomes too wide, or a sample expires
 */
record ClockBounds(long counter, long earliest, long latest, long validUntil) {
  /** Two machines' counters differ in rate by at most 1 in this many. */
  static final int DRIFT_DIVISOR = 999;

  /** A source runs faster than its counter by at most 1 in this many. */
  static final int SLEW_DIVISOR = 1000;

  private static final int UPPER_DIVISOR = 499;
  private static final int WIDENING_DIVISOR = 332;

  static final ClockBounds NONE = new ClockBounds(0, 0, 0, Long.MIN_VALUE);

  /** Returns the least that a source advances while the local counter does by {@code nanos}. */
  static long computeLeastAdvance(long nanos) {
    return nanos - nanos / DRIFT_DIVISOR;
  }

  /** Returns the most that a source advances while the local counter does by {@code nanos}. */
  static long computeMostAdvance(long nanos) {
    return nanos + nanos / UPPER_DIVISOR;
  }

  static ClockBounds of(long counter, long earliest, long latest, long sampleExpiry) {
    long spareWidth = Math.max(0, ClusterClock.MAX_WIDTH_NANOS - (latest - earliest));
    return new ClockBounds(
        counter, earliest, latest, Math.min(sampleExpiry, counter + spareWidth * WIDENING_DIVISOR));
  }

  boolean isValidAt(long now) {
    return now < validUntil;
  }

  long getEarliest(long now) {
    return earliest + computeLeastAdvance(now - counter);
  }

  long getLatest(long now) {
    return latest + computeMostAdvance(now - counter);
  }
}
