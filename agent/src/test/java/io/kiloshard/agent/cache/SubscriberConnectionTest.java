package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.TestAgent;
import io.kiloshard.agent.TestProxy;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.rpc.RpcConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SubscriberConnectionTest {
  private final EventLoopGroup group = Transport.createEventLoopGroup("test-subscriber", 1);

  @Test
  void queriesAndBatchesCarryTheTimestampsOfTheirCommits() {
    try (var agent = new TestAgent();
        TestProxy proxy = agent.connectProxy()) {
      ClusterConfig config = agent.getConfig();
      var timestamp = new AtomicLong();
      var connection =
          new RpcPublisherConnection(
              RpcConnection.connect(
                      group.next(),
                      config.getNode("agent-0").getRpcAddress(),
                      RpcSecurity.from(config))
                  .join(),
              timestamp::set);
      proxy.runWrite("CREATE TABLE t (merchant bigint)");
      var query =
          new ShardRequest.Execute(
              0,
              new ShardCall(ShardStatement.of(Access.READ, "SELECT * FROM t"), Parameters.EMPTY),
              proxy.settings,
              null,
              BucketSet.of(1),
              1,
              null,
              1,
              1500,
              0);
      callOnLoop(
          () -> {
            connection.watchPartition(
                PageMessages.hashPartition(7), Invalidations.getTableSlot(PageSimulation.TABLE));
            return connection.sendRequest(query);
          });
      long creationTimestamp = timestamp.get();
      assertThat(creationTimestamp).isPositive();

      var insert =
          new ShardStatement(
              "INSERT INTO t VALUES (7) RETURNING merchant",
              null,
              new int[0],
              Access.BATCHED_WRITE,
              PageMessages.createRowScope(true));
      proxy
          .sendCall(
              null,
              new ShardCall(insert, Parameters.EMPTY.withResultFormats(Parameters.BINARY_FORMAT)))
          .join();
      ChangeBatch batch =
          callOnLoop(() -> connection.pollChanges(new ChangePoll(List.of(), List.of(), 0, 0)));

      assertThat(batch.changes()).hasAtLeastOneElementOfType(ChangeBatch.PartitionChange.class);
      assertThat(timestamp.get()).isGreaterThan(creationTimestamp);
    } finally {
      Transport.stopEventLoopGroup(group);
    }
  }

  private <T> T callOnLoop(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(call, group).thenCompose(reply -> reply).join();
  }
}
