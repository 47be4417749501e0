package io.kiloshard.core.shard;

import java.util.List;
import java.util.Map;

/** An agent's reply to {@link #METHOD}: one entry for each shard that it is serving. */
public record PreparedTransactions(Map<Integer, List<PreparedName>> namesByShard) {
  public static final String METHOD = "recovery.list_prepared";
}
