package io.kiloshard.cli.command;

import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.postgres.SuperuserConnections;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Compares the routing table with the shards' own list of members. After a loss of ZooKeeper's
 * data, the table lacks the added shards as it lacks removed ones.
 */
final class MembershipCheck {
  private static final int TIMEOUT_SECONDS = 5;

  private MembershipCheck() {}

  /** Throws if the table lacks a member. Returns false if no shard's catalog is readable. */
  static boolean checkMembers(ClusterConfig config, AdminJob job)
      throws IOException, InterruptedException {
    for (ClusterStatus.Shard shard : job.getController().getStatus().shards()) {
      Optional<NodeConfig> primary = config.findNode(shard.primary());
      if (primary.isEmpty() || !shard.serving() || !shard.state().equals("active")) {
        continue;
      }
      var missingIds = new TreeSet<Integer>();
      try (Connection connection =
          SuperuserConnections.openConnection(
              config, config.createShardNode(primary.get()).address(), TIMEOUT_SECONDS)) {
        missingIds.addAll(ShardSchema.readStoredCatalog(connection).shardIds());
      } catch (SQLException unreachable) {
        continue;
      }
      // A shard enters the table before the catalog, so this status has those that have joined.
      job.getController().getStatus().shards().forEach(member -> missingIds.remove(member.id()));
      if (!missingIds.isEmpty()) {
        throw new IllegalStateException(
            ("ZooKeeper has lost the shards with the IDs %s, whose nodes still have their rows;"
                    + " keep those disks, and restore the metadata nodes' disks or a backup")
                .formatted(missingIds));
      }
      return true;
    }
    return false;
  }
}
