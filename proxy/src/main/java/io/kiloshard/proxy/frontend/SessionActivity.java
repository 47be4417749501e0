package io.kiloshard.proxy.frontend;

import java.util.List;

/**
 * What a session is doing, as {@code pg_stat_activity} would show it.
 *
 * @param durationMillis the time since the session entered {@code state}
 * @param query the running or most recent statement, truncated
 */
public record SessionActivity(
    int processId,
    String user,
    String applicationName,
    String clientAddress,
    String state,
    long durationMillis,
    String query) {
  /** The control method that takes {@code Empty} and returns a {@link Listing}. */
  public static final String LIST_METHOD = "session.list";

  /**
   * The control method that takes an {@link Interruption} and returns whether the session exists.
   */
  public static final String INTERRUPT_METHOD = "session.interrupt";

  /** The sessions of one proxy. */
  public record Listing(List<SessionActivity> sessions) {}

  /** Cancels a session's statement or, with {@code terminate}, closes its connection. */
  public record Interruption(int processId, boolean terminate) {
    /** Returns the index of the session's proxy among the configured proxies. */
    public int findProxyIndex() {
      return CancelKey.extractProxyIndex(processId);
    }
  }
}
