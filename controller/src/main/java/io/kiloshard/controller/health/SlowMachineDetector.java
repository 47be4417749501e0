package io.kiloshard.controller.health;

import io.kiloshard.core.health.MachineReport.Sample;
import io.kiloshard.core.health.SlowMachines.Reason;
import io.kiloshard.core.health.Slowness;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the machines that stay much slower than their peers, although their own load does not
 * explain it. Does no I/O, and is not thread-safe. See journal/slow-primary.md.
 */
final class SlowMachineDetector {
  private static final double MIN_PEER_RATIO = 4;

  /** A machine is slow once its outliers cover {@link #SLOW_MILLIS} of this time. */
  private static final long WINDOW_MILLIS = 4000;

  private static final long SLOW_MILLIS = 2800;
  private static final long SUSPECT_MILLIS = 800;

  /**
   * A report covers the time since the previous one, up to this. One pause, however long, is part
   * of only two reports, and so causes no verdict.
   */
  private static final long MAX_REPORT_MILLIS = 1000;

  /** One pause causes a backlog in at most two consecutive reports. */
  private static final int MIN_BACKLOG_REPORT_COUNT = 3;

  private static final long MAX_PEER_AGE_MILLIS = 3000;

  /** A slow machine is healthy after this long without a slow window. Each relapse doubles it. */
  private static final long MIN_PROBATION_MILLIS = 30_000;

  private static final long MAX_PROBATION_MILLIS = 4 * MIN_PROBATION_MILLIS;
  private static final long RELAPSE_MILLIS = 20 * MIN_PROBATION_MILLIS;

  /**
   * The thresholds of one resource.
   *
   * @param minDelay a lower delay costs less than a switchover
   * @param lightUsage a usage up to this explains no delay, whatever the peers use
   */
  private record Limits(double minDelay, double lightUsage) {}

  private record Outlier(long startMillis, long endMillis) {}

  private static final class Machine {
    final Deque<Outlier> outliers = new ArrayDeque<>();
    Map<Slowness, Sample> samples = Map.of();

    /** On a clock that advances only by the time that reports cover. */
    long reportStartMillis;

    long reportEndMillis;
    long reportMillis;
    double minNetworkDelay = Double.MAX_VALUE;
    @Nullable Reason reason;
    int backlogReportCount;
    long slowMillis;
    long probationMillis;

    Machine(long nowMillis) {
      reportMillis = nowMillis - MAX_PEER_AGE_MILLIS - 1;
    }

    long sumOutlierMillis() {
      return outliers.stream()
          .mapToLong(outlier -> outlier.endMillis() - outlier.startMillis())
          .sum();
    }
  }

  private final Map<String, Machine> machines = new HashMap<>();

  /** Continues from the verdicts of the previous leader. */
  SlowMachineDetector(long nowMillis, Map<String, Reason> reasonsByAgent) {
    reasonsByAgent.forEach(
        (agent, reason) -> markSlow(getMachine(agent, nowMillis), reason, nowMillis));
  }

  /** Adds the reports that have arrived since the last call. A silent machine is not a slow one. */
  void addReports(long nowMillis, Map<String, Map<Slowness, Sample>> samplesByAgent) {
    samplesByAgent.forEach(
        (agent, samples) -> storeReport(getMachine(agent, nowMillis), samples, nowMillis));
    machines.forEach(
        (agent, machine) -> {
          machine.outliers.removeIf(
              outlier -> machine.reportEndMillis - outlier.endMillis() >= WINDOW_MILLIS);
          if (samplesByAgent.containsKey(agent)) {
            findReason(machine, nowMillis)
                .ifPresent(reason -> addOutlier(machine, reason, nowMillis));
          }
          if (nowMillis - machine.slowMillis >= machine.probationMillis) {
            machine.reason = null;
          }
        });
  }

  /** Adds the state of the queues in one report. A backlog counts until the machine is healthy. */
  void recordBacklog(String agent, boolean isBacklogged) {
    Machine machine = machines.get(agent);
    if (machine != null) {
      machine.backlogReportCount = isBacklogged ? machine.backlogReportCount + 1 : 0;
      if (machine.reason != null && machine.backlogReportCount >= MIN_BACKLOG_REPORT_COUNT) {
        machine.reason = machine.reason.withBacklog(true);
      }
    }
  }

  void retainAgents(Set<String> agents) {
    machines.keySet().retainAll(agents);
  }

  Map<String, Reason> getSlowAgents() {
    Map<String, Reason> reasons = new TreeMap<>();
    machines.forEach((agent, machine) -> reasons.compute(agent, (_, _) -> machine.reason));
    return reasons;
  }

