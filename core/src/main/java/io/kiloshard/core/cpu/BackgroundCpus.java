package io.kiloshard.core.cpu;

import java.util.BitSet;

/**
 * The CPUs for compilers, garbage collectors and autovacuum. Linux moves such long-running threads
 * to the CPU of a pinned event loop, because it has the fewest runnable threads. See
 * journal/cpu-affinity.md.
 */
public final class BackgroundCpus {
  private static final double MIN_CPU_SHARE = 0.25;

  private BackgroundCpus() {}

  /** Returns this process's CPUs that no event loop has claimed, or all if too few remain. */
  public static BitSet findCpus() {
    BitSet processCpus = CpuAffinity.getProcessCpus();
    var unclaimedCpus = new BitSet();
    processCpus.stream().filter(cpu -> !CpuClaim.isClaimed(cpu)).forEach(unclaimedCpus::set);
    return unclaimedCpus.cardinality() >= Math.max(2, MIN_CPU_SHARE * processCpus.cardinality())
        ? unclaimedCpus
        : processCpus;
  }
}
