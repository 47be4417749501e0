package io.kiloshard.cli.fault;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.local.NodeProbe;
import io.kiloshard.cli.node.Signals;
import io.kiloshard.controller.ControllerClient;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.clock.ClockFaults;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults of local nodes. A method that injects a fault also ends it. */
final class NodeFaults {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(2);

  /** The minimum age of an old disk. */
  private static final Duration COPY_AGE = Duration.ofSeconds(2);

  /** Runs as the owner of process $0, since PostgreSQL has its own account under root. */
  private static final String SET_FILE_SIZE_LIMIT =
      "exec setpriv $(stat -c '--reuid=%u --regid=%g' /proc/$0) --keep-groups"
          + " prlimit --pid=$0 --fsize=$1:";

  /** Lets the controller notice the previous fault. */
  private static final Duration STATUS_DELAY = Duration.ofSeconds(1);

  private final LocalCluster cluster;

  NodeFaults(LocalCluster cluster) {
    this.cluster = cluster;
  }

  void killNodes(List<NodeConfig> nodes, Duration duration)
      throws IOException, InterruptedException {
    crashNodes(nodes);
    Thread.sleep(duration);
    cluster.startNodes(nodes);
  }

  void stopNode(NodeConfig node, Duration duration) throws IOException, InterruptedException {
    cluster.stopNodes(List.of(node));
    Thread.sleep(duration);
    cluster.startNodes(List.of(node));
  }

  void pauseNode(NodeConfig node, Duration duration) throws InterruptedException {
    signalNode("STOP", node);
    try {
      Thread.sleep(duration);
    } finally {
      signalNode("CONT", node);
    }
  }

  void slowNodes(List<NodeConfig> nodes, Duration duration) throws InterruptedException {
    long endNanos = System.nanoTime() + duration.toNanos();
    Signals.throttleProcesses(
        () -> nodes.stream().flatMap(node -> listPids(cluster, node).stream()).toList(),
        () -> System.nanoTime() - endNanos >= 0);
  }

  /**
   * Restarts {@code node} with a counter of its own if it has none, and then freezes it. An ID
   * server is only paused unless the cluster has enough of them to tolerate that.
   */
  void disturbClock(NodeConfig node, Duration duration, RandomGenerator random)
      throws IOException, InterruptedException {
    ClockFaults clock = ClockFaults.find(cluster.getConfig(), node.name());
    if (clock == null) {
      crashNodes(List.of(node));
      clock = ClockFaults.open(cluster.getConfig(), node.name());
      clock.setDriftPpm(random.nextInt(-500, 500));
      cluster.startNodes(List.of(node));
      waitUntilReady(List.of(node));
    }
    clock.setSampleDelay(Duration.ofNanos(random.nextLong(ClusterClock.MAX_WIDTH_NANOS)));
    signalNode("STOP", node);
    try {
      Thread.sleep(duration);
      int sourceCount = cluster.getConfig().getNodes(Role.ID_SERVER).size();
      if (node.role() != Role.ID_SERVER || ClusterClock.toleratesFrozenSource(sourceCount)) {
        clock.freezeCounter(duration);
      }
    } finally {
      signalNode("CONT", node);
    }
  }

  /**
   * Restarts {@code node} with an old or an empty directory. A shard without a standby cannot catch
   * up, so after {@code duration} it gets its own directory back, as it would from an operator.
   */
  void replaceDisk(NodeConfig node, boolean useOldCopy, Duration duration)
      throws IOException, InterruptedException {
    Path directory = cluster.getConfig().getNodeDirectory(node.name());
    Path oldCopy = directory.resolveSibling(node.name() + ".old");
    Path original = directory.resolveSibling(node.name() + ".original");
    if (useOldCopy) {
      long startNanos = System.nanoTime();
      while (!tryCopyDirectory(node, directory, oldCopy)) {
        waitBeforeRetry(startNanos, node.name() + " is not running");
      }
      Thread.sleep(COPY_AGE);
    }
    waitUntilReplicated(node);
    crashNodes(List.of(node));
    Files.move(directory, original);
    if (useOldCopy) {
      Files.move(oldCopy, directory);
    }
    cluster.startNodes(List.of(node));
    waitUntilRunning(node);
    Thread.sleep(duration);
    if (node.role() == Role.SHARD && !cluster.getConfig().isReplicated(node)) {
      crashNodes(List.of(node));
      DurableFiles.deleteTree(directory);
      Files.move(original, directory);
      cluster.startNodes(List.of(node));
    }
    waitUntilReady(List.of(node));
    waitUntilReplicated(node);
    DurableFiles.deleteTree(original);
  }

