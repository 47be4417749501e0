package io.kiloshard.agent.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.agent.TestAgent;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.rpc.RpcConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.ChangeBatch;
import io.kiloshard.core.shard.ChangePoll;
import io.kiloshard.core.testing.Polling;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaseGrantorTest {
  @Test
  void restartedAgentServesOnlyAfterItsPredecessorsLeaseHasExpired() {
    EventLoopGroup group = Transport.createEventLoopGroup("test-subscriber", 1);
    try (var agent = new TestAgent()) {
      ClusterConfig config = agent.getConfig();
      var connection =
          new RpcPublisherConnection(
              RpcConnection.connect(
                      group.next(),
                      config.getNode("agent-0").getRpcAddress(),
                      RpcSecurity.from(config))
                  .join(),
              _ -> {});
      var poll = new ChangePoll(List.of(), List.of(), 0, 0);
      Polling.waitUntil(
          "a lease is granted",
          () ->
              !CompletableFuture.supplyAsync(() -> connection.pollChanges(poll), group)
                  .thenCompose(batch -> batch)
                  .join()
                  .leases()
                  .isEmpty());
      long epoch = agent.getRuntime().getEpoch();
      agent.stopAgent();
      long startNanos = System.nanoTime();
      agent.startAgent();
      agent.waitForEpochAfter(epoch);

      assertThat(System.nanoTime() - startNanos).isGreaterThan(ChangeBatch.Lease.DURATION_NANOS);
    } finally {
      Transport.stopEventLoopGroup(group);
    }
  }
}
