package io.kiloshard.cli.local;

import io.kiloshard.cli.node.JavaLauncher;
import io.kiloshard.cli.node.RecoveryWatchdog;
import io.kiloshard.cli.node.ShardLauncher;
import io.kiloshard.cli.node.ShutdownWatchdog;
import io.kiloshard.cli.node.StandbySnapshotCleaner;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.BackgroundCpus;
import io.kiloshard.core.cpu.CpuAffinity;
import io.kiloshard.core.cpu.LoopPinner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every node of this host running unless it is marked as stopped. It follows changes to the
 * configuration file and adopts the processes of an earlier supervisor.
 */
public final class Supervisor {
  /** The name of its pid and log files, which is not a valid node name. */
  static final String PROCESS_NAME = "_supervisor";

  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration LOG_ROTATION_INTERVAL = Duration.ofSeconds(10);
  private static final Duration AFFINITY_INTERVAL = Duration.ofMillis(500);
  private static final Duration STABLE_UPTIME = Duration.ofSeconds(30);
  private static final int MAX_BACKOFF_INTERVALS = 20;
  private static final int MIN_CONCURRENT_PROXY_STARTS = 8;

  private final Map<String, Thread> nodeThreads = new HashMap<>();
  private final StartLimiter proxyStarts =
      new StartLimiter(
          Math.max(MIN_CONCURRENT_PROXY_STARTS, Runtime.getRuntime().availableProcessors()));
  private final RunDirectory runDirectory;
  private volatile LocalCluster cluster;
  private BitSet shardCpus = new BitSet();
  private FileTime configModificationTime = FileTime.fromMillis(0);

  public Supervisor(LocalCluster cluster) {
    this.cluster = cluster;
    this.runDirectory = cluster.getRunDirectory();
  }

  /** Runs until the process is terminated or the data directory is deleted. */
  public void superviseNodes() throws InterruptedException {
    new PeriodicTask(LOG_ROTATION_INTERVAL, runDirectory::rotateLogs).startThread("log-rotation");
    new PeriodicTask(ShutdownWatchdog.POLL_INTERVAL, this::finishShutdowns)
        .startThread("shutdown-watchdog");
    new PeriodicTask(StandbySnapshotCleaner.INTERVAL, this::deleteOldSnapshotFiles)
        .startThread("snapshot-cleaner");
    if (cluster.getConfig().getBoolean(Setting.PIN_BUSY_EVENT_LOOPS)
        && LoopPinner.isHostSuitable()) {
      new PeriodicTask(AFFINITY_INTERVAL, this::assignShardCpus).startThread("shard-affinity");
    }
    while (Files.exists(Path.of(cluster.getConfig().dataDirectory()))) {
      reloadConfig();
      nodeThreads.values().removeIf(thread -> !thread.isAlive());
      for (NodeConfig node : cluster.getLocalNodes()) {
        nodeThreads.computeIfAbsent(
            node.name(), name -> Thread.ofVirtual().name(name).start(() -> superviseNode(name)));
      }
      Thread.sleep(POLL_INTERVAL);
    }
    // The pid files are gone, so no command could stop the nodes any more.
    ProcessHandle.current().children().forEach(ProcessHandle::destroy);
  }

  private void deleteOldSnapshotFiles() throws IOException {
    ClusterConfig config = cluster.getConfig();
    for (NodeConfig node : cluster.getLocalNodes()) {
      if (node.role() == Role.SHARD && config.isReplicated(node)) {
        StandbySnapshotCleaner.deleteOldFiles(config.getNodeDirectory(node.name()));
      }
    }
  }

  private void finishShutdowns() {
    for (NodeConfig node : cluster.getLocalNodes()) {
      if (node.role() == Role.SHARD) {
        runDirectory
            .findProcess(node.name())
            .ifPresent(
                server ->
                    ShutdownWatchdog.finishShutdown(
                        server.pid(), cluster.getConfig().getNodeDirectory(node.name())));
      }
    }
  }

