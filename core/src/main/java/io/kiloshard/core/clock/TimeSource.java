package io.kiloshard.core.clock;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One source of cluster time. While it answers, it follows its counter, and slews forward to the
 * highest time that another node has passed. It steps only after a silence in which all its samples
 * expire. It does no I/O. Thread-safe.
 */
final class TimeSource {
  /** The answer of a source that is about to step. */
  static final long SILENT = 0;

  private static final long SILENCE_NANOS =
      SourceSamples.EXPIRY_NANOS + TimeUnit.MILLISECONDS.toNanos(500);

  /** A source stays silent this long after a step, so that it hears every node's floor first. */
  private static final long SETTLING_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** A larger lag would take seconds to slew away, and widen the intervals meanwhile. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long EPOCH_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  /** A wall clock that is wrong by decades must leave room below the limit of timestamps. */
  private static final long MAX_START_MILLIS = Duration.ofNanos(1L << 60).toMillis();

  private final LongSupplier counter;
  private final LongSupplier wallMillis;
  private final long storedCeiling;
  private long lastCounter;
  private long time = 1;
  private long lagNanos;
  private long silentUntil;

  /**
   * The counter value at which the source takes the wall clock or {@link #storedCeiling}, unless a
   * peer answers before.
   */
  private long wallClockDeadline;

  TimeSource(LongSupplier counter, LongSupplier wallMillis, long storedCeiling) {
    this.storedCeiling = storedCeiling;
    this.counter = counter;
    this.wallMillis = wallMillis;
    lastCounter = counter.getAsLong();
    silentUntil = lastCounter + SILENCE_NANOS;
    wallClockDeadline = lastCounter + SILENCE_NANOS / 2;
  }

  /** Returns the time for a sample, or {@link #SILENT}. */
  synchronized long readTime() {
    advanceTime();
    return isSilent() ? SILENT : time;
  }

  /** Returns the time that the other sources should reach, also during a silence. */
  synchronized long getFloor() {
    advanceTime();
    return time;
  }

  /** Takes note that another node has passed {@code floor}. */
  synchronized void followFloor(long floor, boolean isFromAnsweringSource) {
    advanceTime();
    if (isFromAnsweringSource) {
      wallClockDeadline = Long.MAX_VALUE;
    }
    if (floor - time > MAX_LAG_NANOS) {
      silentUntil =
          isSilent()
              ? Math.max(silentUntil, lastCounter + SETTLING_NANOS)
              : lastCounter + SILENCE_NANOS;
    }
    if (isSilent()) {
      time = Math.max(time, floor);
      lagNanos = 0;
    } else {
      lagNanos = Math.max(lagNanos, floor - time);
    }
  }

  /** Prolongs a silence, because a source with another list of sources may have its own quorum. */
  synchronized void awaitOtherConfiguration() {
    advanceTime();
    if (isSilent()) {
      silentUntil = lastCounter + SILENCE_NANOS;
    }
  }

  private boolean isSilent() {
    return lastCounter < silentUntil;
  }

  private void advanceTime() {
    long elapsedNanos = Math.max(0, counter.getAsLong() - lastCounter);
    long slewNanos = Math.min(lagNanos, elapsedNanos / ClockBounds.SLEW_DIVISOR);
    lastCounter += elapsedNanos;
    lagNanos -= slewNanos;
    time += elapsedNanos + slewNanos;
    if (lastCounter >= wallClockDeadline) {
      wallClockDeadline = Long.MAX_VALUE;
      long startMillis = Math.min(wallMillis.getAsLong() - EPOCH_MILLIS, MAX_START_MILLIS);
      time = Math.max(time, Math.max(storedCeiling, TimeUnit.MILLISECONDS.toNanos(startMillis)));
      silentUntil = Math.max(silentUntil, lastCounter + SETTLING_NANOS);
    }
  }
}
