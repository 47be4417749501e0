package io.kiloshard.proxy.transport;

/**
 * Tells, long before the heartbeat timeout, that an agent has stopped replying. Its requests may
 * all be waiting for locks, so a probe decides. Ticks are counted instead of time, so that a pause
 * of the proxy is not attributed to the agent. See journal/failure-at-peak.md. Not thread-safe.
 */
final class SilenceDetector {
  static final long TICK_MILLIS = 50;
  static final long SILENT_MILLIS = 300;

  private static final int PROBE_TICK_COUNT = 2;

  /** After this, requests try a lost agent again. */
  private static final int MAX_TICK_COUNT = 200;

  private final Runnable probeSender;
  private int tickCount;

  SilenceDetector(Runnable probeSender) {
    this.probeSender = probeSender;
  }

  void recordReply() {
    tickCount = 0;
  }

  long getSilenceMillis() {
    return tickCount * TICK_MILLIS;
  }

  boolean isSilent() {
    return getSilenceMillis() >= SILENT_MILLIS;
  }

  /** Returns whether further ticks are needed. */
  boolean handleTick(boolean hasPendingRequests) {
    tickCount =
        (hasPendingRequests || isSilent()) && tickCount < MAX_TICK_COUNT ? tickCount + 1 : 0;
    if (tickCount == PROBE_TICK_COUNT) {
      probeSender.run();
    }
    return tickCount > 0;
  }
}
