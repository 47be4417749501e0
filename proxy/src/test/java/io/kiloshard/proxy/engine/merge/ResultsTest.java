package io.kiloshard.proxy.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.RowBatch;
import io.netty.channel.DefaultEventLoop;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ResultsTest {
  private static final RowBatch LARGE_BATCH = new RowBatch(new byte[100_000], 0, 100_000, 1);

  @Test
  void otherTasksRunBetweenLargeBatches() throws Exception {
    var continuation =
        new Result.Continuation() {
          @Override
          public CompletableFuture<Result> fetchNext() {
            return CompletableFuture.completedFuture(new Result(LARGE_BATCH, "SELECT 2", null));
          }

          @Override
          public CompletableFuture<Void> close() {
            return CompletableFuture.allOf();
          }
        };
    var events = new ArrayList<String>();
    var loop = new DefaultEventLoop();
    try {
      CompletableFuture<String> commandTag =
          loop.submit(
                  () ->
                      Results.consumeBatches(
                          new Result(LARGE_BATCH, "", continuation),
                          _ -> {
                            if (events.isEmpty()) {
                              loop.execute(() -> events.add("task"));
                            }
                            events.add("batch");
                            return CompletableFuture.allOf();
                          }))
              .get();
      assertThat(commandTag.get()).isEqualTo("SELECT 2");
      assertThat(events).containsExactly("batch", "task", "batch");
    } finally {
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }
}
