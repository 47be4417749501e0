package io.kiloshard.controller.backup;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.routing.ShardInfo;
import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a server that leaves the cluster remove the WAL that it has kept for the archive. */
public final class BackupSlots {
  private static final Logger LOG = LoggerFactory.getLogger(BackupSlots.class);

  private BackupSlots() {}

  /** Only logs a failure, since a lost shard can be removed too. */
  public static void tryDropSlot(ClusterConfig config, ShardInfo shard) {
    try (var session = new PointSession(config, shard)) {
      session.dropSlot();
    } catch (SQLException e) {
      LOG.info("Cannot drop the backup slot of removed shard {}: {}", shard.name(), e.getMessage());
    }
  }
}
