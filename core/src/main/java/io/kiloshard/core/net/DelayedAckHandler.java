package io.kiloshard.core.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Lets the next message of a sparse connection carry the ACK of the last one received. Once a
 * delayed ACK has timed out, Linux would acknowledge the next segment at once, in a packet of its
 * own. See journal/packets-per-operation.md.
 */
public final class DelayedAckHandler extends ChannelOutboundHandlerAdapter {
  /** Linux's TCP_DELACK_MIN. */
  private static final long ACK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final EpollSocketChannel socket;
  private long lastFlushNanos = System.nanoTime();

  private DelayedAckHandler(EpollSocketChannel socket) {
    this.socket = socket;
  }

  /** Does nothing unless {@code channel} is a TCP socket on Linux. */
  public static void install(Channel channel) {
    if (channel instanceof EpollSocketChannel socket) {
      socket.pipeline().addFirst(new DelayedAckHandler(socket));
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastFlushNanos >= ACK_TIMEOUT_NANOS && socket.isActive()) {
      socket.config().setTcpQuickAck(false);
    }
    lastFlushNanos = nowNanos;
    context.flush();
  }
}
