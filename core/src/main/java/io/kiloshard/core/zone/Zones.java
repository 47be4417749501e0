package io.kiloshard.core.zone;

import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The failure domains of the nodes. A shard node without a zone has that of its agent. */
public record Zones(Map<String, String> zonesByNode) {
  public static final Zones NONE = new Zones(Map.of());

  public static Zones from(ClusterConfig config) {
    var zonesByNode = new HashMap<String, String>();
    for (NodeConfig node : config.nodes()) {
      String zone =
          node.zone() == null && node.agent() != null
              ? config.getNode(node.agent()).zone()
              : node.zone();
      if (zone != null) {
        zonesByNode.put(node.name(), zone);
      }
    }
    return new Zones(Map.copyOf(zonesByNode));
  }

  public @Nullable String findZone(String nodeName) {
    return zonesByNode.get(nodeName);
  }

  /** Nodes without a zone count as one zone. */
  public boolean isSameZone(String nodeName, String otherNodeName) {
    return Objects.equals(findZone(nodeName), findZone(otherNodeName));
  }

  /** Describes what the loss of each zone would stop. Returns nothing if no node has a zone. */
  public static List<String> listWarnings(ClusterConfig config) {
    Zones zones = from(config);
    List<String> warnings = new ArrayList<>();
    List<String> namesWithoutZone =
        config.nodes().stream()
            .map(NodeConfig::name)
            .filter(name -> zones.findZone(name) == null)
            .toList();
    if (!zones.zonesByNode.isEmpty() && !namesWithoutZone.isEmpty()) {
      warnings.add("these nodes have no zone: " + String.join(", ", namesWithoutZone));
    }
    for (String zone : new TreeSet<>(zones.zonesByNode.values())) {
      List<String> shardNames =
          config.getNodes(Role.SHARD).stream()
              .filter(node -> node.standbyOf() == null)
              .map(NodeConfig::name)
              .filter(name -> zones.countSurvivors(config.getShardNodes(name), zone) == 0)
              .toList();
      if (!shardNames.isEmpty()) {
        warnings.add(
            "the loss of zone %s stops the shards without a standby in another zone: %s"
                .formatted(zone, String.join(", ", shardNames)));
      }
      for (Quorum quorum : Quorum.ALL) {
        List<NodeConfig> nodes = config.getNodes(quorum.role());
        long survivorCount = zones.countSurvivors(nodes, zone);
        int requiredCount = quorum.sizeFunction().applyAsInt(nodes.size());
        if (survivorCount < Math.min(requiredCount, nodes.size())) {
          warnings.add(
              "the loss of zone %s leaves %d of %d nodes with role %s, but %d must run for %s"
                  .formatted(
                      zone,
                      survivorCount,
                      nodes.size(),
                      quorum.role(),
                      requiredCount,
                      quorum.purpose()));
        }
      }
    }
    return warnings;
  }

  /** A shard node serves nobody without its agent. */
  private long countSurvivors(List<NodeConfig> nodes, String lostZone) {
    return nodes.stream()
        .filter(node -> !lostZone.equals(findZone(node.name())))
        .filter(node -> node.agent() == null || !lostZone.equals(findZone(node.agent())))
        .count();
  }

  /**
   * {@code sizeFunction} maps the number of nodes with {@code role} to the number that must run.
   */
  private record Quorum(Role role, IntUnaryOperator sizeFunction, String purpose) {
    static final List<Quorum> ALL =
        List.of(
            new Quorum(Role.METADATA, nodeCount -> nodeCount / 2 + 1, "failovers"),
            new Quorum(Role.ID_SERVER, ClusterClock::computeQuorumSize, "the cluster clock"),
            new Quorum(Role.CONTROLLER, _ -> 1, "moves and backups"),
            new Quorum(Role.PROXY, _ -> 1, "clients"));
  }
}
