package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.controller.admin.AdminRequests.RemoveShard;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.Role;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "remove", description = "Move a shard's buckets away, then remove it.")
final class ShardRemoveCommand implements Callable<Integer> {
  @Mixin ClusterOptions options;

  @Parameters(paramLabel = "NAME")
  String name;

  @Option(
      names = "--to",
      paramLabel = "SHARD",
      description = "Move all of its buckets, also the pinned ones, to this shard.")
  @Nullable String successor;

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
        job.getController().sendRequest(RemoveShard.METHOD, new RemoveShard(name, successor));
      } else if (!MembershipCheck.checkMembers(options.readConfig(), job)) {
        throw new IllegalStateException(
            "no serving shard can confirm that %s has been removed; repeat the command later"
                .formatted(name));
      }
      ClusterStatus finalStatus = job.waitForRemoval(name);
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
