package io.kiloshard.core.shard;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/** An agent's reply to {@link #METHOD}: one entry for each shard that it is serving. */
public record PreparedTransactions(Map<Integer, List<PreparedName>> namesByShard) {
  public static final String METHOD = "recovery.list_prepared";

  /**
   * A decision row is kept at least this long. Later, its absence proves a rollback only to a shard
   * that still has the transaction prepared.
   */
  public static final Duration DECISION_RETENTION = Duration.ofSeconds(30);
}
