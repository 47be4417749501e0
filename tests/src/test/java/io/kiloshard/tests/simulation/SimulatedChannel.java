package io.kiloshard.tests.simulation;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/** One end of a TCP connection between two {@link SimulatedEventLoop}s. It opens no socket. */
final class SimulatedChannel extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);

  /** A crashed process releases no buffer, so all are left to the garbage collector. */
  private static final ByteBufAllocator HEAP_ALLOCATOR =
      new AbstractByteBufAllocator() {
        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
          return Unpooled.buffer(initialCapacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
          return newHeapBuffer(initialCapacity, maxCapacity);
        }

        @Override
        public boolean isDirectBufferPooled() {
          return false;
        }
      };

  private final SimulatedEventLoop loop;
  private final ChannelConfig config = new DefaultChannelConfig(this).setAllocator(HEAP_ALLOCATOR);
  private SimulatedChannel peer;
  private boolean isActive;
  private boolean isOpen = true;

  SimulatedChannel(SimulatedEventLoop loop) {
    super(null);
    this.loop = loop;
    loop.openChannels.add(this);
  }

  /** The peer closes after it has received all earlier data. */
  void closePeer() {
    if (peer != null) {
      sendToPeer(() -> peer.unsafe().close(peer.voidPromise()));
    }
  }

  private void sendToPeer(Runnable handler) {
    loop.hosts.network.sendMessage(loop.node, peer.loop.node, () -> peer.loop.execute(handler));
  }

  private void connectTo(SocketAddress address, ChannelPromise promise) {
    SimulatedHosts.Listener listener =
        address instanceof InetSocketAddress tcp
            ? loop.hosts.listenersByPort.get(tcp.getPort())
            : null;
    if (listener == null || listener.loop().isShutdown()) {
      promise.tryFailure(new ConnectException("Connection refused"));
      return;
    }
    // As with a listen queue, the connection is established before the server accepts it.
    peer = new SimulatedChannel(listener.loop());
    peer.peer = this;
    sendToPeer(
        () -> {
          peer.isActive = true;
          listener.initializer().accept(peer);
          listener.loop().register(peer);
        });
    isActive = true;
    promise.trySuccess();
    pipeline().fireChannelActive();
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer output) {
    ByteBuf bytes = Unpooled.buffer();
    for (Object message; (message = output.current()) != null; output.remove()) {
      bytes.writeBytes((ByteBuf) message);
    }
    sendToPeer(
        () -> {
          if (peer.isOpen) {
            peer.pipeline().fireChannelRead(bytes).fireChannelReadComplete();
          }
        });
  }

  @Override
  protected void doClose() {
    isOpen = false;
    isActive = false;
    loop.openChannels.remove(this);
    closePeer();
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new AbstractUnsafe() {
      @Override
      public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        connectTo(remote, promise);
      }
    };
  }

  @Override
  protected void doBind(SocketAddress address) {
    throw new UnsupportedOperationException("a server registers in SimulatedHosts.listenersByPort");
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBeginRead() {}

  @Override
  protected boolean isCompatible(EventLoop candidate) {
    return loop.equals(candidate);
  }

  @Override
  protected SocketAddress localAddress0() {
    return InetSocketAddress.createUnresolved("node-" + loop.node, 0);
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return peer == null ? null : peer.localAddress0();
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isActive() {
    return isActive;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }
}
