package io.kiloshard.controller.replication;

import io.kiloshard.controller.replication.SimulatedNode.Activation;
import io.kiloshard.controller.replication.SimulatedNode.Commit;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.zone.Zones;
import io.kiloshard.metadata.Versioned;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * One replicated shard with two controllers that both act as leader. Each round may begin by giving
 * one node an old disk, continues with random crashes, pauses and partitions, and must end with a
 * serving primary whose standbys are all promotable.
 */
final class FailoverSimulation {
  /** A protocol rule that the simulated environment breaks, to show that the checks notice. */
  enum Defect {
    NONE,
    PROMOTION_NOT_FENCED,
    FINAL_REPLAY_NOT_REPORTED,
    RELOAD_NOT_CONFIRMED,
    OLD_DISK_KEEPS_INCARNATION
  }

  final Map<String, SimulatedNode> nodes = new TreeMap<>();
  final Set<String> removedNames = new HashSet<>();
  final List<Activation> activations = new ArrayList<>();
  final Defect defect;
  Versioned<ReplicationState> stored =
      new Versioned<>(ReplicationState.createInitial(1, "replica-0"), 0);
  long nowMillis;
  long metadataGeneration;
  ShardInfo publishedShard = ShardInfo.createInitial(0, "replica-0", "identity", List.of());
  int removalCount;
  ShardHealth health = ShardHealth.UNKNOWN;
  Zones zones = Zones.NONE;
  CompletableFuture<Boolean> drainReply = CompletableFuture.completedFuture(true);
  int drainRequestCount;

  final List<SimulatedController> controllers = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private final SplittableRandom random;
  private boolean removesStandbys;
  private boolean losesMetadata;
  private boolean hasSlowMachines;
  private boolean faultsEnabled;
  private int lastRecord;
  private int acknowledgedRecord;
  private int acknowledgedLsn = 1;

  FailoverSimulation(long seed, Defect defect) {
    this.random = new SplittableRandom(seed);
    this.defect = defect;
    for (int index = random.nextInt(1, 3); index >= 0; index--) {
      nodes.put("replica-" + index, new SimulatedNode("replica-" + index, index, activations));
    }
    controllers.addAll(List.of(new SimulatedController(this), new SimulatedController(this)));
  }

  /** Adds the removal of a node to the faults. It keeps running, and is added again later. */
  void enableStandbyRemoval() {
    removesStandbys = true;
  }

  /** Adds a forced start of the metadata with an old record to the faults of each round. */
  void enableMetadataLoss() {
    losesMetadata = true;
  }

  /** Adds arbitrary verdicts about the machines and the backlog to the faults. */
  void enableSlowMachines() {
    hasSlowMachines = true;
  }

  /** Reports the machines of {@code slowNames} as slow, and all others as healthy. */
  void setSlowNodes(Set<String> slowNames, boolean isBacklogged, double statementsPerSecond) {
    var healthyNames = new HashSet<>(nodes.keySet());
    healthyNames.removeAll(slowNames);
    health = new ShardHealth(slowNames, healthyNames, isBacklogged, statementsPerSecond);
  }

  List<String> findViolations() {
    recoverShard();
    for (int round = 0; round < 5 && violations.isEmpty(); round++) {
      if (random.nextBoolean()) {
        restoreOldDisk(chooseNode());
      }
      faultsEnabled = true;
      runSteps(1500);
      if (losesMetadata) {
        ReplicationState oldState = stored.value();
        runSteps(500);
        // No controller acts without a quorum, which outlasts the lease of a deposed primary.
        nowMillis += Replication.MAX_LEASE_CHAIN.toMillis();
        stored = new Versioned<>(oldState, stored.version() + 1);
        metadataGeneration++;
        controllers.replaceAll(_ -> new SimulatedController(this));
        runSteps(500);
      }
      faultsEnabled = false;
      recoverShard();
      if (!removedNames.isEmpty()) {
        removalCount += removedNames.size();
        removedNames.clear();
        controllers.forEach(SimulatedController::updateRoutingTable);
        recoverShard();
      }
    }
    return violations;
  }

  /**
   * Fails over from a primary with unreplicated WAL, and restarts all nodes with that primary's
   * disk from before its repair. {@code recordChange} gets the current record, and returns the one
   * that ZooKeeper has after the restart.
   */
  List<String> findViolationsAfterDivergence(UnaryOperator<ReplicationState> recordChange) {
    recoverShard();
    SimulatedNode oldPrimary = nodes.get(stored.value().primary());
    var oldDisk = new ArrayList<>(oldPrimary.wal);
    for (int index = 0; index < 1000; index++) {
      oldDisk.add(++lastRecord);
    }
    oldPrimary.running = false;
    runForMillis(5000);
    recoverShard();

    oldPrimary.wal = oldDisk;
    nodes.values().forEach(SimulatedNode::restartServer);
    stored = new Versioned<>(recordChange.apply(stored.value()), stored.version() + 1);
    controllers.replaceAll(_ -> new SimulatedController(this));
    recoverShard();
    return violations;
  }

  /** Fails over from a running primary while its standbys acknowledge WAL but do not replay it. */
  List<String> findViolationsWithPausedReplay() {
    recoverShard();
    nodes.values().forEach(node -> node.replayPaused = true);
    controllers.getFirst().unreachableNames.add(stored.value().primary());
    runForMillis(5000);
    return violations;
  }

