package io.kiloshard.controller.replication;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.replication.RestartRequest.Repair;
import io.kiloshard.core.zone.Zones;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replicated shard supplied with a primary. Commits wait for every promotable standby, so
 * promoting any one of them both keeps all acknowledged writes and blocks the old primary. Not
 * thread-safe.
 */
final class ShardReplicator {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReplicator.class);

  /** A primary whose WAL still reaches a standby may only have a bad link to this controller. */
  private static final int STREAMING_TIMEOUT_FACTOR = 3;

  private static final long PROMOTION_MILLIS = 2000;
  private static final long WAIT_REPORT_INTERVAL_MILLIS = 30_000;

  /** A promotable standby as it was when this controller elected it. */
  private record Election(long term, NodeStatus standby) {}

  private final ReplicaSet replicas;
  private final long timeoutMillis;
  private final SlowPrimaryDrainer slowPrimaryDrainer;
  private ShardHealth health = ShardHealth.UNKNOWN;
  private Zones zones = Zones.NONE;
  private Map<String, Long> claimedSessionIds = Map.of();
  private @Nullable ClaimedState claim;
  private @Nullable StandbyManager standbys;
  private @Nullable Election election;
  private String preferredPrimary = "";
  private long primarySeenMillis;
  private long waitReportMillis;

  ShardReplicator(ReplicaSet replicas, long timeoutMillis) {
    this.replicas = replicas;
    this.timeoutMillis = timeoutMillis;
    this.slowPrimaryDrainer = new SlowPrimaryDrainer(replicas);
    this.primarySeenMillis = replicas.getMonotonicMillis();
    this.waitReportMillis = primarySeenMillis;
  }

  void setHealth(ShardHealth health) {
    this.health = health;
  }

  void setZones(Zones zones) {
    this.zones = zones;
  }

  /** Probes the nodes and takes the next step toward a primary with promotable standbys. */
  void runRound() {
    Map<String, NodeStatus> statuses = replicas.probeNodes();
    ClaimedState current = verifyClaim(statuses);
    if (current == null) {
      return;
    }
    // Running nodes restore a routing table that ZooKeeper has lost, but not this record.
    if (current.getState().lacksTerm(replicas.getCachedShard())) {
      standbys = null;
      current.writeState(current.getState().withLostTerm(replicas.getCachedShard()));
    }
    if (needsNewPrimary(current.getState(), statuses)) {
      electPrimary(current, statuses);
    }
    ReplicationState state = current.getState();
    NodeStatus primary = statuses.get(state.primary());
    if (primary == null || !holdsTerm(state, primary)) {
      return;
    }
    if (primary.inRecovery()) {
      replicas.promoteNode(state.primary());
    }
    replicas.publishPrimary(state.primary(), state.term());
    if (primary.inRecovery()) {
      return;
    }
    if (standbys == null) {
      standbys =
          new StandbyManager(
              replicas, current, timeoutMillis, findFenceStartMillis(state, primary));
    }
    standbys.runRound(primary, statuses, health);
    Set<String> servableNames = new TreeSet<>(current.getState().promotable().keySet());
    servableNames.removeIf(
        name -> !statuses.containsKey(name) || !replicas.isAgentKnownToRun(name));
    slowPrimaryDrainer
        .runRound(current.getState(), servableNames, health)
        .ifPresent(successor -> stopPrimary(state.primary(), successor));
  }

  /** Whether this controller has elected a primary whose fence it has yet to lift. */
  boolean isPromoting() {
    return election != null
        && replicas.getMonotonicMillis() - election.standby().probeMillis() < PROMOTION_MILLIS
        && (standbys == null || standbys.isFenced());
  }

  /**
   * Drains and cleanly restarts the primary, so that the next rounds elect {@code target}, or any
   * promotable standby if that is null. Does nothing once {@code term} has ended.
   */
  void startSwitchover(long term, @Nullable String target, boolean isRestart) {
    Map<String, NodeStatus> statuses = replicas.probeNodes();
    ReplicationState state = requireClaim(statuses).getState();
    if (state.term() != term) {
      return;
    }
    if (Collections.disjoint(statuses.keySet(), state.promotable().keySet())
        && !state.promotable().isEmpty()) {
      // A new leader's sessions are still opening, so the caller repeats the request.
      throw new SqlException(SqlState.UNAVAILABLE, "no promotable standby is reachable");
    }
    List<String> names =
        Candidates.findCandidates(state, statuses, replicas).keySet().stream()
            .filter(name -> target == null || name.equals(target))
            // The primary's zone works, and the operator has placed the primary there.
            .sorted(
                Comparator.<String, Boolean>comparing(health.slowNodes()::contains)
                    .thenComparing(name -> !zones.isSameZone(name, state.primary())))
            .toList();
    if (names.isEmpty()) {
      throw createRefusal(
          target == null ? "no standby is promotable" : target + " is not a promotable standby");
    }
    // An agent that has just restarted may not have answered a ping yet, so the caller repeats
    // this.
    String successor =
        names.stream()
            .filter(replicas::isAgentKnownToRun)
            .findFirst()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNAVAILABLE,
                        "the agent of " + names.getFirst() + " does not answer"));
    replicas.drainAgent(state.primary(), isRestart);
    stopPrimary(state.primary(), successor);
  }

  private void stopPrimary(String primary, String successor) {
    preferredPrimary = successor;
    primarySeenMillis = replicas.getMonotonicMillis();
    replicas.restartNode(primary, Repair.NONE, successor);
  }

  /** Elects {@code target} although it may lack acknowledged writes. */
  void forcePrimary(long term, String target) {
    Map<String, NodeStatus> statuses = replicas.probeNodes();
    ClaimedState current = requireClaim(statuses);
    ReplicationState state = current.getState();
    NodeStatus primary = statuses.get(state.primary());
    boolean hasPrimary = primary != null && holdsTerm(state, primary);
    // The caller knows only published terms, and a node can be lost before its term is published.
    if (state.term() != term && (hasPrimary || replicas.getPublishedTerm() != term)) {
      return;
    }
    NodeStatus status = statuses.get(target);
    if (status == null || (hasPrimary && !status.inRecovery()) || !status.hasShardData()) {
      throw createRefusal(target + " is not a running standby with the shard's data");
    }

    startTerm(current, target, status, status.getLastPrimary());
  }

  /** Removes the standby {@code name}, and stops commits from waiting for it. */
  void removeStandby(String name) {
    Map<String, NodeStatus> statuses = replicas.probeNodes();
    ClaimedState current = requireClaim(statuses);
    ReplicationState state = current.getState();
    if (name.equals(state.primary())) {
      throw createRefusal(name + " is the primary; run 'kiloshard shard switchover' first");
    }
    NodeStatus primary = statuses.get(state.primary());
    if (primary == null
        || primary.inRecovery()
        || !holdsTerm(state, primary)
        || !replicas.enableLease(state.primary())) {
      throw createRefusal(
          "the primary %s is not serving, so %s may hold the only copy of acknowledged writes"
              .formatted(state.primary(), name));
    }
    current.removeStandby(name, primary.incarnation());
    LOG.info("Removed the standby {} of {}", name, state.primary());
    var _ = verifyClaim(statuses);
    runRound();
  }

  /**
   * Returns the claim if it was made after all sessions of {@code statuses} were opened. Otherwise
   * another controller may have acted on a node, so this claims the state and returns null.
   */
  private @Nullable ClaimedState verifyClaim(Map<String, NodeStatus> statuses) {
    Map<String, Long> sessionIds = new HashMap<>();
    statuses.forEach((name, status) -> sessionIds.put(name, status.sessionId()));
    if (claim == null || !claim.isValid()) {
      standbys = null;
      claim = ClaimedState.claimState(replicas);
      claimedSessionIds = sessionIds;
      return null;
    }
    if (!claimedSessionIds.entrySet().containsAll(sessionIds.entrySet())) {
      // Success shows that no other controller has claimed the state, and so none has acted.
      claim.writeState(claim.getState());
      claimedSessionIds = sessionIds;
    }
    return claim;
  }

  private ClaimedState requireClaim(Map<String, NodeStatus> statuses) {
    ClaimedState current = verifyClaim(statuses);
    if (current == null) {
      throw new SqlException(SqlState.UNAVAILABLE, "the controller is still taking the shard over");
    }
    return current;
  }

  /**
   * Returns a time after which no earlier primary has sent a heartbeat that was acknowledged. A
   * promotable standby has every such heartbeat, and its promotion replays them all.
   */
  private long findFenceStartMillis(ReplicationState state, NodeStatus primary) {
    return election != null
            && election.term() == state.term()
            && election.standby().incarnation() == primary.incarnation()
            && election.standby().replayLsn() == primary.replayLsn()
        ? election.standby().replayedSinceMillis()
        : replicas.getMonotonicMillis();
  }

  /** The primary's heartbeats write WAL even without clients. */
  private boolean isStreaming(ReplicationState state, Map<String, NodeStatus> statuses) {
    return state.promotable().keySet().stream()
        .map(statuses::get)
        .filter(Objects::nonNull)
        .anyMatch(
            standby -> standby.probeMillis() - standby.replayedSinceMillis() < timeoutMillis / 2);
  }

  private boolean needsNewPrimary(ReplicationState state, Map<String, NodeStatus> statuses) {
    NodeStatus primary = statuses.get(state.primary());
    if (primary == null) {
      int factor = isStreaming(state, statuses) ? STREAMING_TIMEOUT_FACTOR : 1;
      return replicas.isStopped(state.primary())
          || replicas.getMonotonicMillis() - primarySeenMillis >= factor * timeoutMillis;
    }
    primarySeenMillis = replicas.getMonotonicMillis();
    return !holdsTerm(state, primary)
        || (!replicas.isAgentResponsive(state.primary())
            && state.promotable().keySet().stream().anyMatch(replicas::isAgentResponsive));
  }

  /**
   * A server that ran before the shard got its first standby is a primary without an election. One
   * that waits for a standby that the record does not know may have been deposed by that standby.
   */
  private static boolean holdsTerm(ReplicationState state, NodeStatus primary) {
    return primary.incarnation() == state.primaryIncarnation()
        || (!primary.inRecovery()
            && state.promotable().isEmpty()
            && (!state.hasUnknownRoles() || primary.requiredStandbys().isEmpty()));
  }

  /**
   * Handles the servers that were promoted in terms that the record has lost, and returns whether
   * it has acted. A valid lease proves that a server is the current primary. Without that proof,
   * the server restarts, so that its disk can be compared with those of all other nodes.
   */
  private boolean resolveUnknownPrimaries(ClaimedState current, Map<String, NodeStatus> statuses) {
    Map<String, NodeStatus> promoted = new TreeMap<>(statuses);
    promoted.values().removeIf(node -> node.inRecovery() || !node.hasShardData());
    for (var node : promoted.entrySet()) {
      if (replicas.confirmPrimary(node.getKey())) {
        startTerm(current, node.getKey(), node.getValue(), node.getValue().incarnation());
        return true;
      }
    }
    if (!statuses
        .keySet()
        .containsAll(Candidates.listMembers(current.getState(), statuses, replicas))) {
      return false;
    }
    for (String name : promoted.keySet()) {
      String upstream =
          statuses.keySet().stream().filter(other -> !other.equals(name)).findAny().orElse(name);
      LOG.info("Restarting {}, whose term is unknown", name);
      replicas.restartNode(name, Repair.NONE, upstream);
    }
    return !promoted.isEmpty();
  }

  private void electPrimary(ClaimedState current, Map<String, NodeStatus> statuses) {
    if (current.getState().hasUnknownRoles() && resolveUnknownPrimaries(current, statuses)) {
      return;
    }
    Map<String, NodeStatus> candidates =
        Candidates.findServableCandidates(current.getState(), statuses, replicas);
    if (candidates.isEmpty()) {
      reportWait(current.getState(), statuses);
    }
    candidates.entrySet().stream()
        .max(
            Comparator.<Map.Entry<String, NodeStatus>, Boolean>comparing(
                    node -> node.getKey().equals(preferredPrimary))
                .thenComparing(node -> replicas.isAgentKnownToRun(node.getKey()))
                .thenComparing(node -> node.getKey().equals(current.getState().primary()))
                .thenComparing(node -> !health.slowNodes().contains(node.getKey()))
                // The rest of the lost primary's zone may be about to fail too.
                .thenComparing(
                    node -> !zones.isSameZone(node.getKey(), current.getState().primary()))
                .thenComparingLong(node -> node.getValue().lsn()))
        .ifPresent(
            node -> {
              boolean isPromotable =
                  Objects.equals(
                      current.getState().promotable().get(node.getKey()),
                      node.getValue().incarnation());
              startTerm(
                  current, node.getKey(), node.getValue(), current.getState().servedIncarnation());
              election =
                  isPromotable ? new Election(current.getState().term(), node.getValue()) : null;
            });
  }

  private void reportWait(ReplicationState state, Map<String, NodeStatus> statuses) {
    long nowMillis = replicas.getMonotonicMillis();
    if (nowMillis - waitReportMillis >= WAIT_REPORT_INTERVAL_MILLIS) {
      waitReportMillis = nowMillis;
      LOG.warn(
          "No node is known to hold every acknowledged write. The election needs the current disks of {} and an agent, and {} answer;"
              + " 'kiloshard shard switchover --force' overrides it",
          Candidates.listMembers(state, statuses, replicas),
          new TreeSet<>(statuses.keySet()));
    }
  }

  private void startTerm(
      ClaimedState current, String name, NodeStatus status, long servedIncarnation) {
    ReplicationState previous = current.getState();
    standbys = null;
    long lsn = status.hasShardData() ? status.lsn() : 0;
    // A refused disk keeps writing WAL, and can pass the position of the current disk.
    long minimumLsn = status.stale() ? Math.min(lsn, previous.minimumLsn()) : lsn;
    current.writeState(
        previous.createNextTerm(name, status.incarnation(), minimumLsn, servedIncarnation));
    preferredPrimary = "";
    primarySeenMillis = replicas.getMonotonicMillis();
    LOG.info(
        "Elected {} as primary for term {}, after {}",
        name,
        previous.term() + 1,
        previous.primary());
  }

  private static SqlException createRefusal(String message) {
    return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
  }
}
