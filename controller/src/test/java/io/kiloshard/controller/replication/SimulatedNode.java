package io.kiloshard.controller.replication;

import io.kiloshard.core.replication.Replication;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** A model of one PostgreSQL server with its agent. An LSN is a count of WAL records. */
final class SimulatedNode {
  /** A commit that waits for standbys. Every commit also serves as a lease heartbeat. */
  record Commit(int lsn, long sentMillis) {}

  /** The WAL record with which an agent began to serve the primary {@code incarnation}. */
  record Activation(int lsn, int walRecord, long incarnation) {}

  private final List<Activation> activations;
  final String name;
  final Map<String, Long> standbyFlushLsns = new HashMap<>();
  final Queue<Commit> waitingCommits = new ArrayDeque<>();
  List<Integer> wal = new ArrayList<>(List.of(0));
  int replayLsn;
  long incarnation;
  long sessionId;
  boolean running;
  boolean inRecovery;
  boolean replicationPartitioned;
  boolean agentResponsive = true;
  String upstream = "";
  String applicationName = "";

  /** Whether the WAL receiver streams under the node's name, whatever the setting is. */
  boolean hasOutdatedReceiver;

  boolean activated;
  boolean replayPaused;

  /** A configuration reload takes effect some time after sessions see it. */
  Set<String> configuredStandbys;

  Set<String> effectiveStandbys;
  boolean served;
  boolean leaseEnabled;
  long leaseExpiryMillis;
  NodeStatus.BackendCounts backends = new NodeStatus.BackendCounts(1, 0);

  SimulatedNode(String name, int index, List<Activation> activations) {
    this.name = name;
    this.activations = activations;
    incarnation = index * 1_000_000L;
    restartServer();
  }

  void restartServer() {
    running = true;
    inRecovery = true;
    incarnation++;
    sessionId++;
    replayLsn = 1;
    configuredStandbys = Set.of(Replication.FENCE_STANDBY);
    effectiveStandbys = configuredStandbys;
    standbyFlushLsns.clear();
    waitingCommits.clear();
    applicationName = name;
    activated = false;
    served = false;
    leaseEnabled = false;
  }

  void streamFrom(SimulatedNode source) {
    boolean sharesHistory =
        wal.size() <= source.wal.size() && source.wal.get(wal.size() - 1).equals(wal.getLast());
    if (source.running
        && sharesHistory
        && !replicationPartitioned
        && !source.replicationPartitioned) {
      wal.addAll(source.wal.subList(wal.size(), source.wal.size()));
      source.standbyFlushLsns.put(hasOutdatedReceiver ? name : applicationName, (long) wal.size());
    }
  }

  boolean isReplicated(Commit commit) {
    return effectiveStandbys.stream()
        .allMatch(standby -> standbyFlushLsns.getOrDefault(standby, 0L) >= commit.lsn());
  }

  NodeStatus getStatus() {
    return getStatus(0, 0);
  }

  NodeStatus getStatus(long replayedSinceMillis, long nowMillis) {
    return new NodeStatus(
        sessionId,
        incarnation,
        1,
        true,
        false,
        false,
        activations.stream()
            .filter(
                activation ->
                    activation.lsn() <= (inRecovery ? replayLsn : wal.size())
                        && wal.get(activation.lsn() - 1) == activation.walRecord())
            .map(Activation::incarnation)
            .toList(),
        inRecovery,
        inRecovery ? replayLsn : wal.size(),
        replayLsn,
        replayedSinceMillis,
        nowMillis,
        false,
        replayLsn == wal.size(),
        upstream,
        applicationName,
        configuredStandbys,
        Map.copyOf(standbyFlushLsns),
        backends);
  }
}
