package io.kiloshard.core.routing;

/** One event loop of an agent. It owns its shards, their connections and their page cache. */
public record LoopAddress(Address agent, int loopIndex) {
  /** Multiples of this spread any arithmetic progression of shard IDs evenly. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  public static LoopAddress of(ShardNode node, int shardId, int loopCount) {
    return new LoopAddress(node.agentAddress(), findLoopIndex(shardId, loopCount));
  }

  public static int findLoopIndex(int shardId, int loopCount) {
    return (int) (shardId * GOLDEN_RATIO % 1 * loopCount);
  }
}
