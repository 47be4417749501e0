package io.kiloshard.agent.pacing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures, on Linux, how busy the calling thread and the CPUs that it may run on are. */
public final class CpuSampler {
  private static final Path HOST_STATISTICS = Path.of("/proc/stat");
  private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
  private static final Path THREAD_STATISTICS = Path.of("/proc/thread-self/schedstat");
  private static final Pattern ALLOWED_CPUS = Pattern.compile("Cpus_allowed:\\s*(\\S+)");

  /** The CPU's number, then its user, nice, system, idle, iowait, irq, softirq and steal ticks. */
  private static final Pattern CPU_LINE = Pattern.compile("cpu(\\d+)" + " (\\d+)".repeat(8));

  private static final int IDLE_GROUP = 5;
  private static final int IOWAIT_GROUP = 6;

  record CpuTime(long busy, long total) {
    double computeUtilizationSince(CpuTime earlier) {
      return (double) (busy - earlier.busy) / Math.max(1, total - earlier.total);
    }
  }

  private final BigInteger allowedCpus = parseAllowedCpus(readFile(PROCESS_STATUS));
  private CpuTime lastHostTime = new CpuTime(0, 0);
  private CpuTime lastThreadTime = new CpuTime(0, 0);

  public static boolean isSupported() {
    return Files.isReadable(HOST_STATISTICS);
  }

  /** Returns the higher of the two utilizations since the previous call, from 0 to 1. */
  double sampleUtilization() {
    var threadTime = new CpuTime(readRunnableNanos(), System.nanoTime());
    double utilization =
        Math.max(sampleHostUtilization(), threadTime.computeUtilizationSince(lastThreadTime));

    lastThreadTime = threadTime;
    return utilization;
  }

  /** Returns the utilization of the CPUs since the previous sample, from 0 to 1. */
  public double sampleHostUtilization() {
    CpuTime hostTime = parseHostTime(readFile(HOST_STATISTICS), allowedCpus);
    double utilization = hostTime.computeUtilizationSince(lastHostTime);
    lastHostTime = hostTime;
    return utilization;
  }

  /** Returns the affinity mask, with every bit set if {@code status} has none. */
  static BigInteger parseAllowedCpus(String status) {
    Matcher matcher = ALLOWED_CPUS.matcher(status);
    return matcher.find()
        ? new BigInteger(matcher.group(1).replace(",", ""), 16)
        : BigInteger.ZERO.not();
  }

  static CpuTime parseHostTime(String statistics, BigInteger allowedCpus) {
    long idle = 0;
    long total = 0;
    for (Matcher line = CPU_LINE.matcher(statistics); line.find(); ) {
      if (allowedCpus.testBit(Integer.parseInt(line.group(1)))) {
        idle += Long.parseLong(line.group(IDLE_GROUP)) + Long.parseLong(line.group(IOWAIT_GROUP));
        for (int group = 2; group <= line.groupCount(); group++) {
          total += Long.parseLong(line.group(group));
        }
      }
    }
    return new CpuTime(total - idle, total);
  }

  /**
   * Counts the wait for a CPU too: a thread that is often preempted is saturated at low CPU use.
   */
  private static long readRunnableNanos() {
    if (!Files.isReadable(THREAD_STATISTICS)) {
      return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
    String[] fields = readFile(THREAD_STATISTICS).split(" ", 3);
    return Long.parseLong(fields[0]) + Long.parseLong(fields[1]);
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
