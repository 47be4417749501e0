package io.kiloshard.cli.local;

import io.kiloshard.cli.node.JavaLauncher;
import io.kiloshard.cli.node.ShardLauncher;
import io.kiloshard.cli.node.Signals;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;

/** Starts and stops the nodes of one configuration that belong to this host. */
public final class LocalCluster {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  /** Start-up fails when no further node becomes ready for this long. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);

  private static final Duration STALE_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_START_FAILURES = 3;

  /** Each role stops before the roles that it calls. */
  private static final List<List<Role>> STOP_ORDER =
      List.of(
          List.of(Role.PROXY, Role.CONTROLLER),
          List.of(Role.AGENT, Role.ID_SERVER),
          List.of(Role.SHARD, Role.METADATA));

  private final Path configFile;
  private final ClusterConfig config;
  private final RunDirectory runDirectory;
  private final List<NodeConfig> localNodes;

  private LocalCluster(Path configFile, ClusterConfig config) {
    this.configFile = configFile;
    this.config = config;
    this.runDirectory = new RunDirectory(config);
    Map<String, Boolean> isLocalByHost = new HashMap<>();
    this.localNodes =
        config.nodes().stream()
            .filter(node -> isLocalByHost.computeIfAbsent(node.host(), NodeProbe::isLocalHost))
            .toList();
  }

  public static LocalCluster open(Path configFile) throws IOException {
    return new LocalCluster(
        configFile.toAbsolutePath().normalize(), ConfigFile.readConfig(configFile));
  }

