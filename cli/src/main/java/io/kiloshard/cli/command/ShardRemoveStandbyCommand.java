package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.controller.replication.StandbyRemoval;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.NodeConfig;
import java.io.IOException;
import java.util.List;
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
    NodeConfig node = cluster.getConfig().getNode(nodeName);
    boolean isLocal = options.configFile == null;
    // Between the request and the deletion, add-standby would adopt the node.
    try (AdminJob job = AdminJob.connect(options);
        var _ = options.lockTopology()) {
      ClusterStatus.Shard shard = job.getInitialStatus().getShard(node.getShardName());
      if (isLocal && node.standbyOf() == null) {
        throw new IllegalArgumentException(
            "node %s defines its shard in a local cluster; make it the primary and remove another node"
                .formatted(nodeName));
      }
      job.getController()
          .sendRequest(StandbyRemoval.METHOD, new StandbyRemoval(shard.id(), nodeName));
      if (isLocal) {
        cluster.deleteNodes(List.of(node));
      }
    }
    options.getProgressOutput().printf("Removed node %s from %s%n", nodeName, node.getShardName());
    return ExitCode.OK;
  }
}
