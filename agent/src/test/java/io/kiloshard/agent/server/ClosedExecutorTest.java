package io.kiloshard.agent.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.AgentFixture;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardRequest.Participation;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClosedExecutorTest extends AgentFixture {
  /** An exchange task fetches each batch by itself, without the checks of a proxy's connection. */
  @Test
  void refusesAFetchThatArrivesAfterTheRuntimeHasClosed() {
    Participation transaction = TestProxy.createTransaction();
    ShardCall query = ShardCall.ofText(Access.READ, "SELECT generate_series(1, 10)");
    var firstRows =
        (ShardReply.Completed) proxy.sendCall(transaction, query.withFetchSize(1)).join();
    ShardRuntime runtime = agent.getRuntime();
    ShardExecutor executor = runtime.getService(ShardExecutor.class);
    var fetch = new ShardRequest.Fetch(0, transaction.id(), firstRows.portalId(), 0, 1);
    var reply = new CompletableFuture<ShardReply>();

    // The close hooks enter the event loop's queue first.
    runtime.restart("the test closes it");
    runtime.getEventLoop().execute(() -> executor.handleRequest(this, fetch, reply::complete));

    assertThat(TestProxy.awaitText(reply.orTimeout(30, TimeUnit.SECONDS))).isEqualTo("UNAVAILABLE");
  }
}
