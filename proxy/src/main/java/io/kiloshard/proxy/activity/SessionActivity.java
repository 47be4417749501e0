package io.kiloshard.proxy.activity;

import java.util.List;

/**
 * What a session is doing, as its proxy knows it. Times are microseconds since the Unix epoch, or 0
 * if there is none.
 *
 * @param sessionId identifies the session in the agents
 * @param durationMillis the time since the session entered {@code state}
 * @param query the running or most recent statement, truncated
 * @param queryId that of the statement in {@code pg_stat_statements}, or 0 if it is unknown
 * @param shardIds the shards of that statement
 * @param pendingShardIds those that have not replied to it
 */
public record SessionActivity(
    int processId,
    long sessionId,
    String user,
    String applicationName,
    String clientHost,
    int clientPort,
    String state,
    long durationMillis,
    long connectionStartMicros,
    long transactionStartMicros,
    long statementStartMicros,
    long stateStartMicros,
    String query,
    long queryId,
    List<Integer> shardIds,
    List<Integer> pendingShardIds) {
  public static final String ACTIVE = "active";

  /** The high bits of a process ID are the index of its proxy. */
  public static final int SESSION_NUMBER_BITS = 20;

  /** The control method that takes {@code Empty} and returns a {@link Listing}. */
  public static final String LIST_METHOD = "session.list";

  /**
   * The control method that takes an {@link Interruption} and returns whether all sessions exist.
   */
  public static final String INTERRUPT_METHOD = "session.interrupt";

  /** The sessions of one proxy. */
  public record Listing(List<SessionActivity> sessions) {}

  /** Cancels the sessions' statements or, with {@code terminate}, closes their connections. */
  public record Interruption(List<Integer> processIds, boolean terminate) {}

  /** Returns the index of a session's proxy in the {@code ProxyDirectory}. */
  public static int findProxyIndex(int processId) {
    return processId >>> SESSION_NUMBER_BITS;
  }

  /** Splits no surrogate pair, which PostgreSQL would refuse in JSON. */
  public static String truncateText(String text, int maxLength) {
    return text.length() <= maxLength
        ? text
        : text.substring(
            0, Character.isHighSurrogate(text.charAt(maxLength - 1)) ? maxLength - 1 : maxLength);
  }
}
