package io.kiloshard.core.shard;

import java.util.List;
import java.util.Map;

/** An agent's reply to {@link #METHOD}: the rows of each shard with the longest lock waits. */
public record HotRows(Map<Integer, List<Entry>> entriesByShard) {
  public static final String METHOD = "agent.list_hot_rows";

  /**
   * One row, or the rows of one condition. The rates are averages over about the last 10 seconds.
   *
   * @param key the columns and values of a unique key, or the condition and its parameters
   * @param meanWaiterCount the statements that wait for the row at the same time
   * @param escrowCandidates the columns whose declaration with {@code escrow} would end most waits
   */
  public record Entry(
      String table,
      String key,
      double waitsPerSecond,
      double meanWaiterCount,
      List<String> escrowCandidates) {
    private static final int MAX_KEY_LENGTH = 100;

    public Entry {
      key = key.substring(0, Math.min(key.length(), MAX_KEY_LENGTH));
    }
  }
}
