package io.kiloshard.core.cpu;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Objects;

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

  /**
   * Gives {@code cpus} to all threads except the main thread and pinned loops. That includes the
   * threads that have inherited {@code loopCpus} from the calling loop.
   */
  static void assignThreads(BitSet cpus, BitSet loopCpus) {
    String ownThreadId = findOwnThreadId();
    String[] threadIds = new File("/proc/self/task").list();
    for (String name : Objects.requireNonNullElse(threadIds, new String[0])) {
      int threadId = Integer.parseInt(name);
      BitSet current = CpuAffinity.getCpus(threadId);
      if (threadId != ProcessHandle.current().pid()
          && !name.equals(ownThreadId)
          && !current.equals(cpus)
          && (current.cardinality() > 1 || current.equals(loopCpus))) {
        CpuAffinity.setCpus(threadId, cpus);
      }
    }
  }

  private static String findOwnThreadId() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
