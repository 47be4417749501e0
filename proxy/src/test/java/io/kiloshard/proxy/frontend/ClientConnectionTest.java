package io.kiloshard.proxy.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The channel stays active after close, as a TLS channel does until it has written close_notify.
 */
class ClientConnectionTest {

  private static final int PROTOCOL_VERSION_2 = 2 << 16;
  private static final int TLS_REQUEST_CODE = 80877103;

  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new ChannelOutboundHandlerAdapter() {
            @Override
            public void close(ChannelHandlerContext context, ChannelPromise promise) {}
          });

  @BeforeEach
  void openConnection() {
    var context =
        new ListenerContext(
            null,
            null,
            null,
            null,
            new StatementMetrics(new SimpleMeterRegistry(), 1000),
            new MessageBudget(1 << 20, 64 << 20),
            null);
    channel.pipeline().addLast(new ClientConnection(channel, context, null));
  }

  @Test
  void ignoresMessageThatArrivesAfterFatalError() {
    channel.writeInbound(Unpooled.copyInt(8, PROTOCOL_VERSION_2));
    channel.writeInbound(Unpooled.copyInt(8, TLS_REQUEST_CODE));

    assertOnlyReplyIsFatalError();
  }

  @Test
  void ignoresBufferedMessageWhenChannelBecomesWritableAfterFatalError() {
    channel.writeInbound(Unpooled.copyInt(8, PROTOCOL_VERSION_2, 8, TLS_REQUEST_CODE));
    channel.pipeline().fireChannelWritabilityChanged();
    channel.runPendingTasks();

    assertOnlyReplyIsFatalError();
  }

  private void assertOnlyReplyIsFatalError() {
    ByteBuf reply = channel.readOutbound();
    assertThat(reply.toString(UTF_8)).startsWith("E").contains("FATAL");
    reply.release();
    assertThat(channel.isActive()).isTrue();
    assertThat(channel.outboundMessages()).isEmpty();
  }
}
