package io.kiloshard.agent.admission;

import io.kiloshard.core.shard.CombinedReads;
import io.kiloshard.core.shard.ShardStatement;
import java.util.HashMap;
import java.util.Map;

/** Decides whether one shard runs a batch's executions of a query as {@link CombinedReads}. */
public final class CombinationPolicy {
  private static final int MIN_BACKOFF_BATCHES = 4;
  private static final int MAX_BACKOFF_BATCHES = 4096;

  private final ShardStatement query;
  private final Map<Integer, ShardStatement> statementsByCapacity = new HashMap<>();
  private boolean hasGenericPlan;
  private int backoffBatches = MIN_BACKOFF_BATCHES;
  private int remainingBackoffBatches;

  CombinationPolicy(ShardStatement query) {
    this.query = query;
  }

  /** Counts a batch, and returns false if it falls into the backoff after a failure. */
  public boolean admitBatch() {
    if (remainingBackoffBatches == 0) {
      return true;
    }
    remainingBackoffBatches--;
    return false;
  }

  /** Whether PostgreSQL plans the query without its arguments, as it must in a combined read. */
  public boolean hasGenericPlan() {
    return hasGenericPlan;
  }

  public void recordSuccess() {
    hasGenericPlan = true;
    backoffBatches = Math.max(backoffBatches - 1, MIN_BACKOFF_BATCHES);
  }

  public void recordFailure() {
    hasGenericPlan = false;
    remainingBackoffBatches = backoffBatches;
    backoffBatches = Math.min(2 * backoffBatches, MAX_BACKOFF_BATCHES);
  }

  public ShardStatement getStatement(int capacity) {
    return statementsByCapacity.computeIfAbsent(
        capacity, _ -> CombinedReads.createStatement(query, capacity));
  }
}
