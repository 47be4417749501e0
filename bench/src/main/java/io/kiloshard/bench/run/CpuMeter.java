package io.kiloshard.bench.run;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads the CPU time of process trees on this Linux host, summed by role. */
public final class CpuMeter {
  /** /proc reports times in units of USER_HZ, which is 100 on every supported architecture. */
  private static final long MICROS_PER_TICK = 10_000;

  // Indexes in /proc/PID/stat, counted from the field after the command name.
  private static final int PARENT_FIELD = 1;
  private static final int FIRST_TIME_FIELD = 11;
  private static final int LAST_TIME_FIELD = 14;

  /** The time includes children that have exited, such as autovacuum workers. */
  private record ProcessUsage(long parentPid, long cpuMicros) {}

  private final Map<Long, String> roleByPid;

  /** Creates a meter for these processes and this one. With an empty map it measures nothing. */
  public CpuMeter(Map<Long, String> roleByPid) {
    this.roleByPid = new HashMap<>(roleByPid);
    if (!roleByPid.isEmpty()) {
      this.roleByPid.put(ProcessHandle.current().pid(), "generator");
    }
  }

  /** Attributes each process to the role of its nearest listed ancestor. */
  Map<String, Long> readCpuMicros() {
    if (roleByPid.isEmpty()) {
      return Map.of();
    }
    Map<Long, ProcessUsage> usageByPid = new HashMap<>();
    ProcessHandle.allProcesses()
        .map(ProcessHandle::pid)
        .forEach(pid -> readUsage(pid).ifPresent(usage -> usageByPid.put(pid, usage)));
    Map<String, Long> microsByRole = new TreeMap<>();
    usageByPid.forEach(
        (pid, usage) -> {
          long ancestor = pid;
          while (!roleByPid.containsKey(ancestor) && usageByPid.containsKey(ancestor)) {
            ancestor = usageByPid.get(ancestor).parentPid;
          }
          String role = roleByPid.get(ancestor);
          if (role != null) {
            microsByRole.merge(role, usage.cpuMicros, Long::sum);
          }
        });
    return microsByRole;
  }

  private static Optional<ProcessUsage> readUsage(long pid) {
    try {
      String line =
          Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
      String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
      long ticks =
          Arrays.stream(fields, FIRST_TIME_FIELD, LAST_TIME_FIELD + 1)
              .mapToLong(Long::parseLong)
              .sum();
      return Optional.of(
          new ProcessUsage(Long.parseLong(fields[PARENT_FIELD]), ticks * MICROS_PER_TICK));
    } catch (IOException processExited) {
      return Optional.empty();
    }
  }
}
