package io.kiloshard.cli.command;

import static io.kiloshard.cli.command.ClusterOptions.checkRange;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.local.LocalTopology;
import io.kiloshard.cli.local.NodeProbe;
import io.kiloshard.cli.local.RestoreStaging;
import io.kiloshard.cli.local.UnservedShardException;
import io.kiloshard.cli.node.HostResources;
import io.kiloshard.cli.node.ShardLauncher;
import io.kiloshard.controller.backup.RestoredState;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.zone.Zones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Start every node on this host, creating the cluster if necessary.")
final class UpCommand implements Callable<Integer> {
  private static final int CORES_PER_AGENT = 24;
  private static final int CORES_PER_AGENT_EVENT_LOOP = 5;
  private static final int CORES_PER_PROXY_EVENT_LOOP = 4;
  private static final Duration STANDBY_TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> TOPOLOGY_OPTIONS =
      List.of("--shards", "--agents", "--proxies", "--standbys", "--port");

  @Mixin ClusterOptions options;

  @Option(names = "--shards", paramLabel = "N", description = "Shards (default: ${DEFAULT-VALUE}).")
  int shardCount = 4;

  @Option(
      names = "--agents",
      paramLabel = "N",
      description = "Agents (default: one per " + CORES_PER_AGENT + " cores).")
  @Nullable Integer agentCount;

  @Option(
      names = "--proxies",
      paramLabel = "N",
      description = "Proxies (default: ${DEFAULT-VALUE}).")
  int proxyCount = 2;

  @Option(
      names = "--standbys",
      paramLabel = "N",
      description = "Standbys of each shard (default: ${DEFAULT-VALUE}).")
  int standbyCount;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Port of the first proxy (default: ${DEFAULT-VALUE}).")
  int port = 6432;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Store a setting in the configuration.")
  Map<Setting, String> settings = new HashMap<>();

  @Option(
      names = "--postgresql",
      paramLabel = "KEY=VALUE",
      description = "Store a PostgreSQL parameter in the configuration.")
  Map<String, String> postgresParameters = new HashMap<>();

