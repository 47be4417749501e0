package io.kiloshard.cli.command;

import io.kiloshard.agent.AgentServer;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.cli.local.RestoreStaging;
import io.kiloshard.cli.node.RecoveryWatchdog;
import io.kiloshard.cli.node.ShardLauncher;
import io.kiloshard.cli.node.ShutdownWatchdog;
import io.kiloshard.cli.node.Signals;
import io.kiloshard.cli.node.StandbySnapshotCleaner;
import io.kiloshard.controller.ControllerServer;
import io.kiloshard.controller.ReplicationFallback;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigWatcher;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.ReloadableServer;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.cpu.CompilerPriority;
import io.kiloshard.core.replication.RestartRequest;
import io.kiloshard.core.zone.Zones;
import io.kiloshard.id.IdServer;
import io.kiloshard.metadata.Election;
import io.kiloshard.metadata.MetadataServer;
import io.kiloshard.proxy.ProxyServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "run", description = "Run one node in the foreground.")
final class RunCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(RunCommand.class);

  @Mixin ClusterOptions options;

  @Parameters(
      paramLabel = "ROLE",
      description = "proxy, agent, shard, id-server, controller or metadata; or a node's name.")
  String roleOrNodeName;

  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "The node to run (default: this host's only node with ROLE).")
  @Nullable String nodeName;

  @ArgGroup(exclusive = false, heading = "A proxy without an entry in the configuration:%n")
  @Nullable ProxyAddressOptions proxyAddress;

  @Option(
      names = "--print-role",
      hidden = true,
      description = "Print the node's role, by which bin/kiloshard selects JVM options, and exit.")
  boolean printsRole;

  @Override
  public Integer call() throws Exception {
    ClusterConfig config = options.readConfig();
    NodeConfig node = selectNode(config);
    if (printsRole) {
      options.getOutput().println(node.role());
      return ExitCode.OK;
    }
    RestoreStaging.checkComplete(Path.of(config.dataDirectory()), config);
    if (node.role() == Role.SHARD) {
      return runPostgres(node);
    }
    if (node.role() == Role.CONTROLLER) {
      Zones.listWarnings(config).forEach(warning -> LOG.warn("{}", warning));
    }
    ReloadableServer server = startServer(config, node);
    closeOnExit(server);
    ConfigWatcher.startWatching(options.getExistingConfigFile(), config, server::reloadConfig);
    LOG.info("Started {}", node.name());
    Thread.sleep(Long.MAX_VALUE);
    return ExitCode.OK;
  }

  private NodeConfig selectNode(ClusterConfig config) throws IOException {
    Role role =
        Arrays.stream(Role.values())
            .filter(
                candidate -> candidate.name().equalsIgnoreCase(roleOrNodeName.replace('-', '_')))
            .findAny()
            .orElse(null);
    if (proxyAddress != null) {
      if (role != Role.PROXY || nodeName != null) {
        throw new IllegalArgumentException("--host needs the role proxy, and no node's name");
      }
      return proxyAddress.createNode(config);
    }
    if (role == null) {
      return config
          .findNode(roleOrNodeName)
          .filter(_ -> nodeName == null)
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "'%s' is not one of the roles %s, or a node's name without --node"
                          .formatted(roleOrNodeName, Arrays.toString(Role.values()))));
    }
    NodeConfig node = config.getNode(nodeName == null ? findOnlyLocalNode(role) : nodeName);
    if (node.role() != role) {
      throw new IllegalArgumentException(
          "node %s has role %s, not %s".formatted(node.name(), node.role(), role));
    }
    return node;
  }

  private ReloadableServer startServer(ClusterConfig config, NodeConfig node) throws Exception {
    Role role = node.role();
    String name = node.name();
    if (role == Role.AGENT || role == Role.PROXY) {
      CompilerPriority.lowerOnSmallHost();
    }
    return switch (role) {
      case AGENT -> startAgent(config, name);
      case PROXY -> ProxyServer.start(config, node);
      case ID_SERVER -> IdServer.start(config, name);
      case METADATA -> MetadataServer.start(config, name);
      case CONTROLLER -> ControllerServer.start(config, options.getExistingConfigFile(), name);
      case SHARD -> throw new IllegalArgumentException("role " + role + " has no Java server");
    };
  }

  private static ReloadableServer startAgent(ClusterConfig config, String name) {
    AgentServer agent = AgentServer.start(config, name);
    AgentContext context = agent.getContext();
    Election fallback =
        ReplicationFallback.joinElection(
            config, config.getNode(name), context.getMetadataStore(), context.getControlClient());
    return new ReloadableServer() {
      @Override
      public void reloadConfig(ClusterConfig newConfig) {
        agent.reloadConfig(newConfig);
      }

      @Override
      public void close() throws InterruptedException {
        fallback.close();
        agent.drainAndClose();
      }
    };
  }

  private String findOnlyLocalNode(Role role) throws IOException {
    List<String> names =
        options.openCluster().getLocalNodes().stream()
            .filter(node -> node.role() == role)
            .map(NodeConfig::name)
            .toList();
    if (names.size() != 1) {
      throw new IllegalArgumentException(
          "this host has %d nodes with role %s %s; run one by its name"
              .formatted(names.size(), role, names));
    }
    return names.getFirst();
  }

  /** Runs PostgreSQL until it exits for another reason than a requested restart. */
  private int runPostgres(NodeConfig node) throws IOException, InterruptedException {
    var current = new AtomicReference<Process>();
    closeOnExit(
        () -> {
          Process process = current.get();
          if (process != null && process.isAlive()) {
            Signals.sendSignal("INT", List.of(process.pid()));
            process.waitFor();
          }
        });
    Path directory = options.readConfig().getNodeDirectory(node.name());
    new PeriodicTask(
            StandbySnapshotCleaner.INTERVAL, () -> StandbySnapshotCleaner.deleteOldFiles(directory))
        .startThread("snapshot-cleaner");
    while (true) {
      ClusterConfig config = options.readConfig();
      Process process = new ShardLauncher(config).prepareProcess(node).inheritIO().start();
      current.set(process);
      RecoveryWatchdog.watchStartup(process, directory);
      while (!process.waitFor(ShutdownWatchdog.POLL_INTERVAL)) {
        ShutdownWatchdog.finishShutdown(process.pid(), directory);
      }
      int exitCode = process.exitValue();
      if (Files.notExists(directory.resolve(RestartRequest.FILE_NAME))
          && Files.notExists(directory.resolve(RecoveryWatchdog.REQUEST_FILE_NAME))) {
        return exitCode;
      }
    }
  }

  private static void closeOnExit(AutoCloseable server) {
    Runnable closeServer =
        () -> {
          try {
            server.close();
          } catch (Exception e) {
            LOG.error("Shutdown failed", e);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(closeServer, "shutdown"));
  }
}
