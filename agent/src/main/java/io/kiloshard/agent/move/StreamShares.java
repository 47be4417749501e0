package io.kiloshard.agent.move;

import io.kiloshard.core.concurrent.Environment;
import java.util.DoubleSummaryStatistics;
import java.util.concurrent.TimeUnit;

/**
 * An attempt's shares of the {@link CopyBudget}s of its two hosts. Inserting a row costs several
 * times as much as reading it, so each share limits only the work on its own host. Thread-safe.
 */
final class StreamShares {
  record Sample(double sourceCount, double targetCount) {}

  /** May block. */
  interface Sampler {
    Sample takeSample() throws InterruptedException;
  }

  private final Sampler sampler;
  private final DoubleSummaryStatistics sourceCounts = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics targetCounts = new DoubleSummaryStatistics();
  private Sample sample = new Sample(1, 1);
  private long nextSampleNanos = Environment.getNanos();

  StreamShares(Sampler sampler) {
    this.sampler = sampler;
  }

  /** Calls the {@link Sampler} at most once per sample interval. */
  synchronized Sample awaitSample() throws InterruptedException {
    if (Environment.getNanos() - nextSampleNanos >= 0) {
      sample = sampler.takeSample();
      sourceCounts.accept(sample.sourceCount);
      targetCounts.accept(sample.targetCount);
      nextSampleNanos = Environment.getNanos() + CopyBudget.SAMPLE_INTERVAL_NANOS;
    }
    return sample;
  }

  synchronized String formatMeans() {
    return "%.2f streams on the source and %.2f on the target"
        .formatted(sourceCounts.getAverage(), targetCounts.getAverage());
  }

  /** Returns the pause after a statement of {@code elapsedNanos} that keeps it in its share. */
  static long computeIdleNanos(long elapsedNanos, double streamCount) {
    return (long) (Math.min(elapsedNanos, CopyBudget.MAX_BUSY_NANOS) * (1 / streamCount - 1));
  }

  static void sleepAfterStatement(long elapsedNanos, double streamCount)
      throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(computeIdleNanos(elapsedNanos, streamCount));
  }
}
