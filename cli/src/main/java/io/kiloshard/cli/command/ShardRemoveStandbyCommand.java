package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.controller.replication.StandbyRemoval;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "remove-standby", description = "Remove a running or lost standby from its shard.")
final class ShardRemoveStandbyCommand implements Callable<Integer> {

  @Mixin ClusterOptions options;

  @Parameters(paramLabel = "NODE", description = "The standby.")
  String nodeName;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = options.openCluster();
    // After a loss of ZooKeeper's data, the routing table can list a node that the file lacks.
    Optional<NodeConfig> node =
        cluster.getConfig().nodes().stream()
            .filter(entry -> entry.name().equals(nodeName))
            .findAny();
    boolean deletesNode = options.configFile == null && node.isPresent();
    ClusterStatus.Shard shard;
    // Between the request and the deletion, add-standby would adopt the node.
    try (AdminJob job = AdminJob.connect(options);
        var _ = options.lockTopology()) {
      ClusterStatus status = job.getInitialStatus();
      shard =
          status.shards().stream()
              .filter(listed -> listed.nodes().contains(nodeName))
              .findAny()
              .orElseGet(
                  () -> status.getShard(cluster.getConfig().getNode(nodeName).getShardName()));
      if (deletesNode && node.get().standbyOf() == null) {
        throw new IllegalArgumentException(
            "node %s defines its shard in a local cluster; make it the primary and remove another node"
                .formatted(nodeName));
      }
      job.getController()
          .sendRequest(StandbyRemoval.METHOD, new StandbyRemoval(shard.id(), nodeName));
      if (deletesNode) {
        cluster.deleteNodes(List.of(node.get()));
      }
    }
    options.getProgressOutput().printf("Removed node %s from %s%n", nodeName, shard.name());
    return ExitCode.OK;
  }
}
