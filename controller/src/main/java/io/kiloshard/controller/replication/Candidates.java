package io.kiloshard.controller.replication;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Determines which nodes provably hold every acknowledged write. */
final class Candidates {
  private Candidates() {}

  /** Returns the nodes that may become primary, or none if the shard has to wait. */
  static Map<String, NodeStatus> findCandidates(
      ReplicationState state, Map<String, NodeStatus> statuses, ReplicaSet replicas) {
    Map<String, NodeStatus> candidates = new TreeMap<>(statuses);
    candidates
        .entrySet()
        .removeIf(
            node ->
                !Objects.equals(
                    state.promotable().get(node.getKey()), node.getValue().incarnation()));
    return candidates.isEmpty()
        ? findMostAdvanced(state, listMembers(state, statuses, replicas), statuses)
        : candidates;
  }

  /**
   * As {@link #findCandidates}, but a promotable standby without an agent could serve nobody, and
   * its promotion would exclude the old primary. It must wait to be compared with that node.
   */
  static Map<String, NodeStatus> findServableCandidates(
      ReplicationState state, Map<String, NodeStatus> statuses, ReplicaSet replicas) {
    Map<String, NodeStatus> candidates = findCandidates(state, statuses, replicas);
    if (candidates.isEmpty()
        || candidates.keySet().stream().anyMatch(replicas::isAgentKnownToRun)) {
      return candidates;
    }
    Set<String> names = new TreeSet<>(candidates.keySet());
    names.add(state.primary());
    return findMostAdvanced(state, names, statuses);
  }

  /**
   * Any restarted node may have an old disk, so all members must be compared: first by their
   * histories, because positions in different terms are not comparable, and then by position. No
   * node writes WAL after a restart.
   */
  private static Map<String, NodeStatus> findMostAdvanced(
      ReplicationState state, Set<String> memberNames, Map<String, NodeStatus> statuses) {
    Map<String, NodeStatus> members = new TreeMap<>(statuses);
    members.keySet().retainAll(memberNames);
    // A node that restarted between its election and its promotion may still be streaming.
    if (members.size() < memberNames.size()
        || !members.values().stream()
            .allMatch(
                node -> node.inRecovery() && (node.replayIdle() || memberNames.size() == 1))) {
      return Map.of();
    }
    if (state.minimumLsn() == 0 && members.values().stream().noneMatch(NodeStatus::hasShardData)) {
      // The shard is not initialized yet.
      members.keySet().retainAll(Set.of(state.primary()));
      return members;
    }
    members
        .values()
        .removeIf(node -> !node.hasShardData() || !node.descendsFrom(state.servedIncarnation()));
    List<Long> lastPrimaries = members.values().stream().map(NodeStatus::getLastPrimary).toList();
    members.values().removeIf(node -> !lastPrimaries.stream().allMatch(node::descendsFrom));
    long requiredLsn =
        members.values().stream().mapToLong(NodeStatus::lsn).reduce(state.minimumLsn(), Math::max);
    members.values().removeIf(node -> node.lsn() < requiredLsn);
    return members;
  }

  /** Returns the nodes of which at least one holds every acknowledged write. */
  static Set<String> listMembers(
      ReplicationState state, Map<String, NodeStatus> statuses, ReplicaSet replicas) {
    Set<String> names = new TreeSet<>(state.promotable().keySet());
    names.add(state.primary());
    if (state.hasUnknownRoles() || isOutdated(state, statuses)) {
      // ZooKeeper may have lost the record of later terms, and standbys that were added.
      names.addAll(replicas.listNodeNames());
      if (statuses.values().stream().anyMatch(NodeStatus::hasShardData)) {
        names.addAll(replicas.listConfiguredNodeNames());
      }
    }
    return names;
  }

  /**
   * Returns whether a standby has followed a later primary than the one in {@code state}. A refused
   * primary is never recorded as served, so its standbys prove nothing.
   */
  private static boolean isOutdated(ReplicationState state, Map<String, NodeStatus> statuses) {
    return state.servedIncarnation() != 0
        && statuses.entrySet().stream()
            .filter(node -> !node.getKey().equals(state.primary()))
            .map(Map.Entry::getValue)
            .anyMatch(
                node ->
                    !node.stale()
                        && node.descendsFrom(state.servedIncarnation())
                        && node.getLastPrimary() != state.servedIncarnation()
                        && node.getLastPrimary() != state.primaryIncarnation());
  }
}
