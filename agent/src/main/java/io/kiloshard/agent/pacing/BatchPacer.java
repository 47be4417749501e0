package io.kiloshard.agent.pacing;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Setting;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Adapts a {@link BatchLimiter} so that just enough batches run to keep the host's CPUs busy.
 * Waking a backend costs more CPU than a typical statement, so further statements are better spent
 * waiting for a larger batch than for a CPU. See journal/batch-limit.md. Confined to the event
 * loop.
 */
public final class BatchPacer {
  private static final long SAMPLE_INTERVAL_MILLIS = 100;

  /** The change of the limit's logarithm, per unit of utilization and sample. */
  private static final double GAIN = 2;

  /**
   * Between these numbers of requests for each shard, the target falls by {@link #BACKLOG_MARGIN}.
   * Further batches would then split a backlog that a few large ones serve with half the CPU time.
   */
  private static final double MIN_BACKLOG = 4;

  private static final double MAX_BACKLOG = 10;
  private static final double BACKLOG_MARGIN = 0.2;

  private static final int MAX_LIMIT_FACTOR = 8;
  private static final double BUSY_UTILIZATION = 0.5;

  private final BatchLimiter limiter;
  private final double targetUtilization;

  /** One batch for each CPU of this loop, so that unrelated CPU load cannot throttle clients. */
  private final int minLimit;

  private double limit;
  private long lastDeferralCount;
  private double meanUtilization;

  BatchPacer(EventExecutor loop, int minLimit, long maxWaitNanos, double targetUtilization) {
    this.minLimit = minLimit;
    this.targetUtilization = targetUtilization;
    limit = 2.0 * minLimit;
    limiter = new BatchLimiter(loop, (int) limit, maxWaitNanos);
  }

  /** Creates a pacer that samples the load for as long as {@code loop} runs. */
  public static BatchPacer start(
      ClusterConfig config, NodeConfig agent, EventLoop loop, DoubleSupplier requestsPerShard) {
    int hostLoopCount =
        config.countColocatedNodes(agent) * config.getInt(Setting.AGENT_EVENT_LOOPS);
    boolean isSupported = CpuSampler.isSupported();
    var pacer =
        new BatchPacer(
            loop,
            Math.max(2, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), hostLoopCount)),
            isSupported
                ? TimeUnit.MICROSECONDS.toNanos(config.getLong(Setting.BATCH_MAX_INTERVAL_MICROS))
                : 0,
            config.getInt(Setting.BATCH_TARGET_CPU_PERCENT) / 100.0);
    if (isSupported) {
      var sampler = new CpuSampler();
      loop.scheduleWithFixedDelay(
          () ->
              pacer.recordSample(
                  sampler.sampleHostUtilization(),
                  sampler.sampleThreadUtilization(),
                  requestsPerShard.getAsDouble()),
          0,
          SAMPLE_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
    return pacer;
  }

  public BatchLimiter getLimiter() {
    return limiter;
  }

  /** Whether saving CPU time matters more than latency, on the host or on this event loop. */
  public boolean isHostBusy() {
    return meanUtilization > BUSY_UTILIZATION;
  }

  void recordSample(double hostUtilization, double loopUtilization, double requestsPerShard) {
    meanUtilization += (Math.max(hostUtilization, loopUtilization) - meanUtilization) / 4;
    double target =
        targetUtilization
            - BACKLOG_MARGIN
                * Math.clamp((requestsPerShard - MIN_BACKLOG) / (MAX_BACKLOG - MIN_BACKLOG), 0, 1);
    // A limit that delayed no batch is not the cause of idle CPUs.
    if (hostUtilization > target || limiter.getDeferralCount() > lastDeferralCount) {
      limit =
          Math.clamp(
              limit * Math.exp(GAIN * (target - hostUtilization)),
              minLimit,
              MAX_LIMIT_FACTOR * minLimit);
      limiter.setLimit((int) limit);
    }
    lastDeferralCount = limiter.getDeferralCount();
  }
}
