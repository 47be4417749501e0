package io.kiloshard.tests.harness;

import io.kiloshard.cli.local.LocalTopology;
import io.kiloshard.cli.local.LocalTopology.ControlNodes;
import io.kiloshard.core.config.AccessLevel;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.config.TlsConfig;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.testing.PortBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Configures a {@link TestCluster}: by default 4 shards, 2 agents, 2 proxies, no standby, and one
 * ID server, controller and metadata node.
 */
public final class TestClusterBuilder {
  private final Map<Setting, String> settings =
      new HashMap<>(Map.of(Setting.AGENT_EVENT_LOOPS, "2"));
  private final Map<String, String> postgresParameters =
      new HashMap<>(Map.of("shared_buffers", "64MB"));
  private final List<UserConfig> additionalUsers = new ArrayList<>();
  private TlsConfig tls = TlsConfig.DISABLED;
  private int shardCount = 4;
  private int agentCount = 2;
  private int proxyCount = 2;
  private int standbyCount;
  private Consumer<ClusterConfig> preparation = _ -> {};
  private ControlNodes controlNodes = new ControlNodes(1, 1, 1);

  TestClusterBuilder() {}

  public TestClusterBuilder withShards(int count) {
    shardCount = count;
    return this;
  }

  public TestClusterBuilder withAgents(int count) {
    agentCount = count;
    return this;
  }

  public TestClusterBuilder withProxies(int count) {
    proxyCount = count;
    return this;
  }

  public TestClusterBuilder withStandbys(int count) {
    standbyCount = count;
    return this;
  }

  /** Starts 3 ID servers, 2 controllers and 3 metadata nodes, as {@code kiloshard up} does. */
  public TestClusterBuilder withRedundantControlNodes() {
    return withControlNodes(ControlNodes.REDUNDANT);
  }

  public TestClusterBuilder withControlNodes(ControlNodes counts) {
    controlNodes = counts;
    return this;
  }

  public TestClusterBuilder withSetting(Setting setting, Object value) {
    settings.put(setting, value.toString());
    return this;
  }

  public TestClusterBuilder withPostgresParameter(String name, String value) {
    postgresParameters.put(name, value);
    return this;
  }

  public TestClusterBuilder withUser(String name, String password, AccessLevel access) {
    additionalUsers.add(new UserConfig(name, password, access));
    return this;
  }

  public TestClusterBuilder withTls(TlsConfig tlsConfig) {
    tls = tlsConfig;
    return this;
  }

  /** Runs {@code action} before the first node starts. */
  public TestClusterBuilder withPreparation(Consumer<ClusterConfig> action) {
    preparation = action;
    return this;
  }

  /** Starts the cluster and returns when it serves. */
  public TestCluster start() {
    try {
      PortBlock ports = PortBlock.reserve();
      var cluster = new TestCluster(ports, Files.createTempDirectory("kiloshard-cluster"));
      LocalTopology topology =
          LocalTopology.create(ports.getPort(0), proxyCount, agentCount, controlNodes);
      for (int index = 0; index < shardCount; index++) {
        topology.addShard(standbyCount, false);
      }
      ClusterConfig base = topology.createConfig(cluster.getDirectory());
      List<UserConfig> users = new ArrayList<>(base.users());
      users.addAll(additionalUsers);
      ConfigFile.writeConfig(
          cluster.getConfigFile(),
          new ClusterConfig(
              base.version(),
              base.secret(),
              base.dataDirectory(),
              tls,
              users,
              settings,
              postgresParameters,
              base.nodes()));
      preparation.accept(cluster.getConfig());
      cluster.runCommand("up");
      return cluster;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
