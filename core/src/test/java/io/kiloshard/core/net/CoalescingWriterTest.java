package io.kiloshard.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class CoalescingWriterTest {
  /** Far more than the socket buffers hold. */
  private static final int MESSAGE_BYTES = 64 << 20;

  /** An RPC server that has stopped reading takes this decrease as its client's heartbeat. */
  @Test
  void pendingBytesExcludeTheSentPartOfAMessage() throws Exception {
    EventLoopGroup group = Transport.createEventLoopGroup("writer-test", 1);
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          Transport.createTcpBootstrap(group)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(listener.getLocalSocketAddress())
              .sync()
              .channel();
      EventLoop loop = channel.eventLoop();
      var writer = new CoalescingWriter(channel, loop);
      try (Socket reader = listener.accept()) {
        loop.submit(() -> writer.getBuffer().writeZero(MESSAGE_BYTES)).get();

        reader.getInputStream().skipNBytes(1 << 20);

        assertThat(loop.submit(writer::getPendingBytes).get())
            .isStrictlyBetween(0L, (long) MESSAGE_BYTES);
      }
    } finally {
      Transport.stopEventLoopGroup(group);
    }
  }
}
