package io.kiloshard.core.cpu;

import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.EventExecutor;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Pins an event loop to a CPU while it is busy. Linux tends to queue a woken thread behind its
 * waker, so loops that exchange messages can share one CPU while others are idle. See
 * journal/cpu-affinity.md. Confined to the event loop.
 */
public final class LoopPinner {
  public static final int NO_CPU = -1;

  /**
   * The CPUs of this process. The JVM's own figure follows the calling thread's affinity, so it is
   * read before any loop is pinned.
   */
  public static final int CPU_COUNT = Runtime.getRuntime().availableProcessors();

  /** With fewer, the unused part of a loop's CPU is too large a share of the host. */
  private static final int MIN_CPU_COUNT = 4;

  private static final int MIN_LARGE_HOST_CPU_COUNT = 8;

  private static final long SAMPLE_INTERVAL_MILLIS = 500;
  private static final double BUSY_RUN_SHARE = 0.2;
  private static final double IDLE_RUN_SHARE = 0.1;

  /** A loop that waits this much shares its CPU with a thread that does not move away. */
  private static final double CONTENDED_WAIT_SHARE = 0.45;

  /** Is null if pinning is disabled. */
  private final @Nullable ThreadAffinities affinities;

  private @Nullable CpuClaim claim;
  private @Nullable ThreadTimes lastTimes;

  LoopPinner(@Nullable ThreadAffinities affinities) {
    this.affinities = affinities;
  }

  public static boolean isHostSuitable() {
    // Under a CPU quota, other containers use the same CPUs.
    return Epoll.isAvailable()
        && CPU_COUNT >= MIN_CPU_COUNT
        && CPU_COUNT == CpuAffinity.getProcessCpus().cardinality();
  }

  /** Tests whether the host also has CPUs to spare, for compilers and for polling. */
  public static boolean isHostLarge() {
    return isHostSuitable() && CPU_COUNT >= MIN_LARGE_HOST_CPU_COUNT;
  }

  /** Returns a pinner that never pins unless {@code isEnabled} and the host is suitable. */
  public static LoopPinner start(EventExecutor loop, boolean isEnabled) {
    var pinner =
        new LoopPinner(isEnabled && isHostSuitable() ? ThreadAffinities.getInstance() : null);
    if (pinner.isEnabled()) {
      loop.scheduleWithFixedDelay(
              pinner::sampleLoad, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
          .addListener(_ -> pinner.replaceClaim(null));
    }
    return pinner;
  }

  public boolean isEnabled() {
    return affinities != null;
  }

  /** Returns the loop's CPU, or {@link #NO_CPU}. */
  public int getCpu() {
    return claim == null ? NO_CPU : claim.cpu();
  }

  void recordSample(double runShare, double waitShare) {
    if (runShare < IDLE_RUN_SHARE) {
      replaceClaim(null);
    } else if (waitShare > CONTENDED_WAIT_SHARE || claim == null && runShare > BUSY_RUN_SHARE) {
      replaceClaim(CpuClaim.claimCpu(CpuAffinity.getProcessCpus()));
    }
  }

  private void sampleLoad() {
    ThreadTimes times = ThreadTimes.sampleThread();
    if (lastTimes != null) {
      recordSample(times.computeRunShare(lastTimes), times.computeWaitShare(lastTimes));
    }
    lastTimes = times;
  }

  private void replaceClaim(@Nullable CpuClaim newClaim) {
    if (affinities == null || Objects.equals(claim, newClaim)) {
      return;
    }
    if (claim != null) {
      claim.close();
    }
    claim = newClaim;
    if (claim == null) {
      affinities.unpinCurrentThread();
    } else {
      affinities.pinCurrentThread(claim.toCpus());
    }
  }
}
