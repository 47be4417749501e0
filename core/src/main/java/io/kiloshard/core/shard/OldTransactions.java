package io.kiloshard.core.shard;

import java.util.List;
import java.util.Map;

/** An agent's reply to {@link #METHOD}: each shard's oldest open transactions, oldest first. */
public record OldTransactions(Map<Integer, List<Entry>> entriesByShard) {
  public static final String METHOD = "agent.list_old_transactions";

  /**
   * One shard's part of a transaction.
   *
   * @param id the same on every shard, or "pid N" for a session that the agent did not open
   * @param state as in {@code pg_stat_activity}, or what it does without a backend
   * @param blockedBy the IDs of the transactions whose locks it waits for, or "prepared"
   * @param query the start of its running or last statement
   */
  public record Entry(
      String id, long ageMillis, String user, String state, List<String> blockedBy, String query) {
    private static final int MAX_QUERY_LENGTH = 200;

    public Entry {
      query = query.substring(0, Math.min(query.length(), MAX_QUERY_LENGTH));
    }
  }
}
