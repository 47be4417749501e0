package io.kiloshard.cli.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The cores and memory from which process sizes are derived. */
public record HostResources(int coreCount, long memoryMegabytes) {
  /** Measures this host, within the CPU affinity and cgroup limits of this process. */
  public static HostResources detectResources() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new HostResources(Runtime.getRuntime().availableProcessors(), memoryBytes >> 20);
  }
}
