package io.kiloshard.metadata;

import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a member may start ZooKeeper. A member cannot tell whether its disk has lost writes
 * that it acknowledged, so every start needs one of two proofs that its vote can lose none: a
 * majority commits a write without it, or it has the most advanced log of all members.
 */
final class StartGate {
  static final String STATUS_METHOD = "metadata.get_status";
  static final String BARRIER_METHOD = "metadata.write_barrier";
  static final String ARCHIVE_METHOD = "metadata.read_archive";

  private static final Logger LOG = LoggerFactory.getLogger(StartGate.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** The state of one member's launcher. {@code serving} means that it is in a quorum. */
  record MemberStatus(LogPosition position, boolean serving, long acceptedEpoch) {}

  private final MemberStorage storage;
  private final List<NodeConfig> peers;
  private final ControlClient client;
  private volatile boolean forced;
  private List<String> loggedAbsentNames = List.of();

  StartGate(MemberStorage storage, List<NodeConfig> peers, ControlClient client) {
    this.storage = storage;
    this.peers = peers;
    this.client = client;
  }

  /** While set, logs are compared among the reachable members only, which may lose writes. */
  void setForced(boolean value) {
    forced = value;
  }

  /** Makes one attempt, which may replace the local log. Returns true if ZooKeeper may start. */
  boolean tryAdmitMember() throws IOException {
    Map<NodeConfig, MemberStatus> statuses = readPeerStatuses();
    for (var peer : statuses.entrySet()) {
      if (peer.getValue().serving()) {
        client.call(peer.getKey().getRpcAddress(), BARRIER_METHOD, new Empty(), Long.class);
        if (storage.hasUnusedGeneration()) {
          storage.resetAcceptedEpoch();
        }
        return true;
      }
    }
    List<String> absentNames =
        peers.stream().filter(peer -> !statuses.containsKey(peer)).map(NodeConfig::name).toList();
    if (absentNames.isEmpty() || forced) {
      adoptMostAdvancedLog(statuses);
      adoptGeneration(statuses, /* startsGeneration= */ !absentNames.isEmpty());
      return true;
    }
    if (!absentNames.equals(loggedAbsentNames)) {
      LOG.info("No quorum is serving; waiting to compare logs with {}", absentNames);
      loggedAbsentNames = absentNames;
    }
    return false;
  }

  /**
   * Tests whether the other members have a quorum without this member's forced start. It can follow
   * their leader only after it has passed the gate again.
   */
  boolean isExcludedByForcedStart() throws IOException {
    long epoch = storage.readAcceptedEpoch();
    return storage.hasUnusedGeneration()
        && readPeerStatuses().values().stream()
            .anyMatch(peer -> peer.serving() && peer.acceptedEpoch() < epoch);
  }

  private Map<NodeConfig, MemberStatus> readPeerStatuses() {
    Map<NodeConfig, MemberStatus> statuses = new HashMap<>();
    for (NodeConfig peer : peers) {
      try {
        statuses.put(
            peer,
            client.call(
                peer.getRpcAddress(),
                STATUS_METHOD,
                new Empty(),
                MemberStatus.class,
                STATUS_TIMEOUT));
      } catch (SqlException e) {
        LOG.debug("No status from {}: {}", peer.name(), e.getMessage());
      }
    }
    return statuses;
  }

  /** A member whose peer has begun a generation joins it, or that peer could follow no leader. */
  private void adoptGeneration(Map<NodeConfig, MemberStatus> statuses, boolean startsGeneration)
      throws IOException {
    LogPosition position = storage.readPosition();
    if (position.equals(LogPosition.EMPTY)) {
      return;
    }
    long epoch = startsGeneration ? position.computeNextGenerationEpoch() : 0;
    for (MemberStatus peer : statuses.values()) {
      epoch = Math.max(epoch, peer.acceptedEpoch());
    }
    storage.raiseAcceptedEpoch(epoch - epoch % LogPosition.EPOCHS_PER_GENERATION);
  }

  private void adoptMostAdvancedLog(Map<NodeConfig, MemberStatus> statuses) throws IOException {
    LogPosition highest = storage.readPosition();
    NodeConfig source = null;
    for (var peer : statuses.entrySet()) {
      if (peer.getValue().position().compareTo(highest) > 0) {
        highest = peer.getValue().position();
        source = peer.getKey();
      }
    }
    if (source != null) {
      LOG.info("Copying the more advanced log of {} at {}", source.name(), highest);
      storage.installArchive(
          client.call(source.getRpcAddress(), ARCHIVE_METHOD, new Empty(), byte[].class));
      if (storage.readPosition().compareTo(highest) < 0) {
        throw new MetadataException(
            "the log copied from " + source.name() + " ends before " + highest);
      }
    } else if (highest.equals(LogPosition.EMPTY)) {
      storage.permitEmptyStart();
    }
  }
}
