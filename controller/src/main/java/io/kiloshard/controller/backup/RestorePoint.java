package io.kiloshard.controller.backup;

import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.backup.WalPosition;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.RoutingTable;
import java.util.Map;

/**
 * One consistent state of the cluster.
 *
 * @param name the name of the PostgreSQL restore point on every shard
 * @param timeMillis a time after every commit in this state
 * @param routing read before the point. Each bucket that has moved since is in {@code plan}
 * @param idCeilingMillis the highest ceiling of the ID servers
 * @param shards the positions by shard ID
 */
public record RestorePoint(
    int formatVersion,
    String name,
    long timeMillis,
    RoutingTable routing,
    MovePlan plan,
    long idCeilingMillis,
    Map<Integer, WalPosition> shards) {
  static final int FORMAT_VERSION = 1;

  public RestorePoint {
    Json.checkFormatVersion("the restore point", formatVersion, FORMAT_VERSION);
  }
}
