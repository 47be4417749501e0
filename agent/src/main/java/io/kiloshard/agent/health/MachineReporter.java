package io.kiloshard.agent.health;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.server.AgentLoad;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.health.MachineReport;
import io.kiloshard.core.health.MachineReport.Sample;
import io.kiloshard.core.health.Slowness;
import io.kiloshard.core.rpc.Empty;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/** Answers {@link MachineReport#METHOD}. See journal/slow-primary.md. */
public final class MachineReporter {
  /** A report covers this many intervals between requests, so that it spans a cycle of pauses. */
  private static final int INTERVAL_COUNT = 2;

  /** The CPU time of all servers takes a file for each backend, so it is read only when needed. */
  private static final double MIN_LATE_SHARE_FOR_CPU_TIME = 0.1;

  /** An unknown usage may explain any delay. */
  private static final double UNKNOWN_USAGE = Double.MAX_VALUE;

  private record Counters(
      long nanos,
      PauseMeter.Totals lateness,
      double cpuSeconds,
      double diskBytes,
      double networkBytes) {}

  private final AgentContext agent;
  private final Path directory;
  private final PauseMeter pauseMeter = new PauseMeter();
  private final FlushProbe flushProbe;
  private final Deque<Counters> history = new ArrayDeque<>();

  private MachineReporter(AgentContext agent) {
    this.agent = agent;
    directory = agent.getConfig().getNodeDirectory(agent.getName());
    flushProbe = new FlushProbe(directory);
  }

  /** Returns the action that stops the probes. */
  public static Runnable install(AgentContext agent) {
    var reporter = new MachineReporter(agent);
    List<Thread> threads =
        List.of(
            Thread.ofPlatform().daemon().name("pause-meter").start(reporter.pauseMeter),
            Thread.ofPlatform().daemon().name("flush-probe").start(reporter.flushProbe));
    agent
        .getControlMethods()
        .registerMethod(
            MachineReport.METHOD,
            Empty.class,
            _ -> new MachineReport(reporter.takeSamples(), AgentLoad.reportQueues(agent)));
    return () -> threads.forEach(Thread::interrupt);
  }

  private synchronized Map<Slowness, Sample> takeSamples() {
    if (!LinuxCounters.isSupported()) {
      return Map.of();
    }
    PauseMeter.Totals lateness = pauseMeter.getTotals();
    PauseMeter.Totals earlier = history.isEmpty() ? lateness : history.getFirst().lateness();
    double elapsedNanos = Math.max(1, lateness.elapsedNanos() - earlier.elapsedNanos());
    double pausedShare = Math.max(0, lateness.pausedNanos() - earlier.pausedNanos()) / elapsedNanos;
    double waitShare = Math.max(0, lateness.cpuWaitNanos() - earlier.cpuWaitNanos()) / elapsedNanos;
    boolean isLate = pausedShare + waitShare >= MIN_LATE_SHARE_FOR_CPU_TIME;
    var current =
        new Counters(
            System.nanoTime(),
            lateness,
            isLate ? LinuxCounters.sumCpuSeconds(listDataDirectories()) : Double.NaN,
            LinuxCounters.sumDiskBytes(directory),
            LinuxCounters.sumNetworkBytes());
    Counters first = history.isEmpty() ? current : history.getFirst();
    double cpuUsage = isLate ? computeCpuUsage(current) : 0;
    history.addLast(current);
    if (history.size() > INTERVAL_COUNT) {
      history.removeFirst();
    }
    double micros = (current.nanos() - first.nanos()) / 1e3;
    return Map.of(
        // Load causes pauses only through a CPU quota, so an unknown usage does not explain them.
        Slowness.PAUSED,
        new Sample(pausedShare, Double.isNaN(cpuUsage) ? 0 : cpuUsage, agent.getName()),
        Slowness.CPU,
        new Sample(waitShare, replaceUnknown(cpuUsage), LinuxCounters.identifyCpus()),
        Slowness.DISK,
        new Sample(
            flushProbe.sampleMillis(),
            replaceUnknown((current.diskBytes() - first.diskBytes()) / micros),
            LinuxCounters.identifyDisk(directory)),
        Slowness.NETWORK,
        new Sample(
            0,
            replaceUnknown((current.networkBytes() - first.networkBytes()) / micros),
            agent.getConfig().getNode(agent.getName()).host()));
  }

  /** The JVM's CPU count is limited by a quota. */
  private double computeCpuUsage(Counters current) {
    return history.stream()
        .filter(earlier -> !Double.isNaN(earlier.cpuSeconds()))
        .findFirst()
        .map(
            earlier ->
                (current.cpuSeconds() - earlier.cpuSeconds())
                    / ((current.nanos() - earlier.nanos()) / 1e9)
                    / LoopPinner.CPU_COUNT)
        .orElse(Double.NaN);
  }

  private List<Path> listDataDirectories() {
    return agent.getRoutingTable().shards().stream()
        .flatMap(shard -> shard.nodes().stream())
        .filter(node -> node.agentName().equals(agent.getName()))
        .map(node -> agent.getConfig().getNodeDirectory(node.name()))
        .toList();
  }

  private static double replaceUnknown(double usage) {
    return Double.isFinite(usage) ? usage : UNKNOWN_USAGE;
  }
}
