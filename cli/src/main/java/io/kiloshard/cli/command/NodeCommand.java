package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.core.config.NodeConfig;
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
