package io.kiloshard.cli.fault;

import io.kiloshard.bench.verify.FaultSource;
import io.kiloshard.bench.verify.VerificationReport;
import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Injects seeded random faults into a local cluster, two at a time, while its topology changes. The
 * seed fixes the random draws; their interleaving depends on timing.
 */
public final class FaultInjector implements FaultSource {
  private static final int CONCURRENT_FAULT_COUNT = 2;
  private static final int CONCURRENT_MOVE_COUNT = 2;
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(4);

  /** Most such faults must outlast their detection. */
  private static final Duration MIN_SLOW_DURATION = Duration.ofSeconds(3);

  private final Path configFile;
  private final Set<FaultKind> kinds;
  private final List<Role> roles;
  private final SplittableRandom seedRandom;
  private final Consumer<String> log;
  private final TopologyChanges topologyChanges;
  private final Map<NodeConfig, FaultKind> faultyNodes = new ConcurrentHashMap<>();

  /**
   * A restart of the whole cluster takes every permit. So does the disk loss of a replicated shard,
   * since a second fault could leave that disk as the only current copy.
   */
  private final Semaphore faultPermits = new Semaphore(CONCURRENT_FAULT_COUNT, true);

  /** The promises assume that the other copies of a lost disk's data survive. */
  private final Lock diskLossLock = new ReentrantLock();

  private volatile long deadlineNanos;

  /**
   * Creates an injector.
   *
   * @param roles the roles of the nodes that fail; a repeated role is drawn more often
   * @param commandRunner runs a command on the cluster, and returns whether it succeeded
   */
  public FaultInjector(
      Path configFile,
      Set<FaultKind> kinds,
      List<Role> roles,
      SplittableRandom seedRandom,
      Predicate<List<String>> commandRunner,
      Consumer<String> log)
      throws IOException {
    if (kinds.contains(FaultKind.PARTITION)) {
      NetworkPartition.checkPrivateNamespace();
    }
    this.configFile = configFile;
    this.kinds = kinds;
    this.roles = roles;
    this.seedRandom = seedRandom;
    this.log = log;
    topologyChanges = new TopologyChanges(commandRunner);
  }

