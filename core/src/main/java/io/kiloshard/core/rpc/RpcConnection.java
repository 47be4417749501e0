package io.kiloshard.core.rpc;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.net.TlsHandshakes;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.LoopAddress;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The client end of a multiplexed connection. Requests arrive in the order sent, except those of
 * {@link #callUnordered}; replies come in any order. It does not reconnect. Instance methods must
 * be called on the connection's event loop, which also completes every future.
 */
public final class RpcConnection {
  private static final int MAX_PENDING_CALLS = 1 << 17;

  private final RpcChannel channel;
  private final EventLoop loop;
  private final String peerName;
  private final Map<Integer, PendingCall<?>> pendingCalls = new HashMap<>();
  private String closeReason = "connection closed";
  private int lastRequestId;
  private boolean isPeerStopping;
  private BiConsumer<Byte, ByteBuf> notificationHandler = (_, _) -> {};

  private RpcConnection(
      Channel socket,
      String peerName,
      RpcSecurity security,
      CompletableFuture<RpcConnection> connected) {
    this.loop = socket.eventLoop();
    this.peerName = peerName;
    this.channel =
        new RpcChannel(socket, socket.eventLoop(), security, true, new ChannelListener(connected));
  }

  /** Connects and authenticates, from any thread. Fails with an unsent {@link RpcException}. */
  public static CompletableFuture<RpcConnection> connect(
      EventLoop loop, InetSocketAddress address, RpcSecurity security) {
    return connect(loop, address, null, 0, security);
  }

  /** Connects to one event loop of an agent, through its Unix socket if this host has one. */
  public static CompletableFuture<RpcConnection> connect(
      EventLoop loop, LoopAddress address, RpcSecurity security) {
    Address agent = address.agent();
    return connect(
        loop,
        agent.toSocketAddress(),
        Transport.createLocalAddress(agent.host(), agent.port()),
        address.loopIndex(),
        security);
  }

  private static CompletableFuture<RpcConnection> connect(
      EventLoop loop,
      InetSocketAddress address,
      @Nullable SocketAddress localAddress,
      int peerLoopIndex,
      RpcSecurity security) {
    var connected = new CompletableFuture<RpcConnection>();
    String peerName = address.getHostString() + ":" + address.getPort();
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel socket) {
            if (peerLoopIndex > 0) {
              socket.pipeline().addLast(LoopSelector.createRequester(peerLoopIndex));
            }
            SslContext tls = security.clientTls();
            if (tls != null) {
              socket
                  .pipeline()
                  .addLast(
                      tls.newHandler(
                          socket.alloc(),
                          address.getHostString(),
                          address.getPort(),
                          TlsHandshakes.SHARED.createClientExecutor(socket)));
            }
            socket
                .pipeline()
                .addLast(new RpcConnection(socket, peerName, security, connected).channel);
          }
        };
    Runnable connectByTcp =
        () ->
            Transport.createTcpBootstrap(loop)
                .handler(initializer)
                .connect(address)
                .addListener(
                    result -> {
                      if (!result.isSuccess()) {
                        connected.completeExceptionally(
                            createUnreachableError(peerName, result.cause().getMessage()));
                      }
                    });
    if (localAddress == null) {
      connectByTcp.run();
    } else {
      Transport.createUnixBootstrap(loop)
          .disableResolver()
          .handler(new LocalPeerCheck(initializer, connectByTcp))
          .connect(localAddress)
          .addListener(
              result -> {
                if (!result.isSuccess()) {
                  connectByTcp.run();
                }
              });
    }
    return connected;
  }

  /**
   * Sends a request of {@code type} (0 to 127). {@code encoder} runs before this method returns and
   * must only append. The buffer given to {@code decoder} is valid only during that call. The
   * future fails with the peer's {@code SqlException} or with an {@link RpcException}.
   */
  public <T extends @Nullable Object> CompletableFuture<T> call(
      byte type, Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder) {
    return startCall(decoder, requestId -> channel.writeFrame(type, requestId, encoder));
  }

  /**
   * As {@link #call}, but a large request does not delay later ones, which may overtake it until
   * {@code onSent} runs. That may never happen if the future fails.
   */
  public <T extends @Nullable Object> CompletableFuture<T> callUnordered(
      byte type, Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder, Runnable onSent) {
    return startCall(
        decoder, requestId -> channel.writeUnordered(type, requestId, encoder, 0, onSent));
  }

  private <T extends @Nullable Object> CompletableFuture<T> startCall(
      Function<ByteBuf, T> decoder, IntConsumer sender) {
    if (!isOpen() || isPeerStopping) {
      return CompletableFuture.failedFuture(createUnreachableError(peerName, closeReason));
    }
    int requestId = allocateRequestId();
    var call = new PendingCall<>(decoder);
    pendingCalls.put(requestId, call);
    try {
      sender.accept(requestId);
    } catch (RuntimeException e) {
      pendingCalls.remove(requestId);
      call.completeExceptionally(e);
    }
    return call;
  }

  /** Sets the receiver of the type and payload of each {@link RpcPeer#sendNotification}. */
  public void setNotificationHandler(BiConsumer<Byte, ByteBuf> handler) {
    notificationHandler = handler;
  }

  /** Sends a message that has no reply. It is lost only if the connection closes. */
  public void sendFrame(byte type, Consumer<ByteBuf> encoder) {
    if (isOpen()) {
      channel.writeFrame(type, 0, encoder);
    }
  }

  public boolean isOpen() {
    return channel.isOpen();
  }

  /** Whether the queues are so long that the caller should refuse new work. No call is refused. */
  public boolean isCongested() {
    return isOpen() && (!channel.isWritable() || pendingCalls.size() >= MAX_PENDING_CALLS);
  }

  /** Returns the negotiated {@link VersionRange version}. */
  public int getVersion() {
    return channel.getVersion();
  }

  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public String toString() {
    return peerName;
  }

  /** Returns the heartbeat timeout if that has closed this connection, and otherwise zero. */
  public Duration getSilence() {
    return channel.getSilence();
  }

  public void close() {
    channel.close("closed locally");
  }

  private int allocateRequestId() {
    do {
      lastRequestId++;
    } while (lastRequestId == 0 || pendingCalls.containsKey(lastRequestId));
    return lastRequestId;
  }

  private static RpcException createUnreachableError(String peerName, @Nullable String reason) {
    return new RpcException(SqlState.UNAVAILABLE, "cannot reach " + peerName + ": " + reason);
  }

  private static final class PendingCall<T extends @Nullable Object> extends CompletableFuture<T> {
    private final Function<ByteBuf, T> decoder;

    PendingCall(Function<ByteBuf, T> decoder) {
      this.decoder = decoder;
    }

    void decodeReply(byte type, ByteBuf payload) {
      try {
        if (type == RpcChannel.REPLY) {
          complete(decoder.apply(payload));
        } else {
          completeExceptionally(ErrorCodec.readError(payload));
        }
      } catch (SqlException e) {
        completeExceptionally(e);
      } catch (RuntimeException | OutOfMemoryError e) {
        completeExceptionally(
            new RpcException(SqlState.OUTCOME_UNKNOWN, "cannot decode the reply: " + e));
      }
    }
  }

  private final class ChannelListener implements RpcChannel.Listener {
    private final CompletableFuture<RpcConnection> connected;

    ChannelListener(CompletableFuture<RpcConnection> connected) {
      this.connected = connected;
    }

    @Override
    public void handleAuthenticated() {
      if (!connected.complete(RpcConnection.this)) {
        close();
      }
    }

    @Override
    public void handleFrame(byte type, int requestId, ByteBuf payload) {
      if (type == RpcChannel.GO_AWAY) {
        isPeerStopping = true;
        closeReason = "the peer is stopping";
      } else if (requestId == 0) {
        notificationHandler.accept(type, payload);
      } else {
        PendingCall<?> call = pendingCalls.remove(requestId);
        if (call != null) {
          call.decodeReply(type, payload);
        }
      }
      if (isPeerStopping && pendingCalls.isEmpty()) {
        channel.close(closeReason);
      }
    }

    @Override
    public void handleClosed(String reason) {
      connected.completeExceptionally(
          new RpcException(
              SqlState.UNAVAILABLE,
              "cannot reach " + peerName + ": handshake failed: " + reason,
              channel.hasVersionMismatch()));
      closeReason = reason;
      var error =
          new RpcException(
              SqlState.OUTCOME_UNKNOWN, "lost the connection to " + peerName + ": " + reason);
      List<PendingCall<?>> calls = new ArrayList<>(pendingCalls.values());
      pendingCalls.clear();
      calls.forEach(call -> call.completeExceptionally(error));
    }
  }
}
