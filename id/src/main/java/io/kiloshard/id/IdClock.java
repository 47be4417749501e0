package io.kiloshard.id;

import java.util.function.LongSupplier;

/**
 * The time that IDs follow, in Unix milliseconds. It advances with the monotonic clock and slews
 * toward the wall clock, so a step of the wall clock alone moves it by at most 1% of the elapsed
 * time. It steps forward only as far as both the wall clock and another node's clock have come.
 * Uniqueness never depends on it. One thread adjusts it and any thread reads it.
 */
final class IdClock {
  private static final long UNSET = Long.MIN_VALUE;
  private static final int ELAPSED_MILLIS_PER_SLEW_MILLI = 100;

  private final LongSupplier wallMillis;
  private final LongSupplier monotonicMillis;
  private volatile long offsetMillis = UNSET;
  private long lastAdjustmentMillis;

  IdClock(LongSupplier wallMillis, LongSupplier monotonicMillis) {
    this.wallMillis = wallMillis;
    this.monotonicMillis = monotonicMillis;
    this.lastAdjustmentMillis = monotonicMillis.getAsLong();
  }

  /** Returns false until the first {@link #observeWitness}. */
  boolean isSet() {
    return offsetMillis != UNSET;
  }

  /** Returns the time, or 0 if the clock is not set. */
  long readMillis() {
    long offset = offsetMillis;
    return offset == UNSET ? 0 : monotonicMillis.getAsLong() + offset;
  }

  void observeWitness(long witnessMillis) {
    long confirmedMillis = Math.min(wallMillis.getAsLong(), witnessMillis);
    offsetMillis = Math.max(offsetMillis, confirmedMillis - monotonicMillis.getAsLong());
  }

  void slewTowardWallClock() {
    long nowMillis = monotonicMillis.getAsLong();
    long limitMillis = (nowMillis - lastAdjustmentMillis) / ELAPSED_MILLIS_PER_SLEW_MILLI;
    lastAdjustmentMillis = nowMillis;
    long offset = offsetMillis;
    if (offset != UNSET && limitMillis > 0) {
      long errorMillis = wallMillis.getAsLong() - (nowMillis + offset);
      offsetMillis = offset + Math.clamp(errorMillis, -limitMillis, limitMillis);
    }
  }
}
