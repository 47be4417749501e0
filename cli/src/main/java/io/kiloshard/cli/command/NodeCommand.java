package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.AcceptDataLoss;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Stop or start one node on this host.")
final class NodeCommand {
  /** A healthy node stays unready while nodes that it depends on are stopped. */
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(15);

  @Command(name = "stop", description = "Stop a node and keep it down.")
  void stopNode(@Parameters(paramLabel = "NAME") String name, @Mixin ClusterOptions options)
      throws IOException, InterruptedException {
    LocalCluster cluster = options.openCluster();
    cluster.stopNodes(List.of(cluster.getLocalNode(name)));
    options.getProgressOutput().println("Stopped " + name);
  }

  @Command(
      name = "accept-data-loss",
      description = "Let a shard serve from a disk that lacks acknowledged commits.")
  void acceptDataLoss(@Parameters(paramLabel = "NAME") String name, @Mixin ClusterOptions options)
      throws IOException {
    ClusterConfig config = options.readConfig();
    String agentName = config.getNode(name).agent();
    if (agentName == null) {
      throw new IllegalArgumentException("node " + name + " does not have role shard");
    }
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      client.call(
          config.getNode(agentName).getRpcAddress(),
          AcceptDataLoss.METHOD,
          new AcceptDataLoss(name),
          Empty.class);
    }
    options.getProgressOutput().println("Accepted the data loss of " + name);
  }

  @Command(name = "start", description = "Start a stopped node.")
  void startNode(@Parameters(paramLabel = "NAME") String name, @Mixin ClusterOptions options)
      throws IOException, InterruptedException {
    LocalCluster cluster = options.openCluster();
    List<NodeConfig> nodes = List.of(cluster.getLocalNode(name));
    cluster.startNodes(nodes);
    boolean isReady = cluster.waitForNodes(nodes, READINESS_TIMEOUT, _ -> {}).isEmpty();
    options
        .getProgressOutput()
        .println("Started " + name + (isReady ? "" : "; it is not ready yet"));
  }
}
