package io.kiloshard.core.cpu;

import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.EventExecutor;
import java.io.File;
import java.util.BitSet;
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

  /** With fewer, the unused part of a loop's CPU is too large a share of the host. */
  private static final int MIN_CPU_COUNT = 8;

  private static final long SAMPLE_INTERVAL_MILLIS = 500;
  private static final double BUSY_RUN_SHARE = 0.2;
  private static final double IDLE_RUN_SHARE = 0.1;

  /** A loop that waits this much shares its CPU with a thread that does not move away. */
  private static final double CONTENDED_WAIT_SHARE = 0.45;

  private @Nullable CpuClaim claim;
  private @Nullable ThreadTimes lastTimes;

  /** Returns a pinner that never pins unless {@code isEnabled} and the host is suitable. */
  public static LoopPinner start(EventExecutor loop, boolean isEnabled) {
    var pinner = new LoopPinner();
    int cpuCount = Runtime.getRuntime().availableProcessors();
    // Under a CPU quota, other containers use the same CPUs.
    if (isEnabled
        && Epoll.isAvailable()
        && cpuCount >= MIN_CPU_COUNT
        && cpuCount == CpuAffinity.getProcessCpus().cardinality()) {
      loop.scheduleWithFixedDelay(
              pinner::sampleLoad, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
          .addListener(_ -> pinner.replaceClaim(null));
    }
    return pinner;
  }

  /** Returns the loop's CPU, or {@link #NO_CPU}. */
  public int getCpu() {
    return claim == null ? NO_CPU : claim.cpu();
  }

  void recordSample(double runShare, double waitShare) {
    if (claim != null) {
      unpinChildThreads(claim.toCpus());
    }
    if (runShare < IDLE_RUN_SHARE) {
      replaceClaim(null);
    } else if (claim == null ? runShare > BUSY_RUN_SHARE : waitShare > CONTENDED_WAIT_SHARE) {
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
    if (Objects.equals(claim, newClaim)) {
      return;
    }
    if (claim != null) {
      claim.close();
    }
    claim = newClaim;
    CpuAffinity.setCpus(0, claim == null ? CpuAffinity.getProcessCpus() : claim.toCpus());
  }

  /** A thread inherits the affinity of its creator, and the loop can start pool threads. */
  private static void unpinChildThreads(BitSet loopCpus) {
    String[] threadIds = new File("/proc/self/task").list();
    for (String name : Objects.requireNonNullElse(threadIds, new String[0])) {
      int threadId = Integer.parseInt(name);
      if (CpuAffinity.getCpus(threadId).equals(loopCpus)) {
        CpuAffinity.setCpus(threadId, CpuAffinity.getProcessCpus());
      }
    }
    CpuAffinity.setCpus(0, loopCpus);
  }
}
