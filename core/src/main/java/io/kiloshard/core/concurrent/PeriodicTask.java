package io.kiloshard.core.concurrent;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sleeps for at most {@code delay} and runs {@code step}, until its thread is interrupted. A
 * failure does not end the task, and is logged unless it repeats the previous one.
 */
public record PeriodicTask(Duration delay, Step step) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  private static final Duration MAX_ALIGNED_DELAY = Duration.ofMillis(250);

  /** One iteration. It may block. */
  @FunctionalInterface
  public interface Step {
    void run() throws Exception;
  }

  /** Runs this task on a new virtual thread. */
  public Thread startThread(String name) {
    return Thread.ofVirtual().name(name).start(this);
  }

  /** Frequent tasks run at multiples of their delay, so that one wake-up serves all shards. */
  private Duration computeSleepDuration(long nowNanos) {
    return delay.isZero() || delay.compareTo(MAX_ALIGNED_DELAY) > 0
        ? delay
        : delay.minusNanos(Math.floorMod(nowNanos, delay.toNanos()));
  }

  @Override
  public void run() {
    Thread thread = Thread.currentThread();
    String previousFailure = "";
    while (!thread.isInterrupted()) {
      try {
        Thread.sleep(computeSleepDuration(System.nanoTime()));
        step.run();
        previousFailure = "";
      } catch (InterruptedException e) {
        return;
      } catch (Exception e) {
        if (!thread.isInterrupted() && !previousFailure.equals(e.toString())) {
          LOG.warn("{} failed and will run again: {}", thread.getName(), e.toString());
        }
        previousFailure = e.toString();
      }
    }
  }
}
