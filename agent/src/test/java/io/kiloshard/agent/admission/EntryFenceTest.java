package io.kiloshard.agent.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EntryFenceTest extends AgentFixture {
  @Test
  void refusesStoreThatWasDelayedPastASweep() {
    long generation =
        ((ShardReply.NotExecuted) sendStore(1, EntryFence.UNKNOWN_GENERATION).join())
            .entryGeneration();
    assertThat(TestProxy.awaitText(sendStore(2, generation))).isEqualTo("INSERT 0 1");
    ShardRuntime runtime = agent.getRuntime();

    runtime
        .getEventLoop()
        .submit(runtime.getService(EntryFence.class)::startGeneration)
        .syncUninterruptibly();

    assertThat(TestProxy.awaitText(sendStore(3, generation))).isEqualTo("STALE_ENTRIES");
    assertThat(proxy.runRead("SELECT count(*) FROM items")).isEqualTo("1");
  }

  private CompletableFuture<ShardReply> sendStore(int id, long generation) {
    var call =
        ShardCall.ofText(
            ShardStatement.Access.BATCHED_WRITE, "INSERT INTO items VALUES (" + id + ")");
    return proxy.sendRequest(
        new ShardRequest.Execute(
            0,
            call,
            proxy.settings,
            null,
            BucketSet.of(1),
            proxy.catalogVersion,
            null,
            0,
            1500,
            0,
            null,
            generation,
            false,
            0));
  }
}
