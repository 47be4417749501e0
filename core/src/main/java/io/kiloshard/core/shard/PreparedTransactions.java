package io.kiloshard.core.shard;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An agent's reply to {@link #METHOD}.
 *
 * @param namesByShard one entry for each shard that it is serving
 * @param writingShardIds those with an open or prepared write transaction
 */
public record PreparedTransactions(
    Map<Integer, List<PreparedName>> namesByShard, Set<Integer> writingShardIds) {
  public static final String METHOD = "recovery.list_prepared";
}
