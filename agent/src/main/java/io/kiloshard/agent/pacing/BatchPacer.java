package io.kiloshard.agent.pacing;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Decides the shortest time between two batches of one queue. Waking a backend costs more CPU than
 * a typical statement, so a busy host gains capacity by waiting for larger batches. The interval is
 * zero while CPU is available or few statements are in progress. See journal/batch-pacing.md.
 * Confined to the event loop.
 */
public final class BatchPacer {
  static final long SAMPLE_INTERVAL_MILLIS = 100;

  // Changes of the interval, as fractions of its maximum, per unit of utilization and sample.
  private static final double RISE_GAIN = 3;
  private static final double FALL_GAIN = 0.5;

  /**
   * The interval is at most the time that PostgreSQL needs for the other statements in progress.
   * Otherwise an unrelated CPU load would throttle a client that sends one statement at a time.
   */
  private static final long STATEMENT_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(60);

  private final long maxIntervalNanos;
  private final double targetUtilization;
  private double intervalFraction;
  private double averagePendingCount;
  private long intervalNanos;

  BatchPacer(long maxIntervalNanos, double targetUtilization) {
    this.maxIntervalNanos = maxIntervalNanos;
    this.targetUtilization = targetUtilization;
  }

  public long getIntervalNanos() {
    return intervalNanos;
  }

  void recordSample(double utilization, int pendingCount) {
    double excess = utilization - targetUtilization;
    intervalFraction =
        Math.clamp(intervalFraction + excess * (excess > 0 ? RISE_GAIN : FALL_GAIN), 0, 1);
    averagePendingCount += (pendingCount - averagePendingCount) / 4;
    intervalNanos =
        Math.clamp(
            (long) ((averagePendingCount - 1) * STATEMENT_COST_NANOS),
            0,
            (long) (intervalFraction * maxIntervalNanos));
  }

  /** Creates a pacer that samples the load for as long as {@code loop} runs. */
  public static BatchPacer start(ClusterConfig config, EventLoop loop, IntSupplier pendingCount) {
    var pacer =
        new BatchPacer(
            TimeUnit.MICROSECONDS.toNanos(config.getLong(Setting.BATCH_MAX_INTERVAL_MICROS)),
            config.getInt(Setting.BATCH_TARGET_CPU_PERCENT) / 100.0);
    if (CpuSampler.isSupported()) {
      var sampler = new CpuSampler();
      loop.scheduleWithFixedDelay(
          () -> pacer.recordSample(sampler.sampleUtilization(), pendingCount.getAsInt()),
          0,
          SAMPLE_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
    return pacer;
  }
}