  public Path getConfigFile() {
    return configFile;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public RunDirectory getRunDirectory() {
    return runDirectory;
  }

  public List<NodeConfig> getLocalNodes() {
    return localNodes;
  }

  public NodeConfig getLocalNode(String name) {
    NodeConfig node = config.getNode(name);
    if (!localNodes.contains(node)) {
      throw new IllegalArgumentException("node " + name + " runs on another host, " + node.host());
    }
    return node;
  }

  /** Writes {@code newConfig} to the configuration file and returns the cluster that it defines. */
  public LocalCluster updateConfig(ClusterConfig newConfig) throws IOException {
    ConfigFile.writeConfig(configFile, newConfig);
    return new LocalCluster(configFile, newConfig);
  }

  /**
   * Excludes the other commands that add or delete nodes, until the result is closed. The caller
   * must then read the configuration again.
   */
  public Closeable lockTopology() throws IOException {
    return runDirectory.lockTopology();
  }

  public boolean isRunning(NodeConfig node) {
    return runDirectory.findProcess(node.name()).isPresent();
  }

  /** Has the supervisor run {@code nodes}, and starts the supervisor if necessary. */
  public void startNodes(List<NodeConfig> nodes) throws IOException {
    runDirectory.createDirectories();
    List<NodeConfig> shardNodes =
        nodes.stream()
            .filter(node -> node.role() == Role.SHARD && !isRunning(node))
            .filter(node -> !ShardLauncher.isBeingRepaired(config, node))
            .toList();
    if (!shardNodes.isEmpty()) {
      new ShardLauncher(config).createMissingDirectories(shardNodes);
    }
    for (NodeConfig node : nodes) {
      runDirectory.allowLaunch(node.name());
    }
    ProcessBuilder supervisor = JavaLauncher.prepareSupervisorProcess(configFile);
    // A separate session receives no signal from the terminal.
    supervisor.command().addFirst("setsid");
    runDirectory.launchProcess(Supervisor.PROCESS_NAME, supervisor);
  }

  /**
   * Waits until all of {@code nodes} serve, reporting how many do to {@code progressListener}.
   *
   * @throws IOException with the end of a node's log, if it keeps exiting or stays unready
   */
  public void waitUntilReady(List<NodeConfig> nodes, IntConsumer progressListener)
      throws IOException, InterruptedException {
    List<NodeConfig> unreadyNodes = nodes;
    for (long waitedSeconds = 0; waitedSeconds < PROGRESS_TIMEOUT.toSeconds(); ) {
      int readyCount = nodes.size() - unreadyNodes.size();
      List<NodeConfig> remainingNodes =
          waitForNodes(
              unreadyNodes,
              STALE_CHECK_INTERVAL,
              count -> progressListener.accept(readyCount + count));
      if (remainingNodes.isEmpty()) {
        return;
      }
      waitedSeconds =
          STALE_CHECK_INTERVAL.toSeconds()
              + (remainingNodes.equals(unreadyNodes) ? waitedSeconds : 0);
      unreadyNodes = remainingNodes;
      if (unreadyNodes.stream().allMatch(this::refusesStaleDisk)) {
        break;
      }
    }
    String message =
        describeFailure(
            unreadyNodes.getLast().name(),
            "nodes %s are not ready"
                .formatted(unreadyNodes.stream().map(NodeConfig::name).toList()));
    throw unreadyNodes.stream().allMatch(node -> node.role() == Role.AGENT)
        ? new UnservedShardException(message)
        : new IOException(message);
  }

  /** Only an operator can end that state, unless a standby replaces the disk. */
  private boolean refusesStaleDisk(NodeConfig agent) {
    List<NodeConfig> shards = config.getNodes(Role.SHARD);
    return shards.stream()
        .filter(shard -> agent.name().equals(shard.agent()) && shard.standbyOf() == null)
        .filter(shard -> shards.stream().noneMatch(other -> shard.name().equals(other.standbyOf())))
        .anyMatch(shard -> NodeProbe.hasStaleDisk(config, shard));
  }

  /** Returns the nodes that are still unready when none has become ready for {@code timeout}. */
  public List<NodeConfig> waitForNodes(
      List<NodeConfig> nodes, Duration timeout, IntConsumer progressListener)
      throws IOException, InterruptedException {
    List<NodeConfig> pendingNodes = nodes;
    long progressNanos = System.nanoTime();
    while (!pendingNodes.isEmpty() && System.nanoTime() - progressNanos < timeout.toNanos()) {
      Thread.sleep(POLL_INTERVAL.plusMillis(pendingNodes.size()));
      checkStartFailures(pendingNodes);
      List<NodeConfig> unreadyNodes = NodeProbe.findUnreadyNodes(config, pendingNodes);
      if (unreadyNodes.size() < pendingNodes.size()) {
        progressNanos = System.nanoTime();
      }
      pendingNodes = unreadyNodes;
      progressListener.accept(nodes.size() - pendingNodes.size());
    }
    return pendingNodes;
  }

  /** Stops {@code nodes} gracefully and keeps them stopped. */
  public void stopNodes(List<NodeConfig> nodes) throws IOException, InterruptedException {
    markStopped(nodes);
    stopNodeProcesses(nodes);
  }

  /** The supervisor starts {@code node} again even if this command is killed. */
  public void restartNode(NodeConfig node) throws IOException, InterruptedException {
    stopNodeProcesses(List.of(node));
    startNodes(List.of(node));
  }

  private void stopNodeProcesses(List<NodeConfig> nodes) throws InterruptedException {
    for (List<Role> roles : STOP_ORDER) {
      Map<ProcessIdentity, String> signals = new HashMap<>();
      for (NodeConfig node : nodes) {
        if (roles.contains(node.role())) {
          // On SIGTERM, PostgreSQL would wait for its clients to disconnect.
          String signal = node.role() == Role.SHARD ? "INT" : "TERM";
          runDirectory.findProcess(node.name()).ifPresent(process -> signals.put(process, signal));
        }
      }
      stopProcesses(signals);
    }
  }

  /** Stops {@code nodes}, and deletes their directories and their configuration entries. */
  public void deleteNodes(List<NodeConfig> nodes) throws IOException, InterruptedException {
    try (var _ = lockTopology()) {
      stopAndErase(nodes);
      ClusterConfig current = ConfigFile.readConfig(configFile);
      updateConfig(
          current.withNodes(
              current.nodes().stream().filter(node -> !nodes.contains(node)).toList()));
      // Another command can have started a node while it was still configured.
      stopAndErase(nodes);
    }
  }

  /** Stops {@code nodes}, keeps them stopped, and deletes their directories. */
  public void stopAndErase(List<NodeConfig> nodes) throws IOException, InterruptedException {
    stopNodes(nodes);
    for (NodeConfig node : nodes) {
      DurableFiles.deleteTree(config.getNodeDirectory(node.name()));
    }
  }

  /** Keeps the supervisor from starting {@code nodes}, which need not be configured yet. */
  public void markStopped(List<NodeConfig> nodes) throws IOException {
    runDirectory.createDirectories();
    for (NodeConfig node : nodes) {
      runDirectory.markStopped(node.name());
    }
  }

  /** Stops every local node and the supervisor. */
  public void stopCluster() throws IOException, InterruptedException {
    stopNodes(localNodes);
    stopSupervisor();
    // These nodes were deleted from the file, or moved to another host, while they ran.
    stopProcesses(
        runDirectory.listProcesses().stream()
            .collect(Collectors.toMap(process -> process, _ -> "TERM")));
    DurableFiles.deleteTree(config.getSocketDirectory());
  }

  /** Makes this process's build the one that starts nodes. The running nodes are not affected. */
  public void restartSupervisor() throws IOException, InterruptedException {
    stopSupervisor();
    startNodes(List.of());
  }

  private void stopSupervisor() throws InterruptedException {
    var supervisor = runDirectory.findProcess(Supervisor.PROCESS_NAME);
    if (supervisor.isPresent()) {
      stopProcesses(Map.of(supervisor.get(), "TERM"));
    }
  }

  private void checkStartFailures(List<NodeConfig> nodes) throws IOException {
    if (runDirectory.findProcess(Supervisor.PROCESS_NAME).isEmpty()) {
      throw new IOException(describeFailure(Supervisor.PROCESS_NAME, "the supervisor exited"));
    }
    for (NodeConfig node : nodes) {
      if (runDirectory.getFailureCount(node.name()) >= MAX_START_FAILURES) {
        throw new IOException(
            describeFailure(node.name(), "node " + node.name() + " failed to start"));
      }
    }
  }

  private String describeFailure(String name, String message) throws IOException {
    return "%s. End of %s:%n%s"
        .formatted(message, runDirectory.getLogFile(name), runDirectory.readLogTail(name));
  }

  private static void stopProcesses(Map<ProcessIdentity, String> signals)
      throws InterruptedException {
    signals.forEach(
        (process, signal) -> {
          if (process.isPaused()) {
            Signals.signalProcessTree("CONT", process.pid());
          }
          Signals.sendSignal(signal, List.of(process.pid()));
        });
    long startNanos = System.nanoTime();
    for (ProcessIdentity process : signals.keySet()) {
      while (process.isAlive()) {
        if (System.nanoTime() - startNanos > STOP_TIMEOUT.toNanos()) {
          Signals.signalProcessTree("KILL", process.pid());
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }
}
