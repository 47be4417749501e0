package io.kiloshard.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TlsHandshakesTest {
  @Test
  void runsTheNewestTaskFirstAndSkipsClosedConnections() {
    var queuedRuns = new ArrayList<Runnable>();
    var handshakes = new TlsHandshakes(queuedRuns::add);
    var channels = List.of(new EmbeddedChannel(), new EmbeddedChannel(), new EmbeddedChannel());
    var servedChannels = new ArrayList<EmbeddedChannel>();
    channels.forEach(
        channel -> handshakes.createExecutor(channel).execute(() -> servedChannels.add(channel)));
    assertThat(servedChannels).isEmpty();

    channels.get(1).close();
    queuedRuns.forEach(Runnable::run);

    assertThat(servedChannels).containsExactly(channels.get(2), channels.get(0));
  }
}
