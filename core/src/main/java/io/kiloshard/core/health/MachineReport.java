package io.kiloshard.core.health;

import java.util.Map;

/**
 * An agent's reply to {@link #METHOD}. A machine is an agent with the servers that it serves.
 *
 * @param samples the measurements of about the last second
 * @param queuesByShard one entry for each shard that the agent is serving
 */
public record MachineReport(Map<Slowness, Sample> samples, Map<Integer, ShardQueue> queuesByShard) {
  public static final String METHOD = "health.report_machine";

  /**
   * One measurement of a resource, in the units that {@link Slowness} documents.
   *
   * @param delay what the resource has cost a probe
   * @param usage how much of the resource the machine has used, which may explain the delay
   * @param resourceId equal for machines that share the resource, and so cannot be compared
   */
  public record Sample(double delay, double usage, String resourceId) {}

  /**
   * The statement counters of a shard, which a restart may reset.
   *
   * @param overdueCount the requests that have been in progress for over 500 ms
   */
  public record ShardQueue(long statementCount, long rejectedCount, int overdueCount) {}
}
