package io.kiloshard.agent;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.InitializeShard;
import io.kiloshard.core.testing.Polling;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.core.testing.TestPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** An agent in this JVM that serves all buckets from one real PostgreSQL, without ZooKeeper. */
public final class TestAgent implements AutoCloseable {
  private static final String AGENT_NAME = "agent-0";

  private final PortBlock ports = PortBlock.reserve();
  private final TestPostgres postgres = TestPostgres.start();
  private final Path directory = Path.of(postgres.getDirectory() + "-agent");
  private final ClusterConfig config;
  private AgentServer server;

  public TestAgent() {
    String host = TestPostgres.HOST;
    config =
        ClusterConfig.createLocal(
                TestPostgres.CLUSTER_SECRET,
                directory,
                List.of(
                    new UserConfig("kiloshard", "unused", AccessLevel.MIGRATION),
                    new UserConfig("migrator", "unused", AccessLevel.MIGRATION),
                    new UserConfig("shop", "unused", AccessLevel.APPLICATION),
                    new UserConfig("analyst", "unused", AccessLevel.READ_ONLY)),
                List.of(
                    NodeConfig.createService(AGENT_NAME, Role.AGENT, host, 0, ports.getPort(0)),
                    NodeConfig.createService(
                        "metadata-0", Role.METADATA, host, ports.getPort(2), ports.getPort(3)),
                    NodeConfig.createShard("shard-0", host, postgres.getPort(), AGENT_NAME, null)))
            .withSettings(Map.of(Setting.SHARD_MAX_CONNECTIONS, "20"));
    server = AgentServer.start(config, AGENT_NAME);
    ShardInfo shard = config.createInitialRoutingTable().shards().getFirst();
    callControlMethod(
        InitializeShard.METHOD,
        new InitializeShard(shard, BucketSet.ALL, Catalog.createInitial(List.of(0))));
    waitForEpochAfter(0);
  }

  public TestPostgres getPostgres() {
    return postgres;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public AgentContext getContext() {
    return server.getContext();
  }

  public ShardRuntime getRuntime() {
    return getContext().getShard(0);
  }

  public TestProxy connectProxy() {
    return new TestProxy(config.getNode(AGENT_NAME).getRpcAddress(), RpcSecurity.from(config));
  }

  public void callControlMethod(String method, Object request) {
    getContext()
        .getControlClient()
        .call(config.getNode(AGENT_NAME).getRpcAddress(), method, request, Empty.class);
  }

  public void restartAgent() {
    stopAgent();
    startAgent();
  }

  public void stopAgent() {
    server.close();
  }

  public void startAgent() {
    server = AgentServer.start(config, AGENT_NAME);
  }

  public void waitForEpochAfter(long epoch) {
    Polling.waitUntil(
        "an epoch after " + epoch,
        () -> getContext().listShards().stream().anyMatch(runtime -> runtime.getEpoch() > epoch));
  }

  /** Waits until {@code count} backends match a condition on pg_stat_activity. */
  public void waitForBackends(int count, String condition) throws SQLException {
    try (Connection connection = postgres.openConnection()) {
      Polling.waitUntil(
          count + " backends with " + condition,
          () ->
              Queries.queryValue(
                      connection,
                      Long.class,
                      "SELECT count(*) FROM pg_stat_activity WHERE " + condition)
                  == count);
    }
  }

  @Override
  public void close() {
    try (ports;
        postgres) {
      server.close();
      DurableFiles.deleteTree(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
