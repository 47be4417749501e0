package io.kiloshard.core.testing;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;

/** Waits for conditions that become true asynchronously. */
public final class Polling {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  public static void waitUntil(String description, Callable<Boolean> condition) {
    waitUntil(description, DEFAULT_TIMEOUT, condition);
  }

  /** Polls {@code condition}, counting an exception as false, and fails after {@code timeout}. */
  public static void waitUntil(String description, Duration timeout, Callable<Boolean> condition) {
    long deadline = System.nanoTime() + timeout.toNanos();
    Exception lastError = null;
    do {
      try {
        if (condition.call()) {
          return;
        }
      } catch (Exception e) {
        lastError = e;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    } while (System.nanoTime() - deadline < 0);
    throw new AssertionError(
        "timed out after " + timeout + " waiting until " + description, lastError);
  }
}
