package io.kiloshard.core.rpc;

import io.kiloshard.core.error.SqlException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The server end of a connection. Confined to {@link #getEventLoop}. */
public final class RpcPeer {
  private final Channel socket;
  private final EventLoop loop;
  private final RpcChannel channel;

  RpcPeer(
      Channel socket,
      EventLoop loop,
      RpcSecurity security,
      ControlMethods methods,
      Function<RpcPeer, RpcHandler> handlerFactory) {
    this.socket = socket;
    this.loop = loop;
    this.channel =
        new RpcChannel(socket, loop, security, false, new ChannelListener(methods, handlerFactory));
  }

  /**
   * Replies to a request; does nothing for a one-way message or on a closed connection. If {@code
   * encoder} throws, the connection closes, because an error reply would mean "not applied".
   */
  public void sendReply(int requestId, Consumer<ByteBuf> encoder) {
    writeReply(requestId, () -> channel.writeFrame(RpcChannel.REPLY, requestId, encoder));
  }

  /** As {@link #sendReply}, but a large reply does not delay later ones, which may overtake it. */
  public void sendUnorderedReply(int requestId, Consumer<ByteBuf> encoder) {
    sendUnorderedReply(requestId, 0, encoder);
  }

  /** The same for a reply that may wait for {@code maxDelayNanos} to share a later one's packet. */
  public void sendUnorderedReply(int requestId, long maxDelayNanos, Consumer<ByteBuf> encoder) {
    writeReply(
        requestId,
        () ->
            channel.writeUnordered(RpcChannel.REPLY, requestId, encoder, maxDelayNanos, () -> {}));
  }

  /** Sends a one-way message of {@code type} (0 to 127). A client may ignore it. */
  public void sendNotification(byte type, Consumer<ByteBuf> encoder) {
    if (isOpen()) {
      channel.writeFrame(type, 0, encoder);
    }
  }

  /** Fails the caller's future with a copy of {@code error}. */
  public void replyError(int requestId, SqlException error) {
    writeReply(
        requestId,
        () ->
            channel.writeFrame(
                RpcChannel.ERROR, requestId, out -> ErrorCodec.writeError(out, error)));
  }

  /** Writes the buffered replies without waiting for the end of the event loop iteration. */
  public void flush() {
    channel.flush();
  }

  public EventLoop getEventLoop() {
    return loop;
  }

  public boolean isOpen() {
    return channel.isOpen();
  }

  public void close() {
    channel.close("closed locally");
  }

  @Override
  public String toString() {
    return String.valueOf(socket.remoteAddress());
  }

  RpcChannel getChannel() {
    return channel;
  }

  private void writeReply(int requestId, Runnable frameWriter) {
    if (requestId != 0 && isOpen()) {
      try {
        frameWriter.run();
      } catch (RuntimeException e) {
        socket.pipeline().fireExceptionCaught(e);
      }
    }
  }

  private final class ChannelListener implements RpcChannel.Listener {
    private final ControlMethods methods;
    private final Function<RpcPeer, RpcHandler> handlerFactory;
    private @Nullable RpcHandler handler;

    ChannelListener(ControlMethods methods, Function<RpcPeer, RpcHandler> handlerFactory) {
      this.methods = methods;
      this.handlerFactory = handlerFactory;
    }

    @Override
    public void handleAuthenticated() {
      handler = handlerFactory.apply(RpcPeer.this);
    }

    @Override
    public void handleFrame(byte type, int requestId, ByteBuf payload) {
      try {
        if (type == RpcChannel.CONTROL) {
          methods.dispatchCall(RpcPeer.this, requestId, payload);
        } else if (handler != null) {
          handler.handleRequest(type, requestId, payload);
        }
      } catch (SqlException e) {
        replyError(requestId, e);
      }
    }

    @Override
    public void handleClosed(String reason) {
      if (handler != null) {
        handler.handleClose();
      }
    }
  }
}
