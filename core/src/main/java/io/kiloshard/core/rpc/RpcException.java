package io.kiloshard.core.rpc;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;

/** A transport failure. An error that the peer replied with is a plain {@link SqlException}. */
public final class RpcException extends SqlException {
  private static final long serialVersionUID = 1L;

  RpcException(String sqlState, String message) {
    super(sqlState, message);
  }

  /** Returns true (08007) if the peer may have received the request, false (class 53) if not. */
  public boolean wasSent() {
    return hasSqlState(SqlState.OUTCOME_UNKNOWN);
  }
}
