package io.kiloshard.core.rpc;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Uses a connection to an abstract socket only if its server has this process's user ID. Any local
 * account can bind such a name, and could then relay the handshake or block the connection.
 */
final class LocalPeerCheck extends ChannelInboundHandlerAdapter {
  private final ChannelHandler initializer;
  private final Runnable fallback;

  LocalPeerCheck(ChannelHandler initializer, Runnable fallback) {
    this.initializer = initializer;
    this.fallback = fallback;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (hasSameUser((EpollDomainSocketChannel) context.channel())) {
      context.pipeline().addLast(initializer);
      context.fireChannelActive();
      context.pipeline().remove(this);
    } else {
      context.close();
      fallback.run();
    }
  }

  private static boolean hasSameUser(EpollDomainSocketChannel socket) {
    try {
      return Files.getAttribute(Path.of("/proc/self"), "unix:uid")
          .equals(socket.peerCredentials().uid());
    } catch (IOException e) {
      return false;
    }
  }
}
