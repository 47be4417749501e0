package io.kiloshard.core.activity;

/** A part of the cluster's state that a statement reads or changes. */
public enum ActivitySection {
  /** The sessions, and what they wait for. */
  SESSIONS,
  LOCKS,
  /** The sessions that the statement may cancel or terminate. */
  SIGNALS,
  /** The totals of {@code pg_stat_statements}. */
  STATEMENTS,
  /** The permission to reset those totals. */
  RESET,
  /** The server-wide counters of the shards, such as {@code pg_stat_database}. */
  COUNTERS;

  /**
   * The SQLSTATE of the notice with which a function in activity.sql asks its proxy for an action.
   */
  public static final String ACTION_SQL_STATE = "KSA01";

  /** The limit for such notices in one reply. */
  public static final int MAX_ACTION_COUNT = 100_000;
}
