package io.kiloshard.core.net;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Lets a busy event loop poll briefly whenever it runs out of work. A poll that times out makes the
 * loop sleep through the next idle periods, so little CPU time is lost when events are sparse.
 */
final class PollWindow {
  static final int SLEEP_COUNT_AFTER_TIMEOUT = 8;

  private final long timeoutNanos;
  private final LongSupplier nanoClock;
  private final BooleanSupplier isAllowed;
  private int remainingSleepCount;
  private boolean isPolling;
  private long startNanos;

  PollWindow(long timeoutNanos, LongSupplier nanoClock, BooleanSupplier isAllowed) {
    this.timeoutNanos = timeoutNanos;
    this.nanoClock = nanoClock;
    this.isAllowed = isAllowed;
  }

  /** Must be called when the loop has found an event or a task. */
  void recordWork() {
    isPolling = false;
  }

  /** Must be called whenever the loop is idle. It sleeps until its next event if this is false. */
  boolean shouldPoll() {
    if (remainingSleepCount > 0) {
      remainingSleepCount--;
      return false;
    }
    if (!isPolling) {
      if (!isAllowed.getAsBoolean()) {
        return false;
      }
      isPolling = true;
      startNanos = nanoClock.getAsLong();
    }
    if (nanoClock.getAsLong() - startNanos >= timeoutNanos) {
      isPolling = false;
      remainingSleepCount = SLEEP_COUNT_AFTER_TIMEOUT;
    }
    return isPolling;
  }
}
