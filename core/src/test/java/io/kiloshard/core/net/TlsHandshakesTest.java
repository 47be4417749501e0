package io.kiloshard.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class TlsHandshakesTest {
  @Test
  void runsTheNewestTaskFirstAndSkipsClosedConnections() {
    var queuedRuns = new ArrayList<Runnable>();
    var handshakes = new TlsHandshakes(queuedRuns::add);
    var channels = List.of(new EmbeddedChannel(), new EmbeddedChannel(), new EmbeddedChannel());
    var servedChannels = new ArrayList<EmbeddedChannel>();
    channels.forEach(
        channel ->
            handshakes.createServerExecutor(channel).execute(() -> servedChannels.add(channel)));
    assertThat(servedChannels).isEmpty();

    channels.get(1).close();
    queuedRuns.forEach(Runnable::run);

    assertThat(servedChannels).containsExactly(channels.get(2), channels.get(0));
  }

  @Test
  void runsStartedAndOutgoingHandshakesBeforeNewerOnes() {
    var queuedRuns = new ArrayDeque<Runnable>();
    var handshakes = new TlsHandshakes(queuedRuns::add);
    var taskNames = new ArrayList<String>();
    Executor started = handshakes.createServerExecutor(new EmbeddedChannel());
    started.execute(() -> taskNames.add("first hello"));
    queuedRuns.remove().run();

    started.execute(() -> taskNames.add("finished"));
    handshakes.createClientExecutor(new EmbeddedChannel()).execute(() -> taskNames.add("outgoing"));
    handshakes
        .createServerExecutor(new EmbeddedChannel())
        .execute(() -> taskNames.add("new hello"));
    queuedRuns.forEach(Runnable::run);

    assertThat(taskNames).containsExactly("first hello", "outgoing", "finished", "new hello");
  }
}