  /** Runs the first controller and all nodes at the production interval, without new faults. */
  void runForMillis(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 100) {
      controllers.getFirst().runRound();
      nodes.values().forEach(this::advanceNode);
    }
  }

  /** Pauses the calling controller, sometimes for long, and sometimes fails its operation. */
  void interleaveFaults() {
    if (faultsEnabled) {
      runSteps(random.nextInt(100) == 0 ? 300 : random.nextInt(2));
      if (random.nextInt(50) == 0) {
        throw new SqlException(SqlState.UNAVAILABLE, "connection lost");
      }
    }
  }

  void promoteNode(SimulatedNode node) {
    if (removedNames.contains(stored.value().primary())) {
      violations.add("removed node " + stored.value().primary() + " was elected");
    }
    if (defect != Defect.FINAL_REPLAY_NOT_REPORTED) {
      node.replayLsn = node.wal.size();
    }
    node.inRecovery = false;
    node.upstream = "";
    node.wal.add(++lastRecord);
    if (defect == Defect.PROMOTION_NOT_FENCED) {
      node.configuredStandbys = Set.of();
    }
  }

  private void restoreOldDisk(SimulatedNode node) {
    node.wal =
        new ArrayList<>(node.wal.subList(0, Math.max(1, node.wal.size() - 1 - random.nextInt(20))));
    node.restartServer();
    if (defect == Defect.OLD_DISK_KEEPS_INCARNATION) {
      node.incarnation--;
    }
  }

  private void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      nowMillis += 20;
      int draw = random.nextInt(100);
      if (draw == 0) {
        injectFault(chooseNode(), random.nextInt(controllers.size()));
      } else if (draw < 20) {
        controllers.get(draw == 1 ? 1 : 0).runRound();
      } else {
        advanceNode(chooseNode());
      }
    }
  }

  private void injectFault(SimulatedNode node, int controllerIndex) {
    SimulatedController controller = controllers.get(controllerIndex);
    if (hasSlowMachines && random.nextBoolean()) {
      setSlowNodes(Set.copyOf(List.of(node.name, chooseNode().name)), random.nextBoolean(), 1000);
      return;
    }
    switch (random.nextInt(10)) {
      case 0 -> node.running = false;
      case 1 -> node.restartServer();
      case 2 -> node.replicationPartitioned = true;
      case 3 -> node.agentResponsive = false;
      case 4 -> controller.unreachableNames.add(node.name);
      case 5 -> controllers.set(controllerIndex, new SimulatedController(this));
      case 6 -> controller.startSwitchover();
      case 7 -> {
        if (removesStandbys) {
          controller.removeStandby(node.name);
        } else {
          healFaults();
        }
      }
      default -> healFaults();
    }
  }

  private void healFaults() {
    controllers.forEach(controller -> controller.unreachableNames.clear());
    for (SimulatedNode node : nodes.values()) {
      node.replicationPartitioned = false;
      node.agentResponsive = true;
      if (!node.running) {
        node.restartServer();
      }
    }
  }

  private void recoverShard() {
    health = ShardHealth.UNKNOWN;
    healFaults();
    for (int round = 0; round < 100; round++, nowMillis += 250) {
      controllers.getFirst().runRound();
      nodes.values().forEach(this::advanceNode);
    }
    ReplicationState state = stored.value();
    if (state.promotable().size() != nodes.size() - removedNames.size() - 1
        || removedNames.contains(state.primary())
        || !nodes.get(state.primary()).served) {
      violations.add(
          "no recovery from "
              + state
              + " with "
              + nodes.values().stream().map(SimulatedNode::getStatus).toList());
    }
  }

  private void advanceNode(SimulatedNode node) {
    if (!node.running) {
      return;
    }
    if (!node.inRecovery) {
      serveClients(node);
      return;
    }
    if (!node.replayPaused) {
      node.replayLsn = node.wal.size();
    }
    if (!node.upstream.isEmpty()) {
      node.streamFrom(nodes.get(node.upstream));
    }
  }

  private void serveClients(SimulatedNode node) {
    if (!faultsEnabled || random.nextInt(20) == 0) {
      node.effectiveStandbys = node.configuredStandbys;
    }
    node.wal.add(++lastRecord);
    if (!node.activated) {
      node.activated = true;
      activations.add(new Activation(node.wal.size(), lastRecord, node.incarnation));
    }
    node.waitingCommits.add(new Commit(node.wal.size(), nowMillis));
    while (!node.waitingCommits.isEmpty() && node.isReplicated(node.waitingCommits.element())) {
      Commit commit = node.waitingCommits.remove();
      node.served = true;
      node.leaseExpiryMillis = commit.sentMillis() + Replication.MAX_LEASE_CHAIN.toMillis();
      if (node.wal.get(commit.lsn() - 1) > acknowledgedRecord) {
        checkHasAcknowledgedWrites(node, "lost write");
        acknowledgedLsn = commit.lsn();
        acknowledgedRecord = node.wal.get(commit.lsn() - 1);
      }
    }
    if (node.served && (!node.leaseEnabled || nowMillis < node.leaseExpiryMillis)) {
      checkHasAcknowledgedWrites(node, "stale read");
    }
  }

  /** A WAL that contains a record also contains the whole history before it. */
  private void checkHasAcknowledgedWrites(SimulatedNode node, String violation) {
    if (node.wal.size() < acknowledgedLsn
        || node.wal.get(acknowledgedLsn - 1) != acknowledgedRecord) {
      violations.add(violation + " on " + node.name + " at " + nowMillis + " ms");
    }
  }

  private SimulatedNode chooseNode() {
    return nodes.get("replica-" + random.nextInt(nodes.size()));
  }
}
