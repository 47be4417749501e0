package io.kiloshard.agent.pacing;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.LoopPinner;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * Decides the shortest time between two batches of one queue. Waking a backend costs more CPU than
 * a typical statement, so a busy host gains capacity by waiting for larger batches. The interval is
 * zero while CPU is available or few statements are in progress. See journal/batch-limit.md.
 * Confined to the event loop.
 */
public final class BatchPacer {
  static final long SAMPLE_INTERVAL_MILLIS = 100;

  // Changes of the interval, as fractions of its maximum, per unit of utilization and sample.
  private static final double RISE_GAIN = 3;
  private static final double FALL_GAIN = 0.5;

  /**
   * The interval is at most about the time that PostgreSQL needs for the host's statements in
   * progress beyond {@link #UNPACED_COUNT}. So few would not share batches, and an unrelated CPU
   * load would otherwise throttle their clients.
   */
  private static final long STATEMENT_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(60);

  private static final int UNPACED_COUNT = 64;

  /**
   * With this many connections in one sample, most of the clients' sessions are in the network or
   * on other hosts, so the statements in progress understate them. See journal/many-proxies.md.
   */
  private static final int MANY_SENDERS_COUNT = 32;

  /** The interval that many senders allow, once the target is exceeded by the utilization below. */
  private static final long MANY_SENDERS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final double MANY_SENDERS_FULL_EXCESS = 0.2;

  /** Senders that coalesce their requests are absent from some samples. */
  private static final int COALESCING_SAMPLE_COUNT = 20;

  private static final double BUSY_UTILIZATION = 0.5;

  /** The statements of a shard in one sample from which reports yield. They alone cause fewer. */
  private static final int MIN_TRAFFIC_SAMPLE_COUNT = 2;

  private static final int CPUS_PER_REPORT_PERMIT = 4;

  /** A larger batch saves little more, so a busy shard gets a shorter interval. */
  private static final int FULL_BATCH_SIZE = 20;

  /** Leaves time for a second round's wait and batch. See journal/multi-round-pacing.md. */
  private static final int MULTI_ROUND_DIVISOR = 5;

  /**
   * What the agent's shards are asked to do.
   *
   * @param pendingCount the statements in progress on the host, estimated from one event loop
   * @param statementsPerShard the mean number of statements that a shard has ever received
   */
  public record Demand(int pendingCount, double statementsPerShard) {}

  /** Multiples of this spread any arithmetic progression of shard IDs evenly over the interval. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  private final long maxIntervalNanos;
  private final double targetUtilization;
  private final ReportQueue reportQueue;
  private double intervalFraction;
  private double averageUtilization;
  private double averagePendingCount;
  private double lastStatementsPerShard;
  private double averageSampleCount;
  private long sampleIndex;
  private int senderCount;
  private long coalescingEndIndex;
  private long intervalNanos;
  private long cycleStartNanos;

  BatchPacer(long maxIntervalNanos, double targetUtilization, int reportPermitCount) {
    reportQueue =
        new ReportQueue(reportPermitCount, () -> averageSampleCount >= MIN_TRAFFIC_SAMPLE_COUNT);
    this.maxIntervalNanos = maxIntervalNanos;
    this.targetUtilization = targetUtilization;
  }

  /** Whether saving CPU time matters more than latency. */
  public boolean isHostBusy() {
    return averageUtilization > BUSY_UTILIZATION;
  }

  /** Whether the senders should save packets while their requests queue. */
  public boolean needsCoalescing() {
    return sampleIndex < coalescingEndIndex && averageUtilization > targetUtilization;
  }

  /** Returns the action that one connection runs for each of its requests. */
  public Runnable createSenderCounter() {
    return new Runnable() {
      private long countedSampleIndex = -1;

      @Override
      public void run() {
        if (countedSampleIndex != sampleIndex) {
          countedSampleIndex = sampleIndex;
          senderCount++;
        }
      }
    };
  }

  public ReportQueue getReportQueue() {
    return reportQueue;
  }

