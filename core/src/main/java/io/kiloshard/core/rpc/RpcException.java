package io.kiloshard.core.rpc;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;

/** A transport failure. An error that the peer replied with is a plain {@link SqlException}. */
public final class RpcException extends SqlException {
  private static final long serialVersionUID = 1L;

  private final boolean isVersionMismatch;

  RpcException(String sqlState, String message) {
    this(sqlState, message, false);
  }

  RpcException(String sqlState, String message, boolean isVersionMismatch) {
    super(sqlState, message);
    this.isVersionMismatch = isVersionMismatch;
  }

  /** Tests whether the peer runs a release with which this one has no RPC version in common. */
  public boolean isVersionMismatch() {
    return isVersionMismatch;
  }

  /** Returns true (08007) if the peer may have received the request, false (class 53) if not. */
  public boolean wasSent() {
    return hasSqlState(SqlState.OUTCOME_UNKNOWN);
  }
}
