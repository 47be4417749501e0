package io.kiloshard.agent.admission;

import io.kiloshard.core.shard.ShardReply;
import java.util.List;

/**
 * Refuses entries of global indexes whose rows were read before the shard's current generation
 * began. Such an entry can be older than a tombstone that no longer exists. Confined to the event
 * loop.
 */
public final class EntryFence {
  /** No shard has this generation. */
  public static final long UNKNOWN_GENERATION = -1;

  private long generation;

  public EntryFence(long agentEpoch) {
    generation = (agentEpoch << Integer.SIZE) + 1;
  }

  /**
   * Must precede a removal of tombstones, and the activation of buckets, whose old owner may have
   * removed some.
   */
  public void startGeneration() {
    generation++;
  }

  /** Finishes {@code statement} and returns false if it has entries of another generation. */
  public boolean admitStatement(PendingStatement statement) {
    long requestGeneration = statement.request.entryGeneration();
    if (requestGeneration == 0 || requestGeneration == generation) {
      return true;
    }
    statement.completeWithReply(
        new ShardReply.NotExecuted(ShardReply.Reason.STALE_ENTRIES, List.of(), generation));
    return false;
  }
}
