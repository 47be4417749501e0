package io.kiloshard.proxy.transport;

import java.util.concurrent.TimeUnit;

/**
 * Keeps the queue of a slow machine that cannot serve its load short. Pages and cross-shard
 * transactions of healthy shards wait in that queue too. See journal/slow-shard-share.md. Confined
 * to the event loop.
 */
final class StandingQueueLimit {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A limited queue holds the requests that the agent completes in this time. */
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long LATE_NANOS = 2 * TARGET_DELAY_NANOS;

  /** The backlog of one pause makes one window late. */
  private static final int MIN_LATE_WINDOW_COUNT = 2;

  /** Fewer requests than this are late because they are large, as in a bulk load. */
  private static final int MIN_QUEUE_LENGTH = 32;

  /** Late writes may be waiting for a row, so only late reads show a queue for the machine. */
  private static final int MIN_LATE_READ_COUNT = 4;

  private static final int MIN_LIMIT = 4;
  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** The requests that were sent in one window. */
  static final class Window {
    private final long startNanos;
    private int pendingCount;

    private Window(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private Window current;

  /** Older requests wait for a lock, and must not keep all others out. */
  private Window previous;

  private int completedCount;
  private int lateCount;
  private int readCount;
  private int lateReadCount;
  private int lateWindowCount;
  private boolean hasRejected;
  private int limit = UNLIMITED;

  StandingQueueLimit(long nowNanos) {
    current = new Window(nowNanos);
    previous = new Window(nowNanos);
  }

  boolean permitsRequest(long nowNanos) {
    advanceWindow(nowNanos);
    boolean isPermitted = current.pendingCount + previous.pendingCount < limit;
    hasRejected |= !isPermitted;
    return isPermitted;
  }

  Window recordRequest() {
    current.pendingCount++;
    return current;
  }

  /** {@code isCompleted} is false for probes and refusals, which pass the queue. */
  void recordReply(Window window, boolean isCompleted, boolean isRead, long latencyNanos) {
    window.pendingCount--;
    if (isCompleted) {
      completedCount++;
      boolean isLate = latencyNanos > LATE_NANOS;
      lateCount += isLate ? 1 : 0;
      readCount += isRead ? 1 : 0;
      lateReadCount += isRead && isLate ? 1 : 0;
    }
  }

  private void advanceWindow(long nowNanos) {
    long durationNanos = nowNanos - current.startNanos;
    if (durationNanos < WINDOW_NANOS) {
      return;
    }
    boolean isLate =
        current.pendingCount + previous.pendingCount >= MIN_QUEUE_LENGTH
            && lateReadCount >= MIN_LATE_READ_COUNT
            && 2 * lateReadCount >= readCount
            && 4 * lateCount >= 3 * completedCount;
    lateWindowCount = isLate ? lateWindowCount + 1 : 0;
    limit =
        lateWindowCount >= MIN_LATE_WINDOW_COUNT || hasRejected
            ? (int) Math.max(MIN_LIMIT, completedCount * TARGET_DELAY_NANOS / durationNanos)
            : UNLIMITED;
    previous = current;
    current = new Window(nowNanos);
    completedCount = 0;
    lateCount = 0;
    readCount = 0;
    lateReadCount = 0;
    hasRejected = false;
  }
}
