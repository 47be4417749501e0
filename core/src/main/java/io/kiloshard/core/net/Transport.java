package io.kiloshard.core.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.util.concurrent.DefaultEventExecutorChooserFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutorChooserFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Selects the Netty transport: epoll where its native library loads, otherwise NIO. */
public final class Transport {
  private static final boolean EPOLL = Epoll.isAvailable();
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final BackgroundResolverGroup RESOLVER =
      new BackgroundResolverGroup(InetAddress::getAllByName);

  /** An event loop of a simulation, whose connections use no socket. */
  public interface VirtualNetwork {
    Bootstrap createBootstrap();
  }

  private Transport() {}

  public static EventLoopGroup createEventLoopGroup(String threadName, int threadCount) {
    return createEventLoopGroup(
        threadName, threadCount, DefaultEventExecutorChooserFactory.INSTANCE);
  }

  /** The same, with the rule by which the group assigns a loop to each new channel. */
  public static EventLoopGroup createEventLoopGroup(
      String threadName, int threadCount, EventExecutorChooserFactory chooserFactory) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new ThreadPerTaskExecutor(new DefaultThreadFactory(threadName, true)),
        chooserFactory,
        createHandlerFactory());
  }

  /**
   * Creates loops that read their sockets after {@code quantumMillis} of tasks, as checked after
   * every 64 of them. By default, Netty runs tasks for a second while more keep arriving.
   */
  public static EventLoopGroup createEventLoopGroup(
      String threadName, int threadCount, long quantumMillis) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(threadName, true), createHandlerFactory()) {
      @Override
      protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... args) {
        return new SingleThreadIoEventLoop(
            this,
            executor,
            factory,
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            quantumMillis);
      }
    };
  }

  private static IoHandlerFactory createHandlerFactory() {
    return EPOLL
        ? EpollIoHandler.newFactory(0, () -> BusyPoller.STRATEGY)
        : NioIoHandler.newFactory();
  }

  public static List<EventLoop> listEventLoops(EventLoopGroup group) {
    return StreamSupport.stream(group.spliterator(), false).map(EventLoop.class::cast).toList();
  }

  /** Closes the channels of {@code group} and waits for its threads. Blocks the caller. */
  public static void stopEventLoopGroup(EventLoopGroup group) {
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(3, TimeUnit.SECONDS);
  }

  public static Bootstrap createTcpBootstrap(EventLoopGroup group) {
    return group instanceof VirtualNetwork network
        ? network.createBootstrap()
        : createBootstrap(group)
            .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true);
  }

  /** Creates a bootstrap for addresses from {@link #createUnixAddress}. */
  public static Bootstrap createUnixBootstrap(EventLoopGroup group) {
    return group instanceof VirtualNetwork network
        ? network.createBootstrap()
        : createBootstrap(group)
            .channel(EPOLL ? EpollDomainSocketChannel.class : NioDomainSocketChannel.class);
  }

  public static SocketAddress createUnixAddress(String path) {
    return EPOLL ? new DomainSocketAddress(path) : UnixDomainSocketAddress.of(path);
  }

  /**
   * Returns the abstract socket of the server that is known as {@code host} and {@code port}, or
   * null without epoll. Only processes in the server's network namespace can reach it.
   */
  public static @Nullable SocketAddress createLocalAddress(String host, int port) {
    // A name has at most 107 bytes.
    return EPOLL
        ? new DomainSocketAddress(
            "\0kiloshard-rpc-"
                + UUID.nameUUIDFromBytes((host + ":" + port).getBytes(StandardCharsets.UTF_8)))
        : null;
  }

  /** Creates a bootstrap for addresses from {@link #createLocalAddress}. */
  public static ServerBootstrap createLocalServerBootstrap(EventLoopGroup group) {
    return new ServerBootstrap()
        .group(group)
        .channel(EpollServerDomainSocketChannel.class)
        .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT);
  }

  public static ServerBootstrap createServerBootstrap(EventLoopGroup group) {
    return new ServerBootstrap()
        .group(group)
        .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .childOption(ChannelOption.TCP_NODELAY, true);
  }

  private static Bootstrap createBootstrap(EventLoopGroup group) {
    return new Bootstrap()
        .group(group)
        .resolver(RESOLVER)
        .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
  }

  /** Waits until {@code bootstrap} listens on {@code address}, and returns the server channel. */
  public static Channel bindServer(ServerBootstrap bootstrap, InetSocketAddress address) {
    ChannelFuture bound =
        bootstrap.bind(address.getHostString(), address.getPort()).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IllegalStateException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    return bound.channel();
  }
}
