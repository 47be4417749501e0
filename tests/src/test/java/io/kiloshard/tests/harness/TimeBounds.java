package io.kiloshard.tests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;

/**
 * Enforces the time bounds of docs/guarantees.md, which assume that CPU and disk respond promptly.
 */
public final class TimeBounds {
  /** Maven runs the classes with this tag last, with no other test beside them. */
  public static final String TAG = "timed";

  private TimeBounds() {}

  public static void checkBound(String description, long elapsedNanos, Duration bound) {
    Duration elapsed = Duration.ofNanos(elapsedNanos);
    System.out.printf(
        "%s: %d ms of at most %d%n", description, elapsed.toMillis(), bound.toMillis());
    assertThat(elapsed).as(description).isLessThanOrEqualTo(bound);
  }
}
