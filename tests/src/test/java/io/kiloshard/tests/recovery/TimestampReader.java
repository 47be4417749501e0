package io.kiloshard.tests.recovery;

import static io.kiloshard.core.testing.Polling.waitUntil;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.clock.ClockSampler;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest.Execute;
import io.kiloshard.core.shard.ShardStatement.Access;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.proxy.transport.ClusterView;
import io.kiloshard.proxy.transport.ShardClient;
import io.kiloshard.tests.harness.TestCluster;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends reads at chosen timestamps to the agents, as a proxy does, but never retries. Thread-safe.
 */
final class TimestampReader implements AutoCloseable {
  private final EventLoopGroup group = Transport.createEventLoopGroup("reader", 1);
  private final ClockSampler sampler;
  private final ShardClient client;
  private final SessionSettings settings;

  TimestampReader(TestCluster cluster) {
    ClusterConfig config = cluster.getConfig();
    settings = new SessionSettings(cluster.getUser().name(), Map.of());
    sampler = ClockSampler.start(config, "proxy-0", new SimpleMeterRegistry());
    client =
        new ShardClient(
            group.next(), new ClusterView(sampler.getClock(), config), RpcSecurity.from(config));
    try (var store = MetadataStore.connect(config)) {
      waitUntil("ZooKeeper is connected", store::isConnected);
      client.getView().updateRouting(store.readRoutingTable().orElseThrow());
    }
    client.loadCatalog().join();
  }

  /** Returns a timestamp above those of all acknowledged commits. */
  long readTimestamp() {
    long[] latest = {ClusterClock.UNKNOWN};
    waitUntil(
        "the clock is known",
        () -> (latest[0] = sampler.getClock().getLatest()) != ClusterClock.UNKNOWN);
    return latest[0];
  }

  Catalog getCatalog() {
    return client.getView().getCatalog();
  }

  BucketSet getBuckets(int shardId) {
    return client.getView().getRoutingTable().getBuckets(shardId);
  }

  /**
   * Returns the rows of {@code sql}, which reads {@code table}, unless the shard refuses or fails.
   */
  Optional<List<List<String>>> readRows(
      int shardId, BucketSet buckets, String table, String sql, long timestamp) {
    return readRows(shardId, buckets, table, sql, ReadScope.ofTimestamp(timestamp));
  }

  Optional<List<List<String>>> readRows(
      int shardId, BucketSet buckets, String table, String sql, ReadScope scope) {
    var effects = new Effects(List.of(new TableName("public", table)), List.of(), Set.of());
    var request =
        new Execute(
            shardId,
            ShardCall.ofText(Access.READ, sql).withEffects(effects),
            settings,
            null,
            buckets,
            client.getView().getCatalog().getRequestVersion(buckets),
            null,
            0,
            1000,
            0,
            scope,
            0,
            false,
            0);
    ShardReply reply =
        CompletableFuture.supplyAsync(() -> client.sendRequest(request), group)
            .thenCompose(future -> future)
            .join();
    if (reply.isRedirect() || reply.isStaleCatalog()) {
      group.execute(client::refreshTopologyInBackground);
    }
    return reply instanceof ShardReply.Completed completed
        ? Optional.of(
            completed.rows().decodeRows().stream()
                .map(
                    row ->
                        Arrays.stream(row)
                            .map(value -> new String(value, StandardCharsets.UTF_8))
                            .toList())
                .toList())
        : Optional.empty();
  }

  @Override
  public void close() {
    sampler.close();
    Transport.stopEventLoopGroup(group);
  }
}
