package io.kiloshard.agent.isolation;

import io.kiloshard.core.shard.ShardRequest;

/**
 * A decision shard's answer to an inquiry.
 *
 * @param timestamp the commit timestamp or {@link ShardRequest.End#UNKNOWN_TIMESTAMP}. For an
 *     undecided transaction, the lowest timestamp with which it can still commit
 */
public record Decision(Outcome outcome, long timestamp) {
  /** The state of the transaction on its decision shard. */
  public enum Outcome {
    COMMITTED,
    ROLLED_BACK,
    /** PostgreSQL has not received the COMMIT, so no part is visible yet. */
    UNDECIDED
  }
}
