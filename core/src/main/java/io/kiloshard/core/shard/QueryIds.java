package io.kiloshard.core.shard;

import io.kiloshard.core.concurrent.Environment;

/**
 * The layout of a request's query ID. Its upper bits identify the client session in the whole
 * cluster, so that all waits and locks of one client are one node of the wait graph.
 */
public final class QueryIds {
  private static final int STATEMENT_BITS = 16;
  private static final int STATEMENT_MASK = (1 << STATEMENT_BITS) - 1;

  private QueryIds() {}

  /** The result is also the query ID of the session's requests that cannot be cancelled. */
  public static long createSessionId() {
    return Environment.getRandom().nextLong() << STATEMENT_BITS;
  }

  public static long createQueryId(long sessionId, long statementNumber) {
    return sessionId + statementNumber % STATEMENT_MASK + 1;
  }

  public static long getSessionId(long queryId) {
    return queryId >> STATEMENT_BITS << STATEMENT_BITS;
  }
}
