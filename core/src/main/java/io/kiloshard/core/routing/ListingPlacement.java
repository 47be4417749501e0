package io.kiloshard.core.routing;

import java.util.Set;

/**
 * Chooses the agent that caches a listing for all shards. Proxies and agents that disagree cost
 * queries, but no page is wrong. See journal/slow-caching-agent.md.
 */
public final class ListingPlacement {
  private static final int MAX_CANDIDATE_COUNT = 16;

  private ListingPlacement() {}

  /**
   * Returns the bucket whose owner caches the listings of {@code homeBucket}. Those of a slow agent
   * spread over the healthy ones, and no other listing moves.
   */
  public static int findCachingBucket(
      RoutingTable routing, Set<String> slowAgentNames, int homeBucket) {
    if (slowAgentNames.isEmpty()) {
      return homeBucket;
    }
    for (int index = 0; index < MAX_CANDIDATE_COUNT; index++) {
      int bucket =
          index == 0 ? homeBucket : Buckets.hashInteger((long) index * Buckets.COUNT + homeBucket);
      if (routing
          .findShard(routing.owners()[bucket])
          .filter(shard -> slowAgentNames.contains(shard.getPrimaryNode().agentName()))
          .isEmpty()) {
        return bucket;
      }
    }
    return homeBucket;
  }
}
