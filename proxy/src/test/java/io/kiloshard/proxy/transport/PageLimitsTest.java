package io.kiloshard.proxy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.concurrent.ReadLimiter;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PageLimitsTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ClusterView view =
      new ClusterView(
          ClusterClock.createAbsent(),
          ClusterConfig.createLocal(
              "s".repeat(32),
              Path.of("."),
              List.of(),
              List.of(
                  NodeConfig.createService("agent-0", Role.AGENT, "127.0.0.1", 0, 2),
                  NodeConfig.createShard("shard-0", "127.0.0.1", 1, "agent-0", null))));
  private final PageLimits limits = new PageLimits(channel.eventLoop(), view);
  private final List<CompletableFuture<Void>> startedReads = new ArrayList<>();

  @Test
  void slowFallbacksOfOneStatementAdmitNoFurtherOnesButThoseOfOthers() {
    channel.freezeTime();
    int limit = ReadLimiter.computeLoopLimit(view.proxyLoopCount);
    for (int index = 0; index < 2 * limit; index++) {
      startFallback("slow");
    }
    advanceSeconds(3);
    assertThat(startedReads).hasSize(limit);

    startFallback("other");
    startFallback(/* sql= */ null);
    assertThat(startedReads).hasSize(limit + 2);

    startedReads.getFirst().complete(null);
    channel.runPendingTasks();
    assertThat(startedReads).hasSize(limit + 3);
  }

  private void startFallback(String sql) {
    limits.runPageFallback(
        sql,
        () -> {
          startedReads.add(new CompletableFuture<>());
          return startedReads.getLast();
        });
  }

  private void advanceSeconds(int seconds) {
    channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
    channel.runScheduledPendingTasks();
    channel.runPendingTasks();
  }
}
