package io.kiloshard.core.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadLimiterTest {
  @Test
  void startsTheNextReadWhenOneEndsOrOutlastsItsPermit() {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    var limiter = new ReadLimiter(channel.eventLoop(), 500);
    List<CompletableFuture<Integer>> started = new ArrayList<>();
    List<CompletableFuture<Integer>> results = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      results.add(
          limiter.runRead(
              2,
              () -> {
                started.add(new CompletableFuture<>());
                return started.getLast();
              }));
    }
    assertThat(started).hasSize(2);

    started.getFirst().completeExceptionally(new IllegalStateException());
    channel.runPendingTasks();
    assertThat(results.getFirst()).isCompletedExceptionally();
    assertThat(started).hasSize(3);

    channel.advanceTimeBy(500, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
    channel.runPendingTasks();
    assertThat(started).hasSize(5);

    started.get(1).complete(7);
    channel.runPendingTasks();
    assertThat(results.get(1)).isCompletedWithValue(7);
    assertThat(started).hasSize(5);
  }
}
