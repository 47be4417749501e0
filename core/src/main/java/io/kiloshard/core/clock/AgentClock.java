package io.kiloshard.core.clock;

import static io.kiloshard.core.clock.ClusterClock.MAX_WIDTH_NANOS;
import static io.kiloshard.core.clock.ClusterClock.UNKNOWN;

import java.util.concurrent.TimeUnit;

/**
 * The rules by which one event loop of an agent uses the {@link ClusterClock}, with and without a
 * valid interval. It does no I/O. Confined to the event loop.
 */
public final class AgentClock {
  /** A proxy's bound may exceed the agent's by this much without delaying its request. */
  private static final long ADMISSION_SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Sources that restart know only the highest timestamp, not how long ago it was issued. */
  private static final long MAX_EXTRAPOLATION_NANOS = MAX_WIDTH_NANOS * 11 / 10;

  private final ClusterClock clock;
  private long proxyLatest;
  private long cachedTimestamp;
  private long horizon;
  private boolean hasLogicalTimestamps = true;

  /** Cluster time had passed {@code passedTime} at the counter value {@code passedCounter}. */
  private long passedTime;

  private long passedCounter;

  public AgentClock(ClusterClock clock) {
    this.clock = clock;
    passedCounter = clock.readCounter();
  }

  /**
   * Returns the timer delay of a request whose proxy read {@code latest}. Admitting a far higher
   * bound at once would raise the timestamps, and so the waits, of other proxies' writes.
   */
  public long computeAdmissionDelayNanos(long latest) {
    if (latest <= proxyLatest) {
      return 0;
    }
    long ownLatest = clock.getLatest();
    return ownLatest == UNKNOWN
        ? 0
        : Math.clamp(latest - ownLatest - ADMISSION_SLACK_NANOS, 0, MAX_WIDTH_NANOS);
  }

  /** Keeps timestamps above a proxy's bound, which is right even if this counter has frozen. */
  public void admitProxyTime(long latest) {
    proxyLatest = Math.max(proxyLatest, latest);
  }

  public TimeInterval readTime() {
    return TimeInterval.readClock(clock);
  }

  /** Returns the lowest timestamp that a commit may get now. Without a clock it stands still. */
  public long getPhysicalTime() {
    long latest = clock.getLatest();
    if (latest == UNKNOWN) {
      hasLogicalTimestamps = true;
    }
    return Math.max(latest, proxyLatest);
  }

  /**
   * Returns the lowest timestamp at which a shard whose newest one is {@code lastTimestamp} can be
   * read, or Long.MAX_VALUE. A commit without a clock can have a lower timestamp than one that was
   * acknowledged before it, so no read may fall between them.
   */
  public long findHorizon(long lastTimestamp) {
    long latest = clock.getLatest();
    if (latest == UNKNOWN || lastTimestamp > latest + MAX_WIDTH_NANOS) {
      hasLogicalTimestamps = true;
      return Long.MAX_VALUE;
    }
    if (hasLogicalTimestamps) {
      hasLogicalTimestamps = false;
      horizon = latest + MAX_WIDTH_NANOS;
    }
    return horizon;
  }

  /** Records that this loop's page caches may have rows of the commit at {@code timestamp}. */
  public void observeCachedTimestamp(long timestamp) {
    cachedTimestamp = Math.max(cachedTimestamp, timestamp);
  }

  public long getCachedTimestamp() {
    return cachedTimestamp;
  }

  /** Returns the wait of a reply that can reveal the commit at {@code timestamp}. */
  public ReplyWait computeReplyWait(long timestamp) {
    long earliest = clock.getEarliest();
    int nanos = timestamp <= passedTime ? 0 : computeRemainingNanos(timestamp, earliest);
    return new ReplyWait(timestamp, nanos, earliest);
  }

  private int computeRemainingNanos(long timestamp, long earliest) {
    long now = clock.readCounter();
    if (earliest == UNKNOWN || timestamp > earliest + 2 * MAX_WIDTH_NANOS) {
      clock.reportTimestamp(timestamp);
    }
    if (earliest == UNKNOWN) {
      // Logical timestamps soon fall behind this estimate, and then cause no wait.
      long elapsedNanos = Math.min(now - passedCounter, MAX_EXTRAPOLATION_NANOS);
      earliest =
          Math.max(
              passedTime + ClockBounds.computeLeastAdvance(elapsedNanos),
              timestamp - MAX_WIDTH_NANOS);
    }
    passedTime = earliest - 1;
    passedCounter = now;
    return Math.clamp(timestamp + 1 - earliest, 0, (int) MAX_WIDTH_NANOS + 1);
  }
}