  public long getIntervalNanos() {
    return intervalNanos;
  }

  /**
   * Returns when the batch after one at {@code lastSendNanos} is due. Each shard has a fixed slot
   * in the interval. Otherwise any stall would synchronize the shards, and their batches would
   * compete for the CPUs from then on.
   */
  public long findNextSlotNanos(int shardId, long lastSendNanos) {
    if (intervalNanos == 0) {
      return lastSendNanos;
    }
    long slotNanos = cycleStartNanos + (long) (shardId * GOLDEN_RATIO * intervalNanos);
    long earliestNanos = lastSendNanos + intervalNanos / 4;
    return earliestNanos + Math.floorMod(slotNanos - earliestNanos, intervalNanos);
  }

  /**
   * Returns when a batch is due that has a request of a statement with several rounds. A slot would
   * make such a statement wait for up to one interval in each round.
   *
   * @param oldestNanos since when the queue's oldest request has waited
   * @param multiRoundNanos the same for its oldest such request
   */
  public long findDeadlineNanos(long oldestNanos, long multiRoundNanos) {
    return oldestNanos
        + Math.min(
            intervalNanos, multiRoundNanos - oldestNanos + maxIntervalNanos / MULTI_ROUND_DIVISOR);
  }

  void recordSample(double utilization, Demand demand, long nowNanos) {
    double cyclePhase = (double) (nowNanos - cycleStartNanos) / Math.max(1, intervalNanos) % 1;
    double excess = utilization - targetUtilization;
    intervalFraction =
        Math.clamp(intervalFraction + excess * (excess > 0 ? RISE_GAIN : FALL_GAIN), 0, 1);
    averageUtilization += (utilization - averageUtilization) / 4;
    averagePendingCount += (demand.pendingCount() - averagePendingCount) / 4;
    // A shard that restarts makes the count fall.
    double sampleCount = Math.max(0, demand.statementsPerShard() - lastStatementsPerShard);
    lastStatementsPerShard = demand.statementsPerShard();
    averageSampleCount += (sampleCount - averageSampleCount) / 4;
    double fillNanos =
        FULL_BATCH_SIZE
            * TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MILLIS)
            / averageSampleCount;
    double allowedNanos = (averagePendingCount - UNPACED_COUNT) * STATEMENT_COST_NANOS;
    if (senderCount >= MANY_SENDERS_COUNT) {
      coalescingEndIndex = sampleIndex + COALESCING_SAMPLE_COUNT;
      double share = (averageUtilization - targetUtilization) / MANY_SENDERS_FULL_EXCESS;
      allowedNanos = Math.max(allowedNanos, Math.min(share, 1) * MANY_SENDERS_INTERVAL_NANOS);
    }
    senderCount = 0;
    sampleIndex++;
    intervalNanos =
        Math.clamp(
            (long) Math.min(allowedNanos, fillNanos),
            0,
            (long) (intervalFraction * maxIntervalNanos));
    cycleStartNanos = nowNanos - (long) (cyclePhase * intervalNanos);
  }

  /** Creates a pacer that samples the load for as long as {@code loop} runs. */
  public static BatchPacer start(
      ClusterConfig config,
      EventLoop loop,
      int hostLoopCount,
      Supplier<Demand> demand,
      DoubleSupplier hostUtilization) {
    var pacer =
        new BatchPacer(
            TimeUnit.MICROSECONDS.toNanos(config.getLong(Setting.BATCH_MAX_INTERVAL_MICROS)),
            config.getInt(Setting.BATCH_TARGET_CPU_PERCENT) / 100.0,
            Math.max(1, LoopPinner.CPU_COUNT / CPUS_PER_REPORT_PERMIT / hostLoopCount));
    loop.scheduleWithFixedDelay(
        () ->
            pacer.recordSample(hostUtilization.getAsDouble(), demand.get(), Environment.getNanos()),
        0,
        SAMPLE_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
    return pacer;
  }
}
