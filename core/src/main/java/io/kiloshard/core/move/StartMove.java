package io.kiloshard.core.move;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;

/**
 * Asks the source's agent to make one attempt at moving buckets, in the background. Buckets that
 * the source does not own or is already moving are ignored, so the controller repeats the request
 * until the target reports them. A repeat also updates the copy rate.
 *
 * @param maxRowsPerSecond the limit on the copy rate, or 0 for none
 */
public record StartMove(
    int sourceShardId,
    int targetShardId,
    BucketSet buckets,
    RoutingTable routingTable,
    int maxRowsPerSecond) {
  public static final String METHOD = "move.start";
}
