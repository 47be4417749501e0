package io.kiloshard.core.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves an accepted connection to the event loop that its client asks for, so that no request
 * crosses threads. A first byte of 128 + N selects loop N modulo the loop count. Neither TLS nor a
 * frame starts with such a byte, and without it the connection stays on loop 0.
 *
 * <p>With socket loops, a TCP connection moves to one of those instead, and only its handler runs
 * on the selected loop.
 */
final class LoopSelector extends ChannelInboundHandlerAdapter {
  private static final int MARKER = 0x80;
  private static final long TIMEOUT_SECONDS = 10;

  private final List<EventLoop> loops;
  private final @Nullable EventLoopGroup socketLoops;
  private final BiConsumer<Channel, EventLoop> initializer;
  private @Nullable Future<?> timeout;

  LoopSelector(
      List<EventLoop> loops,
      @Nullable EventLoopGroup socketLoops,
      BiConsumer<Channel, EventLoop> initializer) {
    this.socketLoops = socketLoops;
    this.loops = loops;
    this.initializer = initializer;
  }

  /** Returns the handler that a client puts before all others. */
  static ChannelHandler createRequester(int loopIndex) {
    return new ChannelInboundHandlerAdapter() {
      // On an active channel, a TLS handler that is added next writes at once.
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        if (context.channel().isActive()) {
          sendLoopIndex(context);
        }
      }

      @Override
      public void channelActive(ChannelHandlerContext context) {
        sendLoopIndex(context);
        context.fireChannelActive();
      }

      private void sendLoopIndex(ChannelHandlerContext context) {
        context.writeAndFlush(context.alloc().buffer(1).writeByte(MARKER + loopIndex));
        context.pipeline().remove(this);
      }
    };
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    timeout = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    context.read();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (timeout != null) {
      timeout.cancel(false);
    }
    var bytes = (ByteBuf) message;
    boolean hasMarker = bytes.getUnsignedByte(bytes.readerIndex()) >= MARKER;
    int loopIndex = hasMarker ? (bytes.readUnsignedByte() - MARKER) % loops.size() : 0;
    Channel channel = context.channel();
    EventLoop handlerLoop = loops.get(loopIndex);
    EventLoop socketLoop =
        socketLoops != null && channel instanceof SocketChannel ? socketLoops.next() : handlerLoop;
    channel.pipeline().remove(this);
    Runnable start =
        () -> {
          initializer.accept(channel, handlerLoop);
          channel.pipeline().fireChannelActive().fireChannelRead(bytes).fireChannelReadComplete();
          channel.config().setAutoRead(true);
        };
    if (socketLoop.inEventLoop()) {
      start.run();

    } else {
      channel
          .deregister()
          .addListener(
              _ ->
                  socketLoop
                      .register(channel)
                      .addListener(
                          registration -> {
                            if (registration.isSuccess()) {
                              start.run();
                            } else {
                              bytes.release();
                            }
                          }));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    context.close();
  }
}
