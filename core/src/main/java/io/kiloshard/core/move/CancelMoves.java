package io.kiloshard.core.move;

/** Asks an agent to abandon a shard's outgoing moves that have not reached their commit point. */
public record CancelMoves(int sourceShardId) {
  public static final String METHOD = "move.cancel";
}
