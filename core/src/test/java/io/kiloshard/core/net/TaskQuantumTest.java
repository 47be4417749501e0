package io.kiloshard.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TaskQuantumTest {
  private final AtomicInteger taskCount = new AtomicInteger();
  private final CompletableFuture<Integer> taskCountAtRead = new CompletableFuture<>();

  /** Netty's default would run nearly 1,000 of these tasks first. A slow host runs fewer. */
  @Test
  void readsSocketsWhileTasksKeepArriving() throws IOException {
    EventLoopGroup group = Transport.createEventLoopGroup("test", 1, /* quantumMillis= */ 2);
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          Transport.createTcpBootstrap(group)
              .handler(
                  new SimpleChannelInboundHandler<Object>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, Object message) {
                      taskCountAtRead.complete(taskCount.get());
                    }
                  })
              .connect(server.getLocalSocketAddress())
              .syncUninterruptibly()
              .channel();
      try (Socket peer = server.accept()) {
        channel.eventLoop().submit(() -> runTask(channel, peer));

        assertThat(taskCountAtRead.join()).isLessThan(400);
      }
    } finally {
      Transport.stopEventLoopGroup(group);
    }
  }

  private boolean runTask(Channel channel, Socket peer) throws IOException, InterruptedException {
    if (taskCount.incrementAndGet() == 1) {
      peer.getOutputStream().write(1);
    }
    Thread.sleep(1);
    if (!taskCountAtRead.isDone()) {
      channel.eventLoop().submit(() -> runTask(channel, peer));
    }
    return true;
  }
}
