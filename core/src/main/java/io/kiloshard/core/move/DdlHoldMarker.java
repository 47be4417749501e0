package io.kiloshard.core.move;

import io.kiloshard.core.config.ClusterConfig;

/**
 * An idle connection to a move's source, by which its agent tells the proxies that schema changes
 * must wait. It ends with the agent, and no client can log in with its role.
 */
public final class DdlHoldMarker {
  /** The prefix lets the agent's next epoch terminate the connection. */
  private static final String APPLICATION_NAME = "kiloshard-agent ddl hold";

  public static final String SET_SQL = "SET application_name = '" + APPLICATION_NAME + "'";

  /** Returns a row if the shard has the marker. */
  public static final String QUERY =
      ("SELECT FROM pg_catalog.pg_stat_activity WHERE usename OPERATOR(pg_catalog.=) '%s'"
              + " AND application_name OPERATOR(pg_catalog.=) '%s'")
          .formatted(ClusterConfig.MOVER_NAME, APPLICATION_NAME);

  private DdlHoldMarker() {}
}
