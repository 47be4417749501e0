package io.kiloshard.agent.isolation;

import io.kiloshard.core.shard.ShardRequest.End;

/**
 * A decision shard's answer to an inquiry.
 *
 * @param timestamp the commit timestamp or {@link End#UNKNOWN_TIMESTAMP}. For an undecided
 *     transaction, the lowest timestamp with which it can still commit. For a prepared part, its
 *     own timestamp
 */
public record Decision(Outcome outcome, long timestamp) {
  /** The state of the transaction on a decision shard. */
  public enum Outcome {
    COMMITTED,
    ROLLED_BACK,
    /** The shard has neither committed nor reported a PREPARE, so no part is visible yet. */
    UNDECIDED,
    /** The part of a one-round commit is durable. The other parts decide the outcome. */
    PREPARED
  }
}
