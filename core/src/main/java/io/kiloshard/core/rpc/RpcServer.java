package io.kiloshard.core.rpc;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.net.TlsHandshakes;
import io.kiloshard.core.net.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens on a node's RPC port. {@code start} and {@link #close} block the caller. */
public final class RpcServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

  private final ChannelGroup channels;
  private final InetSocketAddress address;
  private final EventLoopGroup group;
  private final ChannelHandler initializer;

  private RpcServer(
      ChannelGroup channels,
      InetSocketAddress address,
      EventLoopGroup group,
      ChannelHandler initializer) {
    this.group = group;
    this.initializer = initializer;
    this.channels = channels;
    this.address = address;
  }

  /** Starts a server that has only control methods. */
  public static RpcServer start(
      EventLoopGroup group,
      InetSocketAddress address,
      RpcSecurity security,
      ControlMethods methods) {
    RpcHandler rejectingHandler =
        (type, _, _) -> {
          throw new SqlException(SqlState.INTERNAL_ERROR, "unexpected RPC type " + type);
        };
    return start(group, address, security, methods, _ -> rejectingHandler);
  }

  /** Starts a server that calls {@code handlerFactory} for each authenticated connection. */
  public static RpcServer start(
      EventLoopGroup group,
      InetSocketAddress address,
      RpcSecurity security,
      ControlMethods methods,
      Function<RpcPeer, RpcHandler> handlerFactory) {
    return start(group, List.of(), null, address, security, methods, handlerFactory);
  }

  /**
   * Starts a server whose clients choose one of {@code loops}. Control calls may use any.
   *
   * @param socketLoops if not null, these do the system calls and the TLS of TCP connections
   */
  public static RpcServer start(
      List<EventLoop> loops,
      @Nullable EventLoopGroup socketLoops,
      InetSocketAddress address,
      RpcSecurity security,
      ControlMethods methods,
      Function<RpcPeer, RpcHandler> handlerFactory) {
    return start(loops.getFirst(), loops, socketLoops, address, security, methods, handlerFactory);
  }

  private static RpcServer start(
      EventLoopGroup group,
      List<EventLoop> loops,
      @Nullable EventLoopGroup socketLoops,
      InetSocketAddress address,
      RpcSecurity security,
      ControlMethods methods,
      Function<RpcPeer, RpcHandler> handlerFactory) {
    var channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    BiConsumer<Channel, EventLoop> addHandlers =
        (socket, loop) -> serveChannel(socket, loop, security, methods, handlerFactory);
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel socket) {
            channels.add(socket);
            if (!loops.isEmpty()) {
              socket.config().setAutoRead(false);
              socket.pipeline().addLast(new LoopSelector(loops, socketLoops, addHandlers));
            } else {
              addHandlers.accept(socket, socket.eventLoop());
            }
          }
        };
    Channel serverChannel =
        Transport.bindServer(
            Transport.createServerBootstrap(group).childHandler(initializer), address);
    channels.add(serverChannel);
    return new RpcServer(
        channels, (InetSocketAddress) serverChannel.localAddress(), group, initializer);
  }

  /** Adds the handlers that serve an accepted connection. Its requests run on {@code loop}. */
  public static void serveChannel(
      Channel socket,
      EventLoop loop,
      RpcSecurity security,
      ControlMethods methods,
      Function<RpcPeer, RpcHandler> handlerFactory) {
    SslContext tls = security.serverTls();
    if (tls != null) {
      socket
          .pipeline()
          .addLast(
              tls.newHandler(socket.alloc(), TlsHandshakes.SHARED.createServerExecutor(socket)));
    }
    socket
        .pipeline()
        .addLast(loop, new RpcPeer(socket, loop, security, methods, handlerFactory).getChannel());
  }

  /**
   * Also listens on a Unix socket, which the clients on this host prefer if they address the server
   * as {@code host}. See journal/local-sockets.md.
   */
  public void listenLocally(String host) {
    SocketAddress localAddress = Transport.createLocalAddress(host, address.getPort());
    if (localAddress != null) {
      ChannelFuture bound =
          Transport.createLocalServerBootstrap(group)
              .childHandler(initializer)
              .bind(localAddress)
              .awaitUninterruptibly();
      if (bound.isSuccess()) {
        channels.add(bound.channel());
      } else {
        LOG.warn(
            "Local clients use TCP, because the Unix socket of {} cannot be bound: {}",
            address,
            bound.cause().getMessage());
      }
    }
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  /**
   * Lets each client close its connection when it has no call in flight, whose outcome would
   * otherwise be unknown.
   */
  public void drainConnections() {
    var closed = channels.newCloseFuture();
    for (Channel socket : channels) {
      socket
          .eventLoop()
          .execute(
              () -> {
                ChannelHandlerContext context = socket.pipeline().context(RpcChannel.class);
                if (context == null) {
                  socket.close();
                } else {
                  context.executor().execute(((RpcChannel) context.handler())::sendGoAway);
                }
              });
    }
    closed.awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly(2, TimeUnit.SECONDS);
  }
}
