package io.kiloshard.core.clock;

import static io.kiloshard.core.clock.ClockBounds.computeMostAdvance;

import java.util.concurrent.TimeUnit;

/** The tightest bounds that the samples so far give on one source's time. */
final class SourceSamples {
  /** No bound is used for longer after the newest sample, because a source may restart. */
  static final long EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2000);

  /** A source is left out this long before it expires, so that the others' interval has no gap. */
  private static final long EXPIRY_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long DISTRUST_NANOS = TimeUnit.SECONDS.toNanos(2);

  private ClockBounds bounds = ClockBounds.NONE;
  private long distrustedUntil = Long.MIN_VALUE;

  /**
   * Adds the {@code time} that the source read between the counter values {@code sent} and {@code
   * received}. Returns false if it contradicts the earlier samples: one of the two counters has
   * then stopped, jumped or exceeded the drift bound.
   */
  boolean addSample(long sent, long time, long received) {
    long lower = time;
    long upper = time + computeMostAdvance(received - sent);
    boolean isConsistent = true;
    if (bounds.isValidAt(received)) {
      long earlierLower = bounds.getEarliest(received);
      long earlierUpper = bounds.getLatest(received);
      isConsistent = lower <= earlierUpper && earlierLower <= upper;
      if (isConsistent) {
        lower = Math.max(lower, earlierLower);
        upper = Math.min(upper, earlierUpper);
      } else {
        distrust(received);
      }
    }
    bounds = new ClockBounds(received, lower, upper, sent + EXPIRY_NANOS);
    return isConsistent;
  }

  void distrust(long now) {
    distrustedUntil = now + DISTRUST_NANOS;
  }

  boolean isUsableAt(long now) {
    return bounds.isValidAt(now + EXPIRY_MARGIN_NANOS) && now >= distrustedUntil;
  }

  ClockBounds getBounds() {
    return bounds;
  }
}
