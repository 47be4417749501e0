package io.kiloshard.pgwire.client;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.net.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens connections to one PostgreSQL endpoint. Its futures fail with {@link SqlException}. */
public final class ClientConnector {
  private static final int TIMEOUT_SECONDS = 30;

  private final SocketAddress address;
  private final @Nullable SslContext tls;
  private final Map<String, String> startupParameters;
  private final Password password;

  /**
   * Creates a connector, which any number of event loops may share.
   *
   * @param address a TCP address, or one from {@link Transport#createUnixAddress}
   * @param tls applies to TCP only
   * @param startupParameters at least {@code user} and {@code database}
   */
  public ClientConnector(
      SocketAddress address,
      @Nullable SslContext tls,
      Map<String, String> startupParameters,
      String password) {
    this.address = address;
    this.tls = tls;
    this.startupParameters = startupParameters;
    this.password = new Password(password);
  }

  /** Connects and logs in. The future completes on {@code loop}. */
  public CompletableFuture<ServerSession> connect(EventLoop loop) {
    var session = new CompletableFuture<ServerSession>();
    ChannelHandler tlsHandler =
        tls != null && address instanceof InetSocketAddress tcp
            ? tls.newHandler(ByteBufAllocator.DEFAULT, tcp.getHostString(), tcp.getPort())
            : null;
    openChannel(loop, new LoginHandler(startupParameters, password, tlsHandler, session), session);
    return session;
  }

  /** Sends a cancel request. The future completes once the server has signalled the backend. */
  public CompletableFuture<Void> sendCancel(ServerSession session) {
    var signalled = new CompletableFuture<Void>();
    var handler =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelActive(ChannelHandlerContext context) {
            context.writeAndFlush(
                FrontendMessages.encodeCancelRequest(session.pid(), session.secretKey()));
          }

          @Override
          public void channelInactive(ChannelHandlerContext context) {
            signalled.complete(null);
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            context.close();
          }
        };
    openChannel(session.channel().eventLoop(), handler, signalled);
    return signalled;
  }

  /** Opens a channel that is closed if {@code result} fails or times out. */
  private void openChannel(EventLoop loop, ChannelHandler handler, CompletableFuture<?> result) {
    Bootstrap bootstrap =
        address instanceof InetSocketAddress
            ? Transport.createTcpBootstrap(loop)
            : Transport.createUnixBootstrap(loop);
    ChannelFuture connected = bootstrap.handler(handler).connect(address);
    var timeout =
        loop.schedule(
            () -> failConnect(result, "no reply within " + TIMEOUT_SECONDS + " s"),
            TIMEOUT_SECONDS,
            TimeUnit.SECONDS);
    connected.addListener(
        _ -> {
          if (!connected.isSuccess()) {
            failConnect(result, String.valueOf(connected.cause().getMessage()));
          }
        });
    result.whenComplete(
        (_, failure) -> {
          timeout.cancel(false);
          if (failure != null) {
            connected.channel().close();
          }
        });
  }

  private void failConnect(CompletableFuture<?> result, String reason) {
    result.completeExceptionally(
        new SqlException(SqlState.UNAVAILABLE, "cannot connect to " + address + ": " + reason));
  }
}
