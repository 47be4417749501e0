package io.kiloshard.core.health;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;

/**
 * Chooses the agent that caches a listing for all shards. Proxies and agents that disagree cost
 * queries, but no page is wrong. See journal/slow-caching-agent.md.
 */
public final class ListingPlacement {
  private static final int MAX_CANDIDATE_COUNT = 16;

  /**
   * An agent that runs for more of the time finishes its pages between revocations, and a handover
   * would cost more than it gains, unless its shards need the CPU time.
   */
  private static final double MIN_LOST_TIME_SHARE = 0.75;

  private ListingPlacement() {}

  /** Tests whether the listings of {@code agentName} are cached by other agents. */
  public static boolean isHandingOver(SlowMachines machines, String agentName) {
    SlowMachines.Reason reason = machines.reasonsByAgent().get(agentName);
    return reason != null
        && switch (reason.slowness()) {
          case PAUSED, CPU -> reason.delay() >= MIN_LOST_TIME_SHARE || reason.hasBacklog();
          case NETWORK -> true;
          case DISK -> false;
        };
  }

  /** Returns the bucket whose owner is relay {@code relayIndex} for {@code cachingShardId}. */
  public static int findRelayBucket(
      RoutingTable routing, SlowMachines machines, int cachingShardId, int relayIndex) {
    return findCachingBucket(
        routing,
        machines,
        Buckets.hashInteger(-1L - (long) relayIndex * Buckets.COUNT - cachingShardId));
  }

  /**
   * Returns the bucket whose owner caches the listings of {@code homeBucket}. Those of a slow agent
   * spread over the healthy ones, and no other listing moves.
   */
  public static int findCachingBucket(RoutingTable routing, SlowMachines machines, int homeBucket) {
    if (machines.reasonsByAgent().isEmpty()) {
      return homeBucket;
    }
    for (int index = 0; index < MAX_CANDIDATE_COUNT; index++) {
      int bucket =
          index == 0 ? homeBucket : Buckets.hashInteger((long) index * Buckets.COUNT + homeBucket);
      if (routing
          .findShard(routing.owners()[bucket])
          .filter(shard -> isHandingOver(machines, shard.getPrimaryNode().agentName()))
          .isEmpty()) {
        return bucket;
      }
    }
    return homeBucket;
  }
}