  @Override
  public void injectFaults(Duration duration, VerificationReport report)
      throws IOException, InterruptedException {
    deadlineNanos = System.nanoTime() + duration.toNanos();
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Callable<Boolean>> tasks = createTasks(LocalCluster.open(configFile), report);
      var results =
          new ArrayList<>(
              executor.invokeAll(
                  tasks, duration.plus(COMPLETION_TIMEOUT).toNanos(), TimeUnit.NANOSECONDS));
      // A failed task explains why the others timed out, so it is reported first.
      results.sort(Comparator.comparing(Future::isCancelled));
      for (Future<Boolean> result : results) {
        result.get();
      }
    } catch (CancellationException e) {
      throw new IOException(
          "a command still runs " + COMPLETION_TIMEOUT.toSeconds() + " s after the round", e);
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      executor.shutdownNow();
    }
  }

  private List<Callable<Boolean>> createTasks(LocalCluster cluster, VerificationReport report) {
    var tasks = new ArrayList<Callable<Boolean>>();
    var nodes = new ArrayList<>(cluster.getLocalNodes());
    if (kinds.contains(FaultKind.RESIZE)) {
      if (topologyChanges.hasExtraShard()) {
        String shardName = drawShardName(nodes, seedRandom);
        nodes.removeAll(cluster.getConfig().getShardNodes(shardName));
        tasks.add(() -> topologyChanges.removeShard(shardName, report));
      } else {
        tasks.add(() -> topologyChanges.addShard(report));
      }
    }
    for (int index = 0; index < CONCURRENT_MOVE_COUNT && kinds.contains(FaultKind.MOVE); index++) {
      SplittableRandom random = seedRandom.split();
      tasks.add(
          repeatUntilDeadline(
              () ->
                  topologyChanges.moveBusyBucket(
                      cluster.getConfig(), drawShardName(nodes, random), random, report)));
    }
    if (kinds.contains(FaultKind.SWITCHOVER)) {
      SplittableRandom random = seedRandom.split();
      tasks.add(
          repeatUntilDeadline(
              () -> {
                Thread.sleep(random.nextInt(5000, 15_000));
                diskLossLock.lockInterruptibly();
                try {
                  return topologyChanges.switchPrimary(
                      cluster.getConfig(), drawShardName(nodes, random), report);
                } finally {
                  diskLossLock.unlock();
                }
              }));
    }
    if (kinds.contains(FaultKind.PLACEMENT)) {
      SplittableRandom random = seedRandom.split();
      tasks.add(
          repeatUntilDeadline(
              () -> topologyChanges.changePlacement(cluster.getConfig(), random, report)));
    }
    List<FaultKind> nodeKinds =
        kinds.stream()
            .filter(kind -> !kind.isTopologyChange())
            .sorted()
            .flatMap(kind -> Collections.nCopies(kind.getWeight(), kind).stream())
            .toList();
    for (int index = 0; index < CONCURRENT_FAULT_COUNT && !nodeKinds.isEmpty(); index++) {
      SplittableRandom random = seedRandom.split();
      tasks.add(
          repeatUntilDeadline(
              () -> {
                Thread.sleep(random.nextInt(500, 5000));
                return injectFault(cluster, drawElement(nodeKinds, random), nodes, random, report);
              }));
    }
    return tasks;
  }

  private Callable<Boolean> repeatUntilDeadline(Callable<Boolean> step) {
    return () -> {
      boolean hasSucceeded = false;
      while (System.nanoTime() - deadlineNanos < 0) {
        hasSucceeded |= step.call();
      }
      return hasSucceeded;
    };
  }

  /** Returns false if the drawn fault applies to no role, or its node already has a fault. */
  private boolean injectFault(
      LocalCluster cluster,
      FaultKind kind,
      List<NodeConfig> nodes,
      RandomGenerator random,
      VerificationReport report)
      throws IOException, InterruptedException {
    List<Role> eligibleRoles = roles.stream().filter(kind::appliesTo).toList();
    if (eligibleRoles.isEmpty()) {
      return false;
    }
    Role role = drawElement(eligibleRoles, random);
    NodeConfig node =
        drawElement(nodes.stream().filter(candidate -> candidate.role() == role).toList(), random);
    // Log-uniform from 0.2 s to 15 s, so that faults end both before and after each timeout.
    Duration duration =
        Duration.ofMillis((long) (200 * Math.pow(75, random.nextDouble())))
            .plus(kind == FaultKind.SLOW ? MIN_SLOW_DURATION : Duration.ZERO);
    var direction = drawElement(List.of(NetworkPartition.Direction.values()), random);
    List<NodeConfig> targets =
        kind == FaultKind.SLOW ? listMachineNodes(node, nodes) : List.of(node);
    if (!reserveNodes(targets, kind)) {
      return false;
    }
    boolean isClusterWide = kind == FaultKind.CLUSTER_RESTART;
    var faults = new NodeFaults(cluster);
    int permitCount =
        isClusterWide || kind.losesDisk() && cluster.getConfig().isReplicated(node)
            ? CONCURRENT_FAULT_COUNT
            : 1;
    faultPermits.acquire(permitCount);
    try {
      String description =
          kind
              + (isClusterWide ? "" : " " + node.name())
              + (kind == FaultKind.PARTITION ? " " + direction : "");
      log.accept(description + " for " + duration.toMillis() + " ms");
      switch (kind) {
        case KILL -> faults.killNodes(List.of(node), duration);
        case STOP -> faults.stopNode(node, duration);
        case PAUSE -> faults.pauseNode(node, duration);
        case SLOW -> faults.slowNodes(targets, duration);
        case CLOCK -> faults.disturbClock(node, duration, random);
        case PARTITION -> NetworkPartition.isolateNode(cluster, node, direction, duration);
        case FULL_DISK -> faults.failFileWrites(node, duration);
        case OLD_DISK, EMPTY_DISK -> replaceDisk(faults, node, kind, duration);
        case CLUSTER_RESTART -> faults.killNodes(nodes, duration);
        case MOVE, RESIZE, SWITCHOVER, PLACEMENT ->
            throw new IllegalArgumentException(kind + " is not a node fault");
      }
      faults.waitUntilReady(isClusterWide ? nodes : targets);
      log.accept("recovered from " + description);
      report.addFault(isClusterWide ? kind.toString() : kind + " " + role);
      return true;
    } finally {
      faultPermits.release(permitCount);
      targets.forEach(faultyNodes::remove);
    }
  }

  private static List<NodeConfig> listMachineNodes(NodeConfig node, List<NodeConfig> nodes) {
    String name = Objects.requireNonNullElse(node.agent(), node.name());
    return nodes.stream()
        .filter(other -> name.equals(other.name()) || name.equals(other.agent()))
        .toList();
  }

  private synchronized boolean reserveNodes(List<NodeConfig> nodes, FaultKind kind) {
    if (nodes.stream().anyMatch(node -> hasConflict(node, kind))) {
      return false;
    }
    nodes.forEach(node -> faultyNodes.put(node, kind));
    return true;
  }

  /**
   * A lost disk of a shard node overlaps with no other fault of the same shard, and one counter
   * freezes at a time.
   */
  private boolean hasConflict(NodeConfig node, FaultKind kind) {
    boolean conflicts =
        faultyNodes.entrySet().stream()
            .anyMatch(
                other ->
                    other.getKey().getShardName().equals(node.getShardName())
                        && (kind.losesDisk() || other.getValue().losesDisk()));
    conflicts |= kind == FaultKind.CLOCK && faultyNodes.containsValue(kind);
    return conflicts || faultyNodes.containsKey(node);
  }

  private void replaceDisk(NodeFaults faults, NodeConfig node, FaultKind kind, Duration duration)
      throws IOException, InterruptedException {
    diskLossLock.lockInterruptibly();
    try {
      faults.replaceDisk(node, kind == FaultKind.OLD_DISK, duration);
    } finally {
      diskLossLock.unlock();
    }
  }

  private static String drawShardName(List<NodeConfig> nodes, RandomGenerator random) {
    return drawElement(
            nodes.stream()
                .filter(node -> node.role() == Role.SHARD && node.standbyOf() == null)
                .toList(),
            random)
        .name();
  }

  private static <T> T drawElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