  @Mixin LocaleOptions localeOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.exists(options.getConfigFile())) {
      ClusterConfig stored = options.readConfig();
      RestoreStaging.checkComplete(Path.of(stored.dataDirectory()), stored);
    } else if (options.configFile == null) {
      RestoreStaging.checkComplete(options.dataDirectory, null);
    }
    if (options.configFile == null && Files.notExists(options.getConfigFile())) {
      createConfig();
    } else if (options.hasOption("--port") && isRestoredAndUnstarted()) {
      checkRange("--port", port, 1024, 65_535);
      ClusterConfig restored = options.readConfig();
      ConfigFile.writeConfig(
          options.getConfigFile(), restored.withNodes(LocalTopology.shiftPorts(restored, port)));
    } else if (TOPOLOGY_OPTIONS.stream().anyMatch(options::hasOption)) {
      options
          .getProgressOutput()
          .println("Resuming the cluster with the nodes and ports in " + options.getConfigFile());
    }
    LocalCluster cluster = options.openCluster();
    ClusterConfig config =
        applyLocale(cluster.getConfig()).withOverrides(settings, postgresParameters);
    if (!config.equals(cluster.getConfig())) {
      if (options.configFile != null) {
        throw new IllegalArgumentException(
            "--set, --postgresql and locale options do not modify a --config file; edit it instead");
      }
      cluster = cluster.updateConfig(config);
    }
    Zones.listWarnings(config)
        .forEach(warning -> options.getProgressOutput().println("warning: " + warning));
    startCluster(cluster);
    if (options.configFile == null
        && config.nodes().stream().anyMatch(node -> node.standbyOf() != null)) {
      waitForStandbys();
    }
    config.formatProxyUrls().forEach(options.getOutput()::println);
    return ExitCode.OK;
  }

  /** The locale can be corrected until a shard exists, as after a name that this host lacks. */
  private ClusterConfig applyLocale(ClusterConfig config) {
    ClusterConfig requested = localeOptions.findLocale().map(config::withLocale).orElse(config);
    if (!requested.equals(config)
        && config.getNodes(Role.SHARD).stream()
            .anyMatch(node -> Files.exists(config.getNodeDirectory(node.name())))) {
      throw new IllegalArgumentException(
          "the cluster exists; 'kiloshard locale set' changes its locale");
    }
    return requested;
  }

  /** No stored record has an address yet, so the ports can change. */
  private boolean isRestoredAndUnstarted() throws IOException {
    ClusterConfig config = options.readConfig();
    return options.configFile == null
        && config.getNodes(Role.CONTROLLER).stream()
            .anyMatch(node -> RestoredState.exists(config, node.name()))
        && config.getNodes(Role.METADATA).stream()
            .noneMatch(node -> Files.exists(config.getNodeDirectory(node.name())));
  }

  private void createConfig() throws IOException {
    checkRange("--shards", shardCount, 1, Buckets.COUNT);
    int coreCount = HostResources.detectResources().coreCount();
    int agents =
        agentCount == null ? Math.clamp(coreCount / CORES_PER_AGENT, 1, shardCount) : agentCount;
    checkRange("--agents", agents, 1, Buckets.COUNT);
    checkRange("--proxies", proxyCount, 1, 1000);
    checkRange("--standbys", standbyCount, 0, LocalTopology.MAX_STANDBY_COUNT);
    checkRange("--port", port, 1024, 65_535);
    LocalTopology topology = LocalTopology.create(port, proxyCount, agents);
    for (int index = 0; index < shardCount; index++) {
      topology.addShard(standbyCount, false);
    }
    NodeProbe.checkPortsFree(topology.getNodes());
    long hostLoopCount = Math.round((double) coreCount / CORES_PER_PROXY_EVENT_LOOP);
    int eventLoopCount = Math.clamp(hostLoopCount / proxyCount, 1, 16);
    // Many clients accept only one URL. With more proxies, the spare loops would add up.
    int spareLoopCount = proxyCount == 2 ? Math.clamp(hostLoopCount - eventLoopCount, 0, 16) : 0;
    int agentLoopCount =
        Math.clamp(Math.round((double) coreCount / CORES_PER_AGENT_EVENT_LOOP / agents), 1, 16);
    Path directory = options.dataDirectory.toAbsolutePath().normalize();
    ClusterConfig config =
        topology
            .createConfig(directory)
            .withLocale(DatabaseLocale.DEFAULT)
            .withSettings(
                Map.of(
                    Setting.PROXY_EVENT_LOOPS,
                    Integer.toString(eventLoopCount),
                    Setting.PROXY_SPARE_EVENT_LOOPS,
                    Integer.toString(spareLoopCount),
                    Setting.AGENT_EVENT_LOOPS,
                    Integer.toString(agentLoopCount)))
            .withOverrides(settings, postgresParameters);
    if (config.nodes().stream()
        .anyMatch(node -> Files.exists(config.getNodeDirectory(node.name())))) {
      throw new IOException(
          directory + " contains node data but no " + ClusterOptions.CONFIG_FILE_NAME);
    }
    Files.createDirectories(directory);
    ConfigFile.writeConfig(options.getConfigFile(), config);
  }

  private void waitForStandbys() throws IOException, InterruptedException {
    try (AdminJob job = AdminJob.connect(options)) {
      if (job.waitForStatus(
              STANDBY_TIMEOUT,
              status -> status.shards().stream().noneMatch(ClusterStatus.Shard::degraded))
          .isEmpty()) {
        options.getProgressOutput().println("warning: some standbys are still catching up");
      }
    }
  }

  /** After a failure or an interrupt, stops the nodes that were not running before. */
  private void startCluster(LocalCluster cluster) throws IOException, InterruptedException {
    List<NodeConfig> nodes = cluster.getLocalNodes();
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException(
          "no node in " + cluster.getConfigFile() + " has an address of this host");
    }
    ShardLauncher.checkPrograms(cluster.getConfig(), nodes);
    List<NodeConfig> stoppedNodes =
        nodes.stream().filter(node -> !cluster.isRunning(node)).toList();
    boolean wasDown = stoppedNodes.size() == nodes.size();
    if (wasDown) {
      NodeProbe.checkPortsFree(nodes);
    }
    try (var rollback =
            new ExitCleanup(
                wasDown ? cluster::stopCluster : () -> cluster.stopNodes(stoppedNodes));
        var progress = new ProgressBar(options.getProgressOutput(), "Starting")) {
      cluster.startNodes(nodes);
      try {
        cluster.waitUntilReady(
            nodes, readyCount -> progress.updateProgress(readyCount, nodes.size(), "nodes ready"));
      } catch (UnservedShardException e) {
        // The other shards serve, and a repair needs the running nodes.
        rollback.cancel();
        throw new IOException("the cluster runs, but not all shards serve: " + e.getMessage(), e);
      }
      rollback.cancel();
    }
  }
}
