package io.kiloshard.agent.pacing;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a paced event loop poll its sockets periodically instead of waking for each message. Each
 * read and each reply then carries several messages, and no sender pays for waking the loop. See
 * journal/batch-pacing.md.
 */
public final class WakeupCoalescer {
  /** A shorter pause is below the kernel's timer slack. */
  private static final long MIN_PERIOD_NANOS = TimeUnit.MICROSECONDS.toNanos(80);

  private final SingleThreadEventLoop loop;
  private final BatchPacer pacer;
  private final int pollPercent;
  private long lastResumeNanos = System.nanoTime();

  private WakeupCoalescer(SingleThreadEventLoop loop, BatchPacer pacer, int pollPercent) {
    this.loop = loop;
    this.pacer = pacer;
    this.pollPercent = pollPercent;
  }

  /** Polls every {@code pollPercent} percent of the batch interval, while {@code loop} runs. */
  public static void start(EventLoop loop, BatchPacer pacer, int pollPercent) {
    loop.execute(
        new WakeupCoalescer((SingleThreadEventLoop) loop, pacer, pollPercent)::schedulePause);
  }

  private void schedulePause() {
    long periodNanos = pacer.getIntervalNanos() * pollPercent / 100;
    if (periodNanos < MIN_PERIOD_NANOS || loop.isShuttingDown()) {
      loop.schedule(this::schedulePause, BatchPacer.SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      loop.executeAfterEventLoopIteration(() -> pauseLoop(periodNanos));
    }
  }

  /**
   * Runs after the iteration's writes. The task that it queues keeps the next poll from blocking.
   */
  private void pauseLoop(long periodNanos) {
    LockSupport.parkNanos(lastResumeNanos + periodNanos - System.nanoTime());
    lastResumeNanos = System.nanoTime();
    loop.execute(this::schedulePause);
  }
}