  /** Autovacuum workers inherit these CPUs. Agents give backends those of the server's parent. */
  private void assignShardCpus() {
    BitSet cpus = BackgroundCpus.findCpus();
    if (!cpus.equals(shardCpus)) {
      shardCpus = cpus;
      cluster.getLocalNodes().stream()
          .filter(node -> node.role() == Role.SHARD)
          .flatMap(node -> runDirectory.findProcess(node.name()).stream())
          .forEach(
              server ->
                  CpuAffinity.setCpus(
                      (int) server.pid(), isAdopted(server) ? CpuAffinity.getProcessCpus() : cpus));
    }
  }

  private static boolean isAdopted(ProcessIdentity process) {
    return !ProcessHandle.of(process.pid())
        .flatMap(ProcessHandle::parent)
        .equals(Optional.of(ProcessHandle.current()));
  }

  private void reloadConfig() {
    try {
      FileTime modificationTime = Files.getLastModifiedTime(cluster.getConfigFile());
      if (!modificationTime.equals(configModificationTime)) {
        configModificationTime = modificationTime;
        cluster = LocalCluster.open(cluster.getConfigFile());
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Keeping the previous configuration: {}", e.toString());
    }
  }

  private void superviseNode(String name) {
    try {
      while (cluster.getConfig().findNode(name).isPresent()) {
        if (!runDirectory.isStopped(name) && runDirectory.findProcess(name).isEmpty()) {
          runNodeWithBackoff(name);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (IOException | InterruptedException e) {
      LOG.error("Supervision of {} failed: {}", name, e.toString());
    }
  }

  private void runNodeWithBackoff(String name) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    String cause;
    try {
      Optional<Process> process = launchNode(cluster.getConfig().getNode(name));
      if (process.isEmpty()) {
        return;
      }
      if (cluster.getConfig().getNode(name).role() == Role.SHARD) {
        RecoveryWatchdog.watchStartup(process.get(), cluster.getConfig().getNodeDirectory(name));
      }
      cause = "exited with code " + process.get().waitFor();
    } catch (IOException | RuntimeException e) {
      cause = "could not be started: " + e;
    }
    if (!runDirectory.isStopped(name)) {
      LOG.warn("Node {} {}", name, cause);
      boolean wasStable = System.nanoTime() - startNanos > STABLE_UPTIME.toNanos();
      int previousFailureCount = wasStable ? 0 : runDirectory.getFailureCount(name);
      int intervalCount = Math.min(2 * previousFailureCount, MAX_BACKOFF_INTERVALS);
      try {
        runDirectory.recordFailure(name, previousFailureCount + 1, "Node " + name + " " + cause);
      } catch (IOException e) {
        LOG.warn("Cannot record the failure of {}: {}", name, e.toString());
        intervalCount = MAX_BACKOFF_INTERVALS;
      }
      Thread.sleep(POLL_INTERVAL.multipliedBy(intervalCount));
    }
  }

  private Optional<Process> launchNode(NodeConfig node) throws IOException, InterruptedException {
    StartLimiter.Launcher launcher =
        () -> runDirectory.launchProcess(node.name(), prepareProcess(cluster, node.name()));
    return node.role() == Role.PROXY
        ? proxyStarts.startProcess(launcher, node.getRpcAddress())
        : launcher.launchProcess();
  }

  private static ProcessBuilder prepareProcess(LocalCluster cluster, String name)
      throws IOException {
    NodeConfig node = cluster.getConfig().getNode(name);
    ProcessBuilder process =
        node.role() == Role.SHARD
            ? new ShardLauncher(cluster.getConfig()).prepareProcess(node)
            : JavaLauncher.prepareNodeProcess(cluster.getConfigFile(), cluster.getConfig(), node);
    process.command().addAll(0, getSchedulingPrefix(cluster.getConfig(), node));
    return process;
  }

  /** Returns a command prefix that keeps backends from starving the event loops. */
  private static List<String> getSchedulingPrefix(ClusterConfig config, NodeConfig node) {
    if (node.role() != Role.SHARD) {
      // Linux divides the CPUs equally among sessions, and each backend is a session of its own.
      return List.of("setsid");
    }
    return config.getBoolean(Setting.SHARD_BATCH_SCHEDULING)
        ? List.of("sh", "-c", "chrt --batch --pid 0 $$; exec \"$@\"", "sh")
        : List.of();
  }
}
