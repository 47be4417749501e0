package io.kiloshard.id;

import java.util.function.LongSupplier;

/**
 * Keeps a replaced process from issuing IDs below those of its successor. After a pause a process
 * issues nothing until a renewal confirms that it still holds its server number, and a successor
 * waits until a predecessor that was not paused has noticed it.
 */
final class SuccessionFence {
  /** {@link #permitsIssuing} must be called much more often than this. */
  static final long PAUSE_MILLIS = 2000;

  /** An undetected pause, a renewal interval and the renewal itself. */
  static final long TAKEOVER_MILLIS = PAUSE_MILLIS + 2000;

  private final LongSupplier monotonicMillis;
  private long lastCheckMillis;
  private volatile long takeoverEndMillis = Long.MIN_VALUE;
  private volatile long lastPauseEndMillis;
  private volatile long lastRenewalStartMillis = Long.MIN_VALUE;

  SuccessionFence(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    lastCheckMillis = monotonicMillis.getAsLong();
    lastPauseEndMillis = lastCheckMillis;
  }

  /** Detects a pause since the previous call, then returns {@link #isOpen}. For one thread only. */
  boolean permitsIssuing() {
    long nowMillis = monotonicMillis.getAsLong();
    if (nowMillis - lastCheckMillis >= PAUSE_MILLIS) {
      lastPauseEndMillis = nowMillis;
    }
    lastCheckMillis = nowMillis;
    return isOpen();
  }

  boolean isOpen() {
    return lastRenewalStartMillis >= lastPauseEndMillis
        && monotonicMillis.getAsLong() >= takeoverEndMillis;
  }

  void renewLease(SegmentLeaser leaser) {
    long startMillis = monotonicMillis.getAsLong();
    SegmentLeaser.Renewal renewal = leaser.renewLease();
    if (renewal == SegmentLeaser.Renewal.TAKEN_FROM_OTHER_ADDRESS) {
      takeoverEndMillis = monotonicMillis.getAsLong() + TAKEOVER_MILLIS;
    }
    if (renewal != SegmentLeaser.Renewal.REFUSED) {
      lastRenewalStartMillis = startMillis;
    }
  }
}
