package io.kiloshard.proxy.routing;

import java.util.List;

/**
 * The portals that one statement has opened on shards.
 *
 * @param transactionShardIds the shards on which the session's transaction holds one
 * @param readsAhead whether one evaluates rows before they are fetched, or in another transaction
 */
public record OpenPortals(List<Integer> transactionShardIds, boolean readsAhead) {
  /**
   * Tests whether each row is evaluated at its fetch, with the transaction's state of that time.
   */
  public boolean evaluatesOnDemand() {
    return !readsAhead && !transactionShardIds.isEmpty();
  }
}
