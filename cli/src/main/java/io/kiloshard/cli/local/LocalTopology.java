package io.kiloshard.cli.local;

import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.UserConfig;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assigns names, consecutive loopback ports and agents to the nodes of a single-host cluster. */
public final class LocalTopology {
  public static final int MAX_STANDBY_COUNT = 4;

  /** All ports lie within this distance above the first proxy's. */
  private static final int PORT_RANGE = 2000;

  private static final String HOST = "127.0.0.1";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** The numbers of the nodes that are not on the request path. */
  public record ControlNodes(int idServerCount, int controllerCount, int metadataNodeCount) {
    /** Tolerates the loss of one node of each role. */
    public static final ControlNodes REDUNDANT = new ControlNodes(3, 2, 3);
  }

  private final List<NodeConfig> nodes;
  private final List<String> reservedNames = new ArrayList<>();
  private final int firstPort;
  private int nextPort;

  private LocalTopology(List<NodeConfig> nodes, int firstPort, int nextPort) {
    this.nodes = new ArrayList<>(nodes);
    this.firstPort = firstPort;
    this.nextPort = nextPort;
  }

  /** Creates a topology with every node except the shards. */
  public static LocalTopology create(int firstPort, int proxyCount, int agentCount) {
    return create(firstPort, proxyCount, agentCount, ControlNodes.REDUNDANT);
  }

  public static LocalTopology create(
      int firstPort, int proxyCount, int agentCount, ControlNodes controlNodes) {
    var topology = new LocalTopology(List.of(), firstPort, firstPort + proxyCount);
    topology.addServices(Role.PROXY, proxyCount);
    topology.addServices(Role.AGENT, agentCount);
    topology.addServices(Role.ID_SERVER, controlNodes.idServerCount());
    topology.addServices(Role.CONTROLLER, controlNodes.controllerCount());
    topology.addServices(Role.METADATA, controlNodes.metadataNodeCount());
    return topology;
  }

  public static LocalTopology from(ClusterConfig config) {
    var ports =
        config.nodes().stream()
            .flatMap(node -> node.listPorts().stream())
            .mapToInt(port -> port)
            .summaryStatistics();
    return new LocalTopology(config.nodes(), ports.getMin(), ports.getMax() + 1);
  }

  /**
   * Returns the nodes of {@code config}, with their ports shifted to start at {@code firstPort}.
   */
  public static List<NodeConfig> shiftPorts(ClusterConfig config, int firstPort) {
    int offset = firstPort - from(config).firstPort;
    IntUnaryOperator shift = port -> port == 0 ? 0 : port + offset;
    return config.nodes().stream()
        .map(
            node ->
                new NodeConfig(
                    node.name(),
                    node.role(),
                    node.host(),
                    node.bindHost(),
                    shift.applyAsInt(node.port()),
                    shift.applyAsInt(node.rpcPort()),
                    shift.applyAsInt(node.httpPort()),
                    shift.applyAsInt(node.quorumPort()),
                    shift.applyAsInt(node.electionPort()),
                    node.agent(),
                    node.standbyOf(),
                    node.added(),
                    node.zone(),
                    node.postgresBin()))
        .toList();
  }

  /** Keeps {@link #addShard(int, boolean)} from choosing {@code name}. */
  public void reserveName(String name) {
    reservedNames.add(name);
  }

  public List<NodeConfig> getNodes() {
    return List.copyOf(nodes);
  }

  /** Returns a configuration with a new secret and one user, "kiloshard". */
  public ClusterConfig createConfig(Path dataDirectory) {
    var user = new UserConfig("kiloshard", generateSecret(16), AccessLevel.MIGRATION);
    return ClusterConfig.createLocal(generateSecret(32), dataDirectory, List.of(user), nodes);
  }

