package io.kiloshard.agent.isolation;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PartState;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.ShardReply.Completed;
import io.kiloshard.core.shard.ShardRequest.End;
import io.kiloshard.core.shard.ShardRequest.Step;
import io.kiloshard.core.shard.TableSet;
import java.util.Map;

/**
 * A decision shard's answer to an inquiry.
 *
 * @param timestamp the commit timestamp. For an undecided transaction, the lowest timestamp with
 *     which it can still commit. For a prepared part, its proposal
 */
public record Decision(Outcome outcome, long timestamp) {
  public static final Decision ROLLBACK = new Decision(Outcome.ROLLED_BACK, Long.MAX_VALUE);

  /** Converts the reply to {@link Step#RESOLVE}. */
  public static Decision fromResolution(Completed reply) {
    return switch (PartState.fromReply(reply)) {
      case COMMITTED -> new Decision(Outcome.COMMITTED, reply.timestamp());
      case PREPARED -> new Decision(Outcome.PREPARED, reply.timestamp());
      case ABSENT -> ROLLBACK;
    };
  }

  /** Returns the request that finishes the prepared part {@code name} with this final outcome. */
  public End createEndRequest(int shardId, PreparedName name) {
    return new End(
        shardId,
        outcome == Outcome.COMMITTED ? Step.COMMIT_PREPARED : Step.ROLLBACK_PREPARED,
        name.transactionId(),
        name.decisionShardIds(),
        timestamp,
        TableSet.ALL,
        BucketSet.ALL,
        Map.of());
  }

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
