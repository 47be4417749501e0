package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.local.LocalTopology;
import io.kiloshard.cli.local.NodeProbe;
import io.kiloshard.controller.admin.AdminRequests.AddStandby;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.NodeConfig;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "add-standby",
    description = "Add a standby to a running shard, and wait until it is promotable.")
final class ShardAddStandbyCommand implements Callable<Integer> {
  @Mixin ClusterOptions options;

  @Parameters(paramLabel = "NAME", description = "The shard.")
  String shardName;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminJob job = AdminJob.connect(options)) {
      NodeConfig standby;
      try (var _ = options.lockTopology()) {
        standby = findOrCreateNode(job.getController().getStatus().getShard(shardName));
        job.getController()
            .sendRequest(
                AddStandby.METHOD,
                new AddStandby(shardName, options.readConfig().createShardNode(standby)));
      }
      options.getProgressOutput().println("Copying " + shardName + " to " + standby.name());
      var _ =
          job.waitForStatus(
              ChronoUnit.FOREVER.getDuration(),
              status -> {
                ClusterStatus.Shard shard = status.getShard(shardName);
                // A failover or an election can promote the node between two polls.
                return shard.promotableStandbys().contains(standby.name())
                    || shard.primary().equals(standby.name());
              });
      options.getOutput().println(standby.name());
    }
    return ExitCode.OK;
  }

  private NodeConfig findOrCreateNode(ClusterStatus.Shard shard) throws IOException {
    LocalCluster cluster = options.openCluster();
    Optional<NodeConfig> configured =
        cluster.getConfig().getShardNodes(shardName).stream()
            .filter(node -> !shard.nodes().contains(node.name()))
            .findFirst();
    if (configured.isPresent()) {
      if (options.configFile == null) {
        // An interrupted command can have left the node stopped.
        cluster.startNodes(List.of(configured.get()));
      }
      return configured.get();
    }
    if (options.configFile != null) {
      throw new IllegalArgumentException(
          "%s has no new standby; add a node with 'standby_of: %s' and 'added: true' on every host, and start it"
              .formatted(options.getConfigFile(), shardName));
    }
    LocalTopology topology = LocalTopology.from(cluster.getConfig());
    NodeConfig standby = topology.addStandby(shardName, true);
    NodeProbe.checkPortsFree(List.of(standby));
    cluster.markStopped(List.of(standby));
    cluster
        .updateConfig(cluster.getConfig().withNodes(topology.getNodes()))
        .startNodes(List.of(standby));
    return standby;
  }
}
