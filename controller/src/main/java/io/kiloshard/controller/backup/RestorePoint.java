package io.kiloshard.controller.backup;

import io.kiloshard.controller.state.MovePlan;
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
    Map<Integer, Position> shards) {
  static final int FORMAT_VERSION = 1;

  /**
   * Where one shard's part of the point is in the archive.
   *
   * @param chainMillis names a run of WAL without gaps
   * @param baseMillis names a base backup within that chain
   * @param segmentName the WAL segment in which the point ends
   * @param byteCount the length of that segment up to the point
   * @param checksum the CRC-32C of those bytes
   */
  public record Position(
      long chainMillis,
      long baseMillis,
      int segmentSize,
      String segmentName,
      int byteCount,
      long checksum) {}

  public RestorePoint {
    Json.checkFormatVersion("the restore point", formatVersion, FORMAT_VERSION);
  }
}
