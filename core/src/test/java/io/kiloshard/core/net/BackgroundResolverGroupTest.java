package io.kiloshard.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackgroundResolverGroupTest {
  @Test
  void pendingLookupDoesNotBlockTheEventLoop() throws Exception {
    var addresses = new CompletableFuture<InetAddress[]>();
    EventLoopGroup group = Transport.createEventLoopGroup("resolver-test", 1);
    EventLoop loop = group.next();
    try (var resolvers = new BackgroundResolverGroup(_ -> addresses.join())) {
      var resolved =
          loop.submit(
                  () ->
                      resolvers
                          .getResolver(loop)
                          .resolve(InetSocketAddress.createUnresolved("agent", 7)))
              .get(30, TimeUnit.SECONDS);
      assertThat(resolved.isDone()).isFalse();

      addresses.complete(new InetAddress[] {InetAddress.getLoopbackAddress()});

      assertThat(resolved.get())
          .isEqualTo(new InetSocketAddress(InetAddress.getLoopbackAddress(), 7));
      assertThat(Transport.createTcpBootstrap(group).config().resolver())
          .isInstanceOf(BackgroundResolverGroup.class);
    } finally {
      Transport.stopEventLoopGroup(group);
    }
  }
}
