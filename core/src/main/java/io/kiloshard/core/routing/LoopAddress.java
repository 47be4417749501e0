package io.kiloshard.core.routing;

import java.util.List;

/** One event loop of an agent. It owns its shards, their connections and their page cache. */
public record LoopAddress(Address agent, int loopIndex) {
  /** Multiples of this spread any arithmetic progression of shard IDs evenly. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  public static LoopAddress of(ShardNode node, int shardId, int loopCount) {
    return new LoopAddress(node.agentAddress(), findLoopIndex(shardId, loopCount));
  }

  /** Returns the loop that serves {@code shard} on each of its nodes, in their order. */
  public static List<LoopAddress> listOwners(ShardInfo shard, int loopCount) {
    return shard.nodes().stream().map(node -> of(node, shard.id(), loopCount)).toList();
  }

  public static int findLoopIndex(int shardId, int loopCount) {
    return (int) (shardId * GOLDEN_RATIO % 1 * loopCount);
  }
}
