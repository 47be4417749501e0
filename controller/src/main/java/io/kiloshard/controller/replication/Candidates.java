package io.kiloshard.controller.replication;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Determines which nodes provably hold every acknowledged write. */
final class Candidates {
  private Candidates() {}

  /** Returns the nodes that may become primary, or none if the shard has to wait. */
  static Map<String, NodeStatus> findCandidates(
      ReplicationState state, Map<String, NodeStatus> statuses) {
    Map<String, NodeStatus> candidates = new TreeMap<>(statuses);
    candidates
        .entrySet()
        .removeIf(
            node ->
                !Objects.equals(
                    state.promotable().get(node.getKey()), node.getValue().incarnation()));
    return candidates.isEmpty() ? findMostAdvanced(state, statuses) : candidates;
  }

  /**
   * Any restarted node may have an old disk, so the primary and all promotable standbys must be
   * compared. Their positions are comparable because no node writes WAL after a restart.
   */
  private static Map<String, NodeStatus> findMostAdvanced(
      ReplicationState state, Map<String, NodeStatus> statuses) {
    Map<String, NodeStatus> members = new TreeMap<>(statuses);
    members
        .keySet()
        .removeIf(name -> !name.equals(state.primary()) && !state.promotable().containsKey(name));
    // A node that restarted between its election and its promotion may still be streaming.
    List<NodeStatus> settled =
        members.values().stream()
            .filter(
                node -> node.inRecovery() && (node.replayIdle() || state.promotable().isEmpty()))
            .toList();
    if (settled.size() <= state.promotable().size()) {
      return Map.of();
    }
    // Before the shard is initialized, its only member is empty.
    members.values().removeIf(node -> !node.hasShardData() && state.minimumLsn() > 0);
    long requiredLsn =
        members.values().stream().mapToLong(NodeStatus::lsn).reduce(state.minimumLsn(), Math::max);
    members.values().removeIf(node -> node.lsn() < requiredLsn);
    return members;
  }
}
