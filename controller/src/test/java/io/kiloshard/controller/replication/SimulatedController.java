package io.kiloshard.controller.replication;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.replication.RestartRequest.Repair;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.metadata.Versioned;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The production {@link ShardReplicator} with its own sessions on the simulated nodes. */
final class SimulatedController implements ReplicaSet {
  private static final long TIMEOUT_MILLIS = 750;

  final Set<String> unreachableNames = new HashSet<>();

  /** Whether too few pings have been sent for any agent to count as unresponsive. */
  boolean isNewLeader;

  private record ReplayPosition(long sessionId, long lsn) {}

  private final Map<String, ReplayPosition> replayPositions = new HashMap<>();
  private final Map<String, Long> replayedSinceMillis = new HashMap<>();
  private final FailoverSimulation simulation;
  private final Map<String, Long> sessionIds = new HashMap<>();
  private final ShardReplicator replicator;
  private Set<String> removedNames = Set.of();
  private boolean inRound;

  SimulatedController(FailoverSimulation simulation) {
    this.simulation = simulation;
    this.replicator = new ShardReplicator(this, TIMEOUT_MILLIS);
  }

  void runRound() {
    replicator.setHealth(simulation.health);
    replicator.setZones(simulation.zones);
    runExclusively(replicator::runRound);
  }

  void startSwitchover() {
    runExclusively(() -> replicator.startSwitchover(simulation.stored.value().term(), null, false));
  }

  void forcePrimary(long term, String target) {
    runExclusively(() -> replicator.forcePrimary(term, target));
  }

  void removeStandby(String name) {
    runExclusively(() -> replicator.removeStandby(name));
  }

  void updateRoutingTable() {
    removedNames = Set.copyOf(simulation.removedNames);
  }

  private void runExclusively(Runnable action) {
    if (!inRound) {
      inRound = true;
      try {
        action.run();
      } catch (SqlException expected) {
        // The next round starts again from a probe.
      }
      inRound = false;
    }
  }

  @Override
  public long getMonotonicMillis() {
    return simulation.nowMillis;
  }

  @Override
  public Versioned<ReplicationState> readState() {
    simulation.interleaveFaults();
    updateRoutingTable();
    return simulation.stored;
  }

  @Override
  public boolean replaceState(ReplicationState state, int expectedVersion) {
    return writeState(state, expectedVersion, Set.of());
  }

  @Override
  public long readMetadataGeneration() {
    return simulation.metadataGeneration;
  }

  @Override
  public boolean removeNode(String node, ReplicationState state, int expectedVersion) {
    return writeState(state, expectedVersion, Set.of(node));
  }

  private boolean writeState(
      ReplicationState state, int expectedVersion, Set<String> newlyRemovedNames) {
    simulation.interleaveFaults();
    boolean matches = simulation.stored.version() == expectedVersion;
    if (matches) {
      simulation.removedNames.addAll(newlyRemovedNames);
      simulation.stored = new Versioned<>(state, expectedVersion + 1);
    }
    simulation.interleaveFaults();
    return matches;
  }

  @Override
  public void publishPrimary(String node, long term) {
    // Clients try every node, as with arbitrarily stale routing.
    if (simulation.publishedShard.term() < term) {
      simulation.publishedShard = simulation.publishedShard.withPrimary(node, term);
    }
  }

  @Override
  public long getPublishedTerm() {
    return simulation.publishedShard.term();
  }

  @Override
  public ShardInfo getCachedShard() {
    return simulation.publishedShard;
  }

  @Override
  public Map<String, NodeStatus> probeNodes() {
    Map<String, NodeStatus> statuses = new TreeMap<>();
    for (SimulatedNode node : simulation.nodes.values()) {
      if (node.running
          && !unreachableNames.contains(node.name)
          && !removedNames.contains(node.name)) {
        if (sessionIds.getOrDefault(node.name, 0L) != node.sessionId) {
          sessionIds.put(node.name, ++node.sessionId);
        }
        var position = new ReplayPosition(node.sessionId, node.replayLsn);
        if (!position.equals(replayPositions.put(node.name, position))) {
          replayedSinceMillis.put(node.name, simulation.nowMillis);
        }
        statuses.put(
            node.name,
            node.getStatus(replayedSinceMillis.getOrDefault(node.name, 0L), simulation.nowMillis));
        simulation.interleaveFaults();
      }
    }
    return statuses;
  }

  @Override
  public boolean isStopped(String node) {
    return !simulation.nodes.get(node).running;
  }

  @Override
  public boolean isAgentResponsive(String node) {
    return isNewLeader || isAgentKnownToRun(node);
  }

  @Override
  public boolean isAgentKnownToRun(String node) {
    return simulation.nodes.get(node).agentResponsive;
  }

  @Override
  public boolean confirmPrimary(String name) {
    SimulatedNode node = simulation.nodes.get(name);
    node.leaseEnabled = node.served;
    return node.served && simulation.nowMillis < node.leaseExpiryMillis;
  }

  @Override
  public boolean enableLease(String name) {
    SimulatedNode node = simulation.nodes.get(name);
    node.leaseEnabled = node.served;
    return node.served;
  }

  @Override
  public long readLastWriter(String name) {
    return useSession(name).getStatus().getLastPrimary();
  }

  @Override
  public void drainAgent(String node, boolean isRestart) {
    simulation.interleaveFaults();
  }

  @Override
  public CompletableFuture<Boolean> tryDrainAgent(String node) {
    simulation.interleaveFaults();
    simulation.drainRequestCount++;
    return simulation.drainReply;
  }

  @Override
  public void promoteNode(String name) {
    SimulatedNode node = useSession(name);
    if (node.inRecovery) {
      simulation.promoteNode(node);
    }
  }

  @Override
  public void requireStandbys(String primary, Set<String> standbys) {
    useSession(primary).configuredStandbys = Set.copyOf(standbys);
  }

  @Override
  public Future<?> confirmRequiredStandbys(String primary) {
    SimulatedNode node = simulation.nodes.get(primary);
    if (simulation.defect != FailoverSimulation.Defect.RELOAD_NOT_CONFIRMED) {
      node.effectiveStandbys = node.configuredStandbys;
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void retainWal(String primary) {
    useSession(primary);
  }

  @Override
  public boolean tryReleaseWal(String primary) {
    return true;
  }

  @Override
  public void followPrimary(String name, String applicationName, String primary) {
    SimulatedNode node = useSession(name);
    node.upstream = primary;
    node.applicationName = applicationName;
  }

  @Override
  public void reclaimSlot(String node, String applicationName, String primary) {
    useSession(primary);
    simulation.nodes.get(node).hasOutdatedReceiver = false;
  }

  @Override
  public Set<String> listNodeNames() {
    var names = new HashSet<>(simulation.nodes.keySet());
    names.removeAll(removedNames);
    return names;
  }

  @Override
  public Set<String> listConfiguredNodeNames() {
    return listNodeNames();
  }

  @Override
  public void restartNode(String name, Repair repair, String primary) {
    SimulatedNode node = useSession(name);
    if (repair != Repair.NONE) {
      node.wal = new ArrayList<>(simulation.nodes.get(primary).wal);
    }
    node.upstream = primary;
    node.restartServer();
  }

  private SimulatedNode useSession(String name) {
    simulation.interleaveFaults();
    SimulatedNode node = simulation.nodes.get(name);
    if (!node.running || sessionIds.getOrDefault(name, 0L) != node.sessionId) {
      throw new SqlException(SqlState.UNAVAILABLE, "the session has ended");
    }
    return node;
  }
}
