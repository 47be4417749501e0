package io.kiloshard.proxy.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Recognizes an agent that stalls repeatedly, seconds before the controller can. Unanswered
 * requests may be waiting for a lock, so they only trigger a probe, whose round trip is the stall.
 * See journal/slow-shard-share.md. Confined to the event loop.
 */
final class StallTracker {
  /** The clock is read only for every this many requests in a row without any reply. */
  private static final int UNANSWERED_COUNT_STEP = 4;

  private static final long PROBE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A probe that takes this long is late. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A stall repeats an earlier one if it begins within this multiple of that one's duration. */
  private static final int REPETITION_FACTOR = 3;

  private static final long MAX_REPETITION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Either process may have just started, and stalls until it has compiled the request path. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Supplier<CompletableFuture<?>> probeSender;
  private final LongSupplier clock;
  private final long creationNanos;
  private int unansweredCount;
  private long silenceStartNanos;
  private boolean isProbing;
  private long probeNanos;

  /** Whether a stall has ended, and {@link #repetitionEndNanos} may not have passed. */
  private boolean hasStalled;

  private long repetitionEndNanos;
  private long lastLateReplyNanos;

  StallTracker(Supplier<CompletableFuture<?>> probeSender, LongSupplier clock) {
    this.probeSender = probeSender;
    this.clock = clock;
    creationNanos = clock.getAsLong();
    lastLateReplyNanos = creationNanos - MAX_REPETITION_NANOS;
  }

  void recordRequest() {
    if (++unansweredCount % UNANSWERED_COUNT_STEP != 0 || isProbing) {
      return;
    }
    long nowNanos = clock.getAsLong();
    if (unansweredCount == UNANSWERED_COUNT_STEP) {
      silenceStartNanos = nowNanos;
    } else if (nowNanos - silenceStartNanos >= PROBE_AFTER_NANOS) {
      isProbing = true;
      probeNanos = nowNanos;
      probeSender.get().thenRun(this::finishProbe);
    }
  }

  void recordReply() {
    unansweredCount = 0;
  }

  /** Whether a stall has ended so recently that one that began now would repeat it. */
  boolean hasRecentStall() {
    hasStalled =
        hasStalled && (isProbing ? probeNanos : clock.getAsLong()) - repetitionEndNanos < 0;
    return hasStalled;
  }

  /** Whether the agent has answered nothing since a probe that is late. */
  boolean isStalled() {
    return isProbing && unansweredCount > 0 && clock.getAsLong() - probeNanos >= LATE_NANOS;
  }

  /** Whether a probe has been late within the time in which stalls count as repetitions. */
  boolean hasBeenLate() {
    return isStalled() || clock.getAsLong() - lastLateReplyNanos < MAX_REPETITION_NANOS;
  }

  private void finishProbe() {
    isProbing = false;
    long nowNanos = clock.getAsLong();
    long durationNanos = nowNanos - probeNanos;
    if (durationNanos >= LATE_NANOS) {
      lastLateReplyNanos = nowNanos;
    }
    if (durationNanos >= MIN_STALL_NANOS && probeNanos - creationNanos >= WARM_UP_NANOS) {
      hasStalled = true;
      repetitionEndNanos =
          nowNanos + Math.min(REPETITION_FACTOR * durationNanos, MAX_REPETITION_NANOS);
    }
  }
}