  /** Sets the file size limit to 0. Writes then fail with EFBIG, overwrites too, unlike ENOSPC. */
  void failFileWrites(NodeConfig node, Duration duration) throws IOException, InterruptedException {
    setFileSizeLimit(node, "0");
    try {
      Thread.sleep(duration);
    } finally {
      setFileSizeLimit(node, "unlimited");
    }
  }

  /** Returns the pid of the node's process, followed by those of its descendants. */
  static List<Long> listPids(LocalCluster cluster, NodeConfig node) {
    return cluster
        .getRunDirectory()
        .findProcess(node.name())
        .map(process -> Signals.listProcessTree(process.pid()))
        .orElse(List.of());
  }

  void waitUntilReady(List<NodeConfig> nodes) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    List<NodeConfig> unreadyNodes = nodes;
    while (!unreadyNodes.isEmpty()) {
      waitBeforeRetry(startNanos, unreadyNodes.getFirst().name() + " is not ready");
      unreadyNodes = NodeProbe.findUnreadyNodes(cluster.getConfig(), unreadyNodes);
    }
  }

  /** While a shard is degraded, the disk of {@code node} may be its only complete copy. */
  private void waitUntilReplicated(NodeConfig node) throws InterruptedException {
    if (!cluster.getConfig().isReplicated(node)) {
      return;
    }
    String shardName = node.getShardName();
    try (var controller = new ControllerClient(cluster.getConfig(), READINESS_TIMEOUT)) {
      ClusterStatus.Shard shard;
      do {
        Thread.sleep(STATUS_DELAY);
        shard = controller.getStatus().getShard(shardName);
      } while (shard.degraded() || !shard.serving());
    }
  }

  /** Until the process runs, the supervisor may be writing to the node's directory. */
  private void waitUntilRunning(NodeConfig node) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!cluster.isRunning(node)) {
      waitBeforeRetry(startNanos, node.name() + " is not running");
    }
  }

  private static void waitBeforeRetry(long startNanos, String condition)
      throws IOException, InterruptedException {
    if (System.nanoTime() - startNanos > READINESS_TIMEOUT.toNanos()) {
      throw new IOException(condition + " after " + READINESS_TIMEOUT.toSeconds() + " s");
    }
    Thread.sleep(POLL_INTERVAL);
  }

  /**
   * Pauses the node, so that the copy is what a crash would leave. Returns false if no process was
   * paused, because the supervisor then may have renamed {@code source} for a repair.
   */
  private boolean tryCopyDirectory(NodeConfig node, Path source, Path target)
      throws IOException, InterruptedException {
    List<Long> pids = listPids(cluster, node);
    Signals.sendSignal("STOP", pids);
    try {
      // A system call that is in progress completes before its process stops.
      Thread.sleep(POLL_INTERVAL);
      if (pids.isEmpty() || !listPids(cluster, node).contains(pids.getFirst())) {
        return false;
      }
      PostgresInstallation.runToCompletion(
          new ProcessBuilder("cp", "-a", source.toString(), target.toString()), "");
      return true;
    } finally {
      Signals.sendSignal("CONT", pids);
    }
  }

  private void crashNodes(List<NodeConfig> nodes) throws IOException, InterruptedException {
    cluster.markStopped(nodes);
    do {
      nodes.parallelStream().forEach(node -> signalNode("KILL", node));
      Thread.sleep(POLL_INTERVAL);
    } while (nodes.stream().anyMatch(cluster::isRunning));
  }

  private void setFileSizeLimit(NodeConfig node, String softLimit) throws IOException {
    for (long pid : listPids(cluster, node)) {
      try {
        PostgresInstallation.runToCompletion(
            new ProcessBuilder("sh", "-c", SET_FILE_SIZE_LIMIT, Long.toString(pid), softLimit), "");
      } catch (IOException e) {
        if (ProcessHandle.of(pid).isPresent()) {
          throw e;
        }
      }
    }
  }

  private void signalNode(String signal, NodeConfig node) {
    Signals.sendSignal(signal, listPids(cluster, node));
  }
}
