package io.kiloshard.core.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.net.Transport;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Calls the {@link ControlMethods} of any node, over one cached connection each. Thread-safe. */
public final class ControlClient implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private final EventLoopGroup group;
  private final EventLoop loop;
  private final Map<InetSocketAddress, ReconnectingConnection> connections = new HashMap<>();
  private final RpcSecurity security;

  public ControlClient(RpcSecurity security) {
    this(security, Transport.createEventLoopGroup("control-client", 1));
  }

  /** Closing the client stops {@code group}. */
  public ControlClient(RpcSecurity security, EventLoopGroup group) {
    this.security = security;
    this.group = group;
    loop = group.next();
  }

  /** Calls {@code method} with a timeout of 30 seconds. */
  public <R> R call(InetSocketAddress address, String method, Object request, Class<R> replyType) {
    return call(address, method, request, replyType, DEFAULT_TIMEOUT);
  }

  /**
   * Blocks for the reply. It never retries.
   *
   * @throws RpcException on a transport failure, a timeout or an interrupt
   * @throws SqlException if the handler failed
   */
  public <R> R call(
      InetSocketAddress address,
      String method,
      Object request,
      Class<R> replyType,
      Duration timeout) {
    try {
      return Environment.prepareWait(callAsync(address, method, request, replyType, timeout)).get();
    } catch (ExecutionException e) {
      throw SqlException.from(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RpcException(SqlState.OUTCOME_UNKNOWN, "interrupted while calling " + method);
    }
  }

  /** Like {@link #call}, without blocking. The future completes on one of this client's threads. */
  public <R> CompletableFuture<R> callAsync(
      InetSocketAddress address,
      String method,
      Object request,
      Class<R> replyType,
      Duration timeout) {
    byte[] body = Json.encode(request);
    var reply = new CompletableFuture<byte[]>();
    try {
      loop.execute(
          () -> {
            var timer = loop.schedule(() -> {}, timeout.toMillis(), TimeUnit.MILLISECONDS);
            // The listener also runs if the event loop stops, which cancels the timer.
            timer.addListener(
                _ -> {
                  if (!reply.isDone()) {
                    reply.completeExceptionally(new TimeoutException());
                  }
                });
            reply.whenComplete((_, _) -> timer.cancel(false));
            sendCall(address, method, body, reply);
          });
    } catch (RejectedExecutionException e) {
      reply.completeExceptionally(
          new RpcException(SqlState.UNAVAILABLE, "the control client is closed"));
    }
    return reply.handle(
        (json, failure) -> {
          if (failure instanceof TimeoutException) {
            throw new RpcException(
                SqlState.OUTCOME_UNKNOWN,
                method + " on " + address + " timed out after " + timeout.toMillis() + " ms");
          }
          if (failure != null) {
            throw SqlException.from(failure);
          }
          return Json.decode(json, replyType);
        });
  }

  @Override
  public void close() {
    Transport.stopEventLoopGroup(group);
  }

  private void sendCall(
      InetSocketAddress address, String method, byte[] body, CompletableFuture<byte[]> reply) {
    byte[] name = method.getBytes(US_ASCII);
    connections
        .computeIfAbsent(address, _ -> new ReconnectingConnection(loop, address, security))
        .call(
            RpcChannel.CONTROL,
            out -> out.writeByte(name.length).writeBytes(name).writeBytes(body),
            ByteBufUtil::getBytes)
        .handle(
            (json, failure) ->
                failure == null ? reply.complete(json) : reply.completeExceptionally(failure));
  }
}
