package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.controller.admin.AdminRequests.RemoveShard;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.Role;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "remove", description = "Move a shard's buckets away, then remove it.")
final class ShardRemoveCommand implements Callable<Integer> {
  @Mixin ClusterOptions options;

  @Parameters(paramLabel = "NAME")
  String name;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminJob job = AdminJob.connect(options)) {
      // After an interrupted command, only the local nodes may be left.
      boolean hasLocalNodes =
          options.configFile == null
              && options
                  .readConfig()
                  .findNode(name)
                  .filter(node -> node.role() == Role.SHARD && node.standbyOf() == null)
                  .isPresent();
      if (job.getInitialStatus().findShard(name).isPresent() || !hasLocalNodes) {
        job.getController().sendRequest(RemoveShard.METHOD, new RemoveShard(name));
      } else if (!MembershipCheck.checkMembers(options.readConfig(), job)) {
        throw new IllegalStateException(
            "no serving shard can confirm that %s has been removed; repeat the command later"
                .formatted(name));
      }
      // A cancellation makes the shard active again only if it still owns buckets.
      ClusterStatus finalStatus =
          job.waitUntil(
              status -> status.findShard(name).isEmpty(),
              status ->
                  status
                      .findShard(name)
                      .map(shard -> shard.state().equals("draining"))
                      .orElse(true));
      if (hasLocalNodes) {
        LocalCluster cluster = options.openCluster();
        cluster.deleteNodes(cluster.getConfig().getShardNodes(name));
      }
      options
          .getProgressOutput()
          .printf("Removed %s; %d shards remain%n", name, finalStatus.shards().size());
    }
    return ExitCode.OK;
  }
}
