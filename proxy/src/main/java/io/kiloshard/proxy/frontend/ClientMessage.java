package io.kiloshard.proxy.frontend;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.Parameters;

/** A decoded message of the PostgreSQL frontend protocol, after authentication. */
sealed interface ClientMessage {
  record Query(String sql) implements ClientMessage {}

  record Parse(String statementName, String sql, int[] parameterTypes) implements ClientMessage {}

  record Bind(String portalName, String statementName, Parameters parameters)
      implements ClientMessage {}

  record Describe(boolean isPortal, String name) implements ClientMessage {}

  /** A {@code rowLimit} of {@link Long#MAX_VALUE} means no limit. */
  record Execute(String portalName, long rowLimit) implements ClientMessage {}

  record Close(boolean isPortal, String name) implements ClientMessage {}

  record CopyData(byte[] data) implements ClientMessage {}

  /** A CopyData message for which the proxy had no memory. */
  record RefusedCopyData(SqlException error) implements ClientMessage {}

  record CopyFail(String reason) implements ClientMessage {}

  /**
   * A message with a valid frame but an invalid body, which the connection survives.
   *
   * @param expectsReady whether the client waits for ReadyForQuery without sending Sync
   */
  record Invalid(SqlException error, boolean expectsReady) implements ClientMessage {}

  /** The messages without a body. */
  enum Signal implements ClientMessage {
    SYNC,
    FLUSH,
    COPY_DONE,
    TERMINATE
  }
}