  /**
   * Adds the nodes of one shard and returns its name. {@code added} is false for a founding shard.
   */
  public String addShard(int standbyCount, boolean added) {
    int highestNumber =
        Stream.concat(nodes.stream().map(NodeConfig::name), reservedNames.stream())
            .filter(name -> name.matches("shard-\\d{1,9}"))
            .mapToInt(name -> Integer.parseInt(name.substring("shard-".length())))
            .max()
            .orElse(-1);
    return addShard("shard-" + (highestNumber + 1), standbyCount, added);
  }

  String addShard(String shardName, int standbyCount, boolean added) {
    addShardNode(shardName, null, added);
    for (int index = 0; index < standbyCount; index++) {
      addStandby(shardName, added);
    }
    return shardName;
  }

  /** Adds shard {@code shardName}, with a node at the agent and in the zone of each template. */
  public void addShardLike(String shardName, List<NodeConfig> templates, Path postgresBin) {
    int standbyCount = 0;
    for (NodeConfig template : templates) {
      boolean isStandby = template.standbyOf() != null;
      addNode(
          NodeConfig.createShard(
                  isStandby ? shardName + "-standby-" + standbyCount++ : shardName,
                  HOST,
                  nextPort,
                  Objects.requireNonNull(template.agent()),
                  isStandby ? shardName : null)
              .asAdded()
              .withZone(template.zone())
              .withPostgresBin(postgresBin.toString()));
    }
  }

  /** Adds a standby node to shard {@code shardName} and returns it. */
  public NodeConfig addStandby(String shardName, boolean added) {
    List<String> usedNames = nodes.stream().map(NodeConfig::name).toList();
    int number = 0;
    while (usedNames.contains(shardName + "-standby-" + number)) {
      number++;
    }
    addShardNode(shardName + "-standby-" + number, shardName, added);
    return nodes.getLast();
  }

  private void addShardNode(String name, @Nullable String standbyOf, boolean added) {
    NodeConfig node =
        NodeConfig.createShard(
            name, HOST, nextPort, selectAgent(standbyOf == null ? name : standbyOf), standbyOf);
    // A standby needs the programs of its shard, and a new shard gets those of the last one.
    String postgresBin =
        nodes.reversed().stream()
            .filter(other -> other.role() == Role.SHARD)
            .filter(other -> standbyOf == null || other.name().equals(standbyOf))
            .findFirst()
            .map(NodeConfig::postgresBin)
            .orElse(null);
    addNode((added ? node.asAdded() : node).withPostgresBin(postgresBin));
  }

  /** Prefers an agent without another node of the shard, then the one with the fewest primaries. */
  private String selectAgent(String shardName) {
    List<NodeConfig> sameShard =
        nodes.stream()
            .filter(node -> node.name().equals(shardName) || shardName.equals(node.standbyOf()))
            .toList();
    List<NodeConfig> sameKind =
        nodes.stream().filter(node -> (node.standbyOf() == null) == sameShard.isEmpty()).toList();
    return nodes.stream()
        .filter(node -> node.role() == Role.AGENT)
        .map(NodeConfig::name)
        .min(
            Comparator.<String>comparingLong(agent -> countServedNodes(sameShard, agent))
                .thenComparingLong(agent -> countServedNodes(sameKind, agent)))
        .orElseThrow();
  }

  private static long countServedNodes(List<NodeConfig> candidates, String agent) {
    return candidates.stream().filter(node -> agent.equals(node.agent())).count();
  }

  private void addServices(Role role, int count) {
    for (int index = 0; index < count; index++) {
      int port =
          switch (role) {
            case PROXY -> firstPort + index;
            case METADATA -> nextPort++;
            default -> 0;
          };
      addNode(NodeConfig.createService(role + "-" + index, role, HOST, port, nextPort));
    }
  }

  private void addNode(NodeConfig node) {
    nextPort = Collections.max(node.listPorts()) + 1;
    if (nextPort > firstPort + PORT_RANGE) {
      throw new IllegalArgumentException(
          "node %s does not fit in the %d ports from %d"
              .formatted(node.name(), PORT_RANGE, firstPort));
    }
    nodes.add(node);
  }

  private static String generateSecret(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
