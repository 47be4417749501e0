package io.kiloshard.agent.pacing;

import io.kiloshard.core.cpu.CpuAffinity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures, on Linux, how busy the CPUs of this process are. */
public final class CpuSampler {
  private static final Path HOST_STATISTICS = Path.of("/proc/stat");

  /** The CPU's number, then its user, nice, system, idle, iowait, irq, softirq and steal ticks. */
  private static final Pattern CPU_LINE = Pattern.compile("cpu(\\d+)" + " (\\d+)".repeat(8));

  private static final int IDLE_GROUP = 5;
  private static final int IOWAIT_GROUP = 6;

  record CpuTime(long busy, long total) {
    double computeUtilizationSince(CpuTime earlier) {
      return (double) (busy - earlier.busy) / Math.max(1, total - earlier.total);
    }
  }

  private final BitSet allowedCpus = CpuAffinity.getProcessCpus();
  private CpuTime lastHostTime = new CpuTime(0, 0);

  public static boolean isSupported() {
    return Files.isReadable(HOST_STATISTICS);
  }

  /** Returns the utilization of the CPUs since the previous sample, from 0 to 1. */
  public double sampleHostUtilization() {
    CpuTime hostTime = parseHostTime(readFile(HOST_STATISTICS), allowedCpus);
    double utilization = hostTime.computeUtilizationSince(lastHostTime);
    lastHostTime = hostTime;
    return utilization;
  }

  static CpuTime parseHostTime(String statistics, BitSet allowedCpus) {
    long idle = 0;
    long total = 0;
    for (Matcher line = CPU_LINE.matcher(statistics); line.find(); ) {
      if (allowedCpus.get(Integer.parseInt(line.group(1)))) {
        idle += Long.parseLong(line.group(IDLE_GROUP)) + Long.parseLong(line.group(IOWAIT_GROUP));
        for (int group = 2; group <= line.groupCount(); group++) {
          total += Long.parseLong(line.group(group));
        }
      }
    }
    return new CpuTime(total - idle, total);
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
