package io.kiloshard.controller.replication;

import java.util.Set;

/**
 * What the leader has measured about the machines and the load of one shard.
 *
 * @param slowNodes the nodes on machines that have stayed slow
 * @param healthyNodes the nodes on machines that answer, and show no sign of slowness
 * @param isBacklogged whether the primary has overdue requests, or rejects new ones
 */
public record ShardHealth(
    Set<String> slowNodes,
    Set<String> healthyNodes,
    boolean isBacklogged,
    double statementsPerSecond) {
  public static final ShardHealth UNKNOWN = new ShardHealth(Set.of(), Set.of(), false, 0);
}
