package io.kiloshard.core.rpc;

import io.netty.buffer.ByteBuf;

/** Serves the requests of one connection, on that connection's event loop. Must not block. */
public interface RpcHandler {
  /**
   * Handles one request, and replies now or later through the connection's {@link RpcPeer}. {@code
   * requestId} is 0 for a one-way message. {@code payload} is valid only during this call. A thrown
   * {@code SqlException} becomes the reply; any other exception closes the connection.
   */
  void handleRequest(byte type, int requestId, ByteBuf payload);

  /** Called once, after the last request of the connection. */
  default void handleClose() {}
}
