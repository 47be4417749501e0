package io.kiloshard.core.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** A node's JSON methods by name. Each call runs on its own virtual thread. Thread-safe. */
public final class ControlMethods {
  private static final int MAX_CONCURRENT_CALLS = 4096;

  /** The body of a control method. It may block. A thrown exception reaches the caller. */
  @FunctionalInterface
  public interface Handler<Q> {
    Object handleCall(Q request) throws Exception;
  }

  private final Map<String, Handler<byte[]>> handlers = new ConcurrentHashMap<>();
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_CALLS);

  /** Registers {@code method}, before or after the server starts. See also {@link Empty}. */
  public <Q> ControlMethods registerMethod(
      String method, Class<Q> requestType, Handler<Q> handler) {
    if (handlers.putIfAbsent(method, json -> handler.handleCall(Json.decode(json, requestType)))
        != null) {
      throw new IllegalStateException("control method " + method + " is already registered");
    }
    return this;
  }

  void dispatchCall(RpcPeer peer, int requestId, ByteBuf payload) {
    String method = payload.readString(payload.readUnsignedByte(), US_ASCII);
    Handler<byte[]> handler = handlers.get(method);
    if (handler == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "unknown control method " + method);
    }
    byte[] request = ByteBufUtil.getBytes(payload);
    if (!permits.tryAcquire()) {
      throw new SqlException(
          SqlState.OVERLOADED, "more than " + MAX_CONCURRENT_CALLS + " concurrent control calls");
    }
    Environment.startBlockingTask(method, () -> runHandler(handler, request, peer, requestId));
  }

  private void runHandler(Handler<byte[]> handler, byte[] request, RpcPeer peer, int requestId) {
    Runnable sendReply;
    try {
      byte[] reply = Json.encode(handler.handleCall(request));
      sendReply = () -> peer.sendUnorderedReply(requestId, out -> out.writeBytes(reply));
    } catch (Exception e) {
      SqlException error = convertFailure(e);
      sendReply = () -> peer.replyError(requestId, error);
    } finally {
      permits.release();
    }
    if (!peer.getEventLoop().isShuttingDown()) {
      peer.getEventLoop().execute(sendReply);
    }
  }

  private static SqlException convertFailure(Exception failure) {
    if (failure instanceof SQLException jdbcError) {
      return new SqlException(
          Objects.requireNonNullElse(jdbcError.getSQLState(), SqlState.INTERNAL_ERROR),
          String.valueOf(jdbcError.getMessage()));
    }
    return SqlException.from(failure);
  }
}
