package io.kiloshard.core.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens an {@link RpcConnection} on first use and again after it closes. It never resends a
 * request. Confined to one event loop.
 */
public final class ReconnectingConnection {
  private final EventLoop loop;
  private final InetSocketAddress address;
  private final RpcSecurity security;
  private @Nullable CompletableFuture<RpcConnection> connection;

  public ReconnectingConnection(EventLoop loop, InetSocketAddress address, RpcSecurity security) {
    this.loop = loop;
    this.address = address;
    this.security = security;
  }

  /** As {@link RpcConnection#call}, except that calls made while connecting are not ordered. */
  public <T> CompletableFuture<T> call(
      byte type, Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder) {
    if (connection == null
        || connection.isCompletedExceptionally()
        || (connection.isDone() && !connection.join().isOpen())) {
      connection = RpcConnection.connect(loop, address, security);
    }
    return connection.thenCompose(opened -> opened.call(type, encoder, decoder));
  }
}
