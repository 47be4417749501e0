package io.kiloshard.agent.health;

import io.kiloshard.core.cpu.CpuAffinity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Reads the kernel's usage counters. A counter that is not available is NaN. */
final class LinuxCounters {
  private static final double TICKS_PER_SECOND = 100;
  private static final double SECTOR_BYTES = 512;

  /** A device is limited in operations too, so each counts as this many further bytes. */
  private static final double OPERATION_BYTES = 16_384;

  private LinuxCounters() {}

  static boolean isSupported() {
    return Files.isReadable(Path.of("/proc/self/stat"));
  }

  /** Returns a text that is equal for the processes that compete for the same CPUs. */
  static String identifyCpus() {
    return identifyControlGroup() + CpuAffinity.getProcessCpus();
  }

  /** Returns a text that is equal for the processes that have the same access to a device. */
  static String identifyDisk(Path directory) {
    return identifyControlGroup() + findDeviceNumber(directory);
  }

  /** Returns the CPU time of this process, and of the servers in {@code dataDirectories}. */
  static double sumCpuSeconds(List<Path> dataDirectories) {
    double seconds = readCpuSeconds("self");
    for (Path directory : dataDirectories) {
      String pid = readText(directory.resolve("postmaster.pid")).lines().findFirst().orElse("");
      // The server is stopped, on another host, or in another PID namespace.
      if (!readText(Path.of("/proc", pid, "comm")).startsWith("post")) {
        return Double.NaN;
      }
      String children = readText(Path.of("/proc", pid, "task", pid, "children"));
      if (children.isBlank()) {
        return Double.NaN;
      }
      seconds += readCpuSeconds(pid);
      seconds += splitFields(children).stream().mapToDouble(LinuxCounters::readCpuSeconds).sum();
    }
    return seconds;
  }

  /** Returns the bytes that the device of {@code directory} has read and written. */
  static double sumDiskBytes(Path directory) {
    List<String> fields =
        splitFields(readText(Path.of("/sys/dev/block", findDeviceNumber(directory), "stat")));
    return fields.isEmpty()
        ? Double.NaN
        : sumFields(fields, 0, 4) * OPERATION_BYTES + sumFields(fields, 2, 6) * SECTOR_BYTES;
  }

  /** Returns the bytes that all interfaces except the loopback have received and sent. */
  static double sumNetworkBytes() {
    return readText(Path.of("/proc/net/dev"))
        .lines()
        .filter(line -> line.contains(":") && !line.strip().startsWith("lo:"))
        .mapToDouble(line -> sumFields(splitFields(line.substring(line.indexOf(':') + 1)), 0, 8))
        .sum();
  }

  /** Includes the children that have exited. Returns 0 if the process itself has. */
  private static double readCpuSeconds(String pid) {
    String text = readText(Path.of("/proc", pid, "stat"));
    List<String> fields = splitFields(text.substring(text.lastIndexOf(')') + 1));
    return fields.isEmpty() ? 0 : sumFields(fields, 11, 12, 13, 14) / TICKS_PER_SECOND;
  }

  private static String identifyControlGroup() {
    return readText(Path.of("/proc/sys/kernel/random/boot_id"))
        + readText(Path.of("/proc/self/cgroup"));
  }

  /** Returns "MAJOR:MINOR", decoded as in makedev(3), or "unknown". */
  private static String findDeviceNumber(Path directory) {
    try {
      long device = (Long) Files.getAttribute(directory, "unix:dev");
      return ((device >> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >> 12) & 0xffffff00L));
    } catch (IOException e) {
      return "unknown";
    }
  }

  private static double sumFields(List<String> fields, int... indexes) {
    return Arrays.stream(indexes).mapToDouble(index -> Double.parseDouble(fields.get(index))).sum();
  }

  private static List<String> splitFields(String text) {
    return text.isBlank() ? List.of() : List.of(text.strip().split("\\s+"));
  }

  /** Returns an empty string if {@code file} cannot be read. */
  private static String readText(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}