  /** Returns the machines that have reported recently, and neither are nor may become slow. */
  Set<String> findHealthyAgents(long nowMillis) {
    return machines.entrySet().stream()
        .filter(entry -> entry.getValue().reason == null)
        .filter(entry -> entry.getValue().sumOutlierMillis() < SUSPECT_MILLIS)
        .filter(entry -> nowMillis - entry.getValue().reportMillis <= MAX_PEER_AGE_MILLIS)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private Machine getMachine(String agent, long nowMillis) {
    return machines.computeIfAbsent(agent, _ -> new Machine(nowMillis));
  }

  /** A machine in a distant zone is not slow, so only an increase of its network delay counts. */
  private static void storeReport(Machine machine, Map<Slowness, Sample> samples, long nowMillis) {
    machine.samples = new TreeMap<>(samples);
    machine.samples.computeIfPresent(
        Slowness.NETWORK,
        (_, sample) -> {
          machine.minNetworkDelay = Math.min(machine.minNetworkDelay, sample.delay());
          return new Sample(
              sample.delay() - machine.minNetworkDelay, sample.usage(), sample.resourceId());
        });
    machine.reportStartMillis = machine.reportEndMillis;
    machine.reportEndMillis += Math.clamp(nowMillis - machine.reportMillis, 0, MAX_REPORT_MILLIS);
    machine.reportMillis = nowMillis;
  }

  private static void addOutlier(Machine machine, Reason reason, long nowMillis) {
    machine.outliers.add(new Outlier(machine.reportStartMillis, machine.reportEndMillis));
    if (machine.sumOutlierMillis() >= SLOW_MILLIS) {
      markSlow(machine, reason, nowMillis);
    }
  }

  private static void markSlow(Machine machine, Reason reason, long nowMillis) {
    if (machine.reason == null) {
      boolean isRelapse = nowMillis - machine.slowMillis < RELAPSE_MILLIS;
      machine.probationMillis =
          Math.clamp(
              isRelapse ? 2 * machine.probationMillis : 0,
              MIN_PROBATION_MILLIS,
              MAX_PROBATION_MILLIS);
      machine.reason = reason;
    } else if (isWorse(reason, machine.reason)) {
      machine.reason = reason.withBacklog(machine.reason.hasBacklog());
    }
    machine.slowMillis = nowMillis;
  }

  /** Each change of a reason is a write to the metadata, so fluctuations cause none. */
  private static boolean isWorse(Reason reason, Reason previous) {
    return reason.slowness() == previous.slowness()
        ? reason.delay() >= 1.25 * previous.delay()
        : reason.slowness().compareTo(previous.slowness()) < 0;
  }

  private Optional<Reason> findReason(Machine machine, long nowMillis) {
    return machine.samples.entrySet().stream()
        .flatMap(entry -> compareWithPeers(entry.getKey(), entry.getValue(), nowMillis).stream())
        .findFirst();
  }

  private Optional<Reason> compareWithPeers(Slowness slowness, Sample sample, long nowMillis) {
    Limits limits = getLimits(slowness);
    if (sample.delay() < limits.minDelay()) {
      return Optional.empty();
    }
    List<Sample> peers =
        machines.values().stream()
            .filter(peer -> nowMillis - peer.reportMillis <= MAX_PEER_AGE_MILLIS)
            .flatMap(peer -> Optional.ofNullable(peer.samples.get(slowness)).stream())
            .filter(peer -> !peer.resourceId().equals(sample.resourceId()))
            .toList();
    if (peers.isEmpty()) {
      return Optional.empty();
    }
    double peerDelay = computeMedian(peers, Sample::delay);
    boolean isExplainedByLoad =
        sample.usage() > limits.lightUsage()
            && sample.usage() >= computeMedian(peers, Sample::usage);
    return isExplainedByLoad || sample.delay() < MIN_PEER_RATIO * peerDelay
        ? Optional.empty()
        : Optional.of(new Reason(slowness, sample.delay(), peerDelay));
  }

  private static Limits getLimits(Slowness slowness) {
    return switch (slowness) {
      case PAUSED, CPU -> new Limits(0.35, 0.5);
      case DISK -> new Limits(25, 5);
      case NETWORK -> new Limits(20, 5);
    };
  }

  /** Returns the higher of two middle values. */
  private static double computeMedian(List<Sample> samples, ToDoubleFunction<Sample> getValue) {
    return samples.stream().mapToDouble(getValue).sorted().toArray()[samples.size() / 2];
  }
}
