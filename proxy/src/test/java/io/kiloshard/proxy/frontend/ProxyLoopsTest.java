package io.kiloshard.proxy.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.net.Transport;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ProxyLoopsTest {
  private final String firstName = UUID.randomUUID().toString();
  private final String secondName = UUID.randomUUID().toString();
  private final ProxyLoops first = new ProxyLoops(2, 3, firstName, List.of(secondName));
  private final ProxyLoops second = new ProxyLoops(2, 3, secondName, List.of(firstName));

  @AfterEach
  void stopLoops() {
    Transport.stopEventLoopGroup(first.getGroup());
    Transport.stopEventLoopGroup(second.getGroup());
  }

  @Test
  void spareLoopsAreUsedOnlyWhileTheNeighborHasFewConnections() {
    assertThat(countUsedLoops(first)).isEqualTo(2);
    List<Channel> firstChannels = openConnections(first);
    assertThat(countUsedLoops(first)).isEqualTo(5);

    List<Channel> secondChannels = openConnections(second);
    assertThat(countUsedLoops(first)).isEqualTo(2);
    assertThat(countUsedLoops(second)).isEqualTo(2);

    secondChannels.getFirst().close();
    assertThat(countUsedLoops(first)).isEqualTo(5);
    firstChannels.forEach(Channel::close);
  }

  private static List<Channel> openConnections(ProxyLoops loops) {
    List<Channel> channels =
        Stream.<Channel>generate(EmbeddedChannel::new)
            .limit(ProxyLoops.MIN_ACTIVE_CONNECTION_COUNT)
            .toList();
    channels.forEach(loops::trackConnection);
    return channels;
  }

  private static long countUsedLoops(ProxyLoops loops) {
    return Stream.generate(loops.getGroup()::next).limit(20).distinct().count();
  }
}
