package io.kiloshard.cli.command;

import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.bench.data.Endpoint;
import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.local.LocalTopology;
import io.kiloshard.cli.local.NodeProbe;
import io.kiloshard.cli.node.ExternalShard;
import io.kiloshard.cli.node.ShardLauncher;
import io.kiloshard.controller.admin.AdminRequests.AddShards;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.ShardNode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "add", description = "Add shards and move their share of the buckets to them.")
final class ShardAddCommand implements Callable<Integer> {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(5);

  @Mixin ClusterOptions options;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Shards to create in a local cluster (default: ${DEFAULT-VALUE}).")
  int shardCount = 1;

  @Option(names = "--no-rebalance", description = "Leave the new shards without buckets.")
  boolean skipRebalance;

  @ArgGroup(exclusive = false)
  @Nullable AttachOptions attach;

  static final class AttachOptions {
    @Option(
        names = "--attach",
        paramLabel = "URL",
        required = true,
        description =
            "An empty server that you run, as postgresql://SUPERUSER@HOST:PORT/kiloshard. The password may come from PGPASSWORD or ~/.pgpass.")
    String url;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        required = true,
        description = "The attached shard's name.")
    String name;

    @Option(
        names = "--agent",
        paramLabel = "NAME",
        required = true,
        description = "The agent that serves the attached shard.")
    String agentName;
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    ClusterOptions.checkRange("--count", shardCount, 1, Buckets.COUNT);
    try (AdminJob job = AdminJob.connect(options)) {
      List<String> names = submitShards(job);
      ClusterStatus finalStatus =
          job.waitUntil(
              status ->
                  (skipRebalance || !status.plan().hasWork())
                      && status.shards().stream()
                          .noneMatch(
                              shard ->
                                  names.contains(shard.name())
                                      && shard.state().equals("creating")));
      names.forEach(options.getOutput()::println);
      for (String name : skipRebalance ? List.<String>of() : names) {
        int bucketCount =
            finalStatus.findShard(name).map(shard -> shard.buckets().size()).orElse(0);
        if (bucketCount < Buckets.COUNT / finalStatus.shards().size() / 2) {
          options
              .getProgressOutput()
              .printf(
                  "warning: %s has only %d buckets; 'kiloshard status' shows its load and free space%n",
                  name, bucketCount);
        }
      }
    }
    return ExitCode.OK;
  }

  /** Returns the names of the new shards. */
  private List<String> submitShards(AdminJob job)
      throws IOException, SQLException, InterruptedException {
    try (var _ = options.lockTopology()) {
      MembershipCheck.checkMembers(options.readConfig(), job);
      List<List<ShardNode>> nodeLists = prepareShards(job.getController().getStatus());
      for (List<ShardNode> nodes : nodeLists) {
        checkUninitialized(options.readConfig(), nodes.getFirst());
      }
      job.getController().sendRequest(AddShards.METHOD, new AddShards(nodeLists, !skipRebalance));
      return nodeLists.stream().map(nodes -> nodes.getFirst().name()).toList();
    }
  }

  /** An interrupted {@code shard remove} leaves a configured node with the removed shard's data. */
  private static void checkUninitialized(ClusterConfig config, ShardNode node) {
    try (Connection connection =
        SuperuserConnections.openConnection(
            config, node.address(), (int) START_TIMEOUT.toSeconds())) {
      if (ShardSchema.isInitialized(connection)) {
        throw new IllegalArgumentException(
            "%1$s has the data of a removed shard; delete its node, in a local cluster with 'kiloshard shard remove %1$s'"
                .formatted(node.name()));
      }
    } catch (SQLException notStarted) {
      // The controller waits for the node, and status reports why.
    }
  }

  /** Returns the nodes of each new shard, primary first. */
  private List<List<ShardNode>> prepareShards(ClusterStatus status)
      throws IOException, SQLException, InterruptedException {
    if (attach != null) {
      return List.of(List.of(prepareExternalNode(attach, status)));
    }
    return options.configFile == null ? startLocalShards(status) : findConfiguredShards(status);
  }

  private ShardNode prepareExternalNode(AttachOptions server, ClusterStatus status)
      throws IOException, SQLException {
    ClusterOptions.checkRange("--count with --attach", shardCount, 1, 1);
    ClusterConfig config = options.readConfig();
    Endpoint endpoint = Endpoint.parse(server.url);
    if (!endpoint.database().equals(ClusterConfig.DATABASE_NAME)) {
      throw new IllegalArgumentException(
          "the attached database must be named " + ClusterConfig.DATABASE_NAME);
    }
    if (endpoint.tls() && !config.tls().internal()) {
      throw new IllegalArgumentException(
          "sslmode=require needs tls.internal; without it, no connection to a shard is encrypted");
    }
    if (status.findShard(server.name).isPresent()) {
      throw new IllegalArgumentException("shard " + server.name + " already exists");
    }
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    nodes.add(
        NodeConfig.createShard(
            server.name, endpoint.host(), endpoint.port(), server.agentName, null));
    ShardNode node = config.withNodes(nodes).createShardNode(nodes.getLast());
    String password =
        endpoint.password().isEmpty() ? System.getenv("PGPASSWORD") : endpoint.password();
    ExternalShard.prepareServer(config, node.address(), endpoint.user(), password);
    return new ShardNode(
        node.name(),
        node.address(),
        /* socketDirectory= */ null,
        node.agentName(),
        node.agentAddress());
  }

  /** Reuses the nodes that an interrupted command configured but did not submit. */
  private List<List<ShardNode>> startLocalShards(ClusterStatus status)
      throws IOException, InterruptedException {
    LocalCluster cluster = options.openCluster();
    ClusterConfig config = cluster.getConfig();
    List<String> names =
        new ArrayList<>(listUnjoinedShards(config, status).stream().limit(shardCount).toList());
    LocalTopology topology = LocalTopology.from(config);
    // An attached shard has no node in the file.
    status.shards().forEach(shard -> topology.reserveName(shard.name()));
    int standbyCount =
        status.shards().stream()
            .filter(
                shard -> shard.nodes().stream().anyMatch(name -> config.findNode(name).isPresent()))
            .mapToInt(shard -> shard.nodes().size() - 1)
            .min()
            .orElse(0);
    while (names.size() < shardCount) {
      names.add(topology.addShard(standbyCount, true));
    }
    ClusterConfig newConfig = config.withNodes(topology.getNodes());
    List<NodeConfig> nodes =
        names.stream().flatMap(name -> newConfig.getShardNodes(name).stream()).toList();
    List<NodeConfig> newNodes =
        nodes.stream().filter(node -> !config.nodes().contains(node)).toList();
    NodeProbe.checkPortsFree(newNodes);
    // Otherwise the supervisor would run one initdb for each node as soon as it sees them.
    cluster.markStopped(newNodes);
    startShardNodes(cluster.updateConfig(newConfig), nodes);
    return convertToNodeLists(newConfig, names);
  }

  static void startShardNodes(LocalCluster cluster, List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    new ShardLauncher(cluster.getConfig()).createMissingDirectories(nodes);
    // Servers that start together would take the CPUs from the running shards.
    for (NodeConfig node : nodes) {
      cluster.startNodes(List.of(node));
      cluster.waitForNodes(List.of(node), START_TIMEOUT, _ -> {});
    }
  }

  private List<List<ShardNode>> findConfiguredShards(ClusterStatus status) throws IOException {
    ClusterConfig config = options.readConfig();
    List<String> names = listUnjoinedShards(config, status);
    if (names.size() < shardCount) {
      throw new IllegalArgumentException(
          "%s has %d new shards, but %d are required; add their nodes with 'added: true' and start them"
              .formatted(options.getConfigFile(), names.size(), shardCount));
    }
    return convertToNodeLists(
        config, options.hasOption("--count") ? names.subList(0, shardCount) : names);
  }

  private static List<String> listUnjoinedShards(ClusterConfig config, ClusterStatus status) {
    return config.getNodes(Role.SHARD).stream()
        .filter(node -> node.added() && node.standbyOf() == null)
        .map(NodeConfig::name)
        .filter(name -> status.findShard(name).isEmpty())
        .toList();
  }

  static List<List<ShardNode>> convertToNodeLists(ClusterConfig config, List<String> names) {
    return names.stream()
        .map(
            name ->
                config.getShardNodes(name).stream()
                    .sorted(Comparator.comparing(node -> node.standbyOf() != null))
                    .map(config::createShardNode)
                    .toList())
        .toList();
  }
}
