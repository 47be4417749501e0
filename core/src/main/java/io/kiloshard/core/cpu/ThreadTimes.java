package io.kiloshard.core.cpu;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** How long a thread had run, and waited for a CPU, at {@code sampleNanos}. */
public record ThreadTimes(long runNanos, long waitNanos, long sampleNanos) {
  private static final Path STATISTICS = Path.of("/proc/thread-self/schedstat");

  /** Samples the calling thread. The wait is 0 on a kernel that does not report it. */
  public static ThreadTimes sampleThread() {
    try {
      String[] fields = Files.readString(STATISTICS).split(" ", 3);
      return new ThreadTimes(
          Long.parseLong(fields[0]), Long.parseLong(fields[1]), System.nanoTime());
    } catch (IOException e) {
      return new ThreadTimes(
          ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), 0, System.nanoTime());
    }
  }

  public double computeRunShare(ThreadTimes earlier) {
    return (double) (runNanos - earlier.runNanos) / Math.max(1, sampleNanos - earlier.sampleNanos);
  }

  public double computeWaitShare(ThreadTimes earlier) {
    return (double) (waitNanos - earlier.waitNanos)
        / Math.max(1, sampleNanos - earlier.sampleNanos);
  }
}
