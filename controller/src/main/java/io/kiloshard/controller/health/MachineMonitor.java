package io.kiloshard.controller.health;

import io.kiloshard.controller.replication.ShardHealth;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.health.MachineReport;
import io.kiloshard.core.health.MachineReport.Sample;
import io.kiloshard.core.health.MachineReport.ShardQueue;
import io.kiloshard.core.health.SlowMachines;
import io.kiloshard.core.health.SlowMachines.Reason;
import io.kiloshard.core.health.Slowness;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the agents' reports for a {@link SlowMachineDetector}, while this controller leads. */
public final class MachineMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(MachineMonitor.class);

  private static final Duration ROUND_INTERVAL = Duration.ofMillis(125);

  /** An agent is asked again in the first round after this time and after its reply. */
  private static final long REPORT_INTERVAL_MILLIS = 450;

  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

  /** Fewer overdue requests can be long queries, or wait for locks. */
  private static final int BACKLOG_REQUEST_COUNT = 8;

  private record QueueHistory(
      ShardQueue queue, long millis, boolean isBacklogged, double statementsPerSecond) {}

  private final ClusterState state;
  private final ControlClient client;
  private final boolean leavesSlowMachines;
  private final Set<String> calledAgents = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> requestMillisByAgent = new HashMap<>();
  private final Map<String, MachineReport> newReports = new ConcurrentHashMap<>();
  private final Map<Integer, QueueHistory> queuesByShard = new HashMap<>();
  private volatile Map<Integer, ShardHealth> healthByShard = Map.of();
  private long evaluationMillis = getMonotonicMillis();

  public MachineMonitor(ClusterConfig config, ClusterState state, ControlClient client) {
    this.state = state;
    this.client = client;
    leavesSlowMachines = config.getBoolean(Setting.LEAVE_SLOW_MACHINES);
  }

  /** May be called on any thread. */
  public ShardHealth getHealth(int shardId) {
    return leavesSlowMachines
        ? healthByShard.getOrDefault(shardId, ShardHealth.UNKNOWN)
        : ShardHealth.UNKNOWN;
  }

  /** Runs until the thread is interrupted. */
  public synchronized void runAsLeader() {
    var detector =
        new SlowMachineDetector(
            getMonotonicMillis(), state.getCachedSlowMachines().reasonsByAgent());
    new PeriodicTask(ROUND_INTERVAL, () -> runRound(detector)).run();
    healthByShard = Map.of();
  }

  private void runRound(SlowMachineDetector detector) {
    List<ShardInfo> shards = state.getCachedTable().map(RoutingTable::shards).orElse(List.of());
    Map<String, Address> agents = new HashMap<>();
    shards.forEach(
        shard -> shard.nodes().forEach(node -> agents.put(node.agentName(), node.agentAddress())));
    boolean hasSeveralHosts = agents.values().stream().map(Address::host).distinct().count() > 1;
    long nowMillis = getMonotonicMillis();
    requestMillisByAgent.values().removeIf(millis -> nowMillis - millis >= REPORT_INTERVAL_MILLIS);
    agents.forEach(
        (agent, address) -> {
          if (agents.size() > 1
              && !requestMillisByAgent.containsKey(agent)
              && calledAgents.add(agent)) {
            requestMillisByAgent.put(agent, nowMillis);
            Thread.startVirtualThread(() -> fetchReport(agent, address, hasSeveralHosts));
          }
        });

    Map<String, MachineReport> reports = Map.copyOf(newReports);
    reports.forEach(newReports::remove);
    if (reports.isEmpty() && nowMillis - evaluationMillis < REPORT_INTERVAL_MILLIS) {
      return;
    }
    evaluationMillis = nowMillis;
    Map<String, Reason> previous = detector.getSlowAgents();
    detector.addReports(
        nowMillis,
        reports.entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().samples())));
    if (!agents.isEmpty()) {
      detector.retainAgents(agents.keySet());
    }
    Map<String, Reason> slowAgents = detector.getSlowAgents();
    logChanges(previous, slowAgents);
    updateHealth(shards, reports, slowAgents.keySet(), detector.findHealthyAgents(nowMillis));
    reports.forEach((agent, report) -> detector.recordBacklog(agent, hasBacklog(report)));
    state.storeSlowMachines(new SlowMachines(detector.getSlowAgents()));
  }

  private boolean hasBacklog(MachineReport report) {
    return report.queuesByShard().keySet().stream()
        .map(queuesByShard::get)
        .anyMatch(queue -> queue != null && queue.isBacklogged());
  }

  private void fetchReport(String agent, Address address, boolean measuresNetwork) {
    try {
      double handshakeMillis = measuresNetwork ? measureHandshakeMillis(address) : 0;
      MachineReport report =
          client.call(
              address.toSocketAddress(),
              MachineReport.METHOD,
              new Empty(),
              MachineReport.class,
              REPORT_TIMEOUT);
      Map<Slowness, Sample> samples = new EnumMap<>(Slowness.class);
      samples.putAll(report.samples());
      samples.computeIfPresent(
          Slowness.NETWORK,
          (_, sample) -> new Sample(handshakeMillis, sample.usage(), sample.resourceId()));
      newReports.put(agent, new MachineReport(samples, report.queuesByShard()));
    } catch (IOException | SqlException e) {
      // Failover handles a machine that does not answer.
    } finally {
      calledAgents.remove(agent);
    }
  }

  /** The peer's kernel completes a handshake, however busy the agent's event loop is. */
  private static double measureHandshakeMillis(Address address) throws IOException {
    InetSocketAddress target = address.toSocketAddress();
    var resolved = new InetSocketAddress(target.getHostString(), target.getPort());
    try (var socket = new Socket()) {
      long startNanos = System.nanoTime();
      socket.connect(resolved, (int) REPORT_TIMEOUT.toMillis());
      return (System.nanoTime() - startNanos) / 1e6;
    }
  }

  private void updateHealth(
      List<ShardInfo> shards,
      Map<String, MachineReport> reports,
      Set<String> slowAgents,
      Set<String> healthyAgents) {
    Map<Integer, ShardHealth> health = new HashMap<>();
    for (ShardInfo shard : shards) {
      MachineReport report = reports.get(shard.getPrimaryNode().agentName());
      if (report != null) {
        updateQueue(shard.id(), report);
      }
      QueueHistory queue = queuesByShard.get(shard.id());
      health.put(
          shard.id(),
          new ShardHealth(
              findNodes(shard, slowAgents),
              findNodes(shard, healthyAgents),
              queue != null && queue.isBacklogged(),
              queue == null ? 0 : queue.statementsPerSecond()));
    }
    queuesByShard.keySet().retainAll(health.keySet());
    healthByShard = health;
  }

  private void updateQueue(int shardId, MachineReport report) {
    ShardQueue queue = report.queuesByShard().get(shardId);
    QueueHistory previous = queuesByShard.remove(shardId);
    if (queue == null) {
      return;
    }
    long nowMillis = getMonotonicMillis();
    ShardQueue earlier = previous == null ? queue : previous.queue();
    long elapsedMillis = previous == null ? 1 : nowMillis - previous.millis();
    queuesByShard.put(
        shardId,
        new QueueHistory(
            queue,
            nowMillis,
            queue.overdueCount() >= BACKLOG_REQUEST_COUNT
                || queue.rejectedCount() > earlier.rejectedCount(),
            Math.max(0, queue.statementCount() - earlier.statementCount()) * 1e3 / elapsedMillis));
  }

  private static Set<String> findNodes(ShardInfo shard, Set<String> agents) {
    return shard.nodes().stream()
        .filter(node -> agents.contains(node.agentName()))
        .map(ShardNode::name)
        .collect(Collectors.toSet());
  }

  private static void logChanges(Map<String, Reason> previous, Map<String, Reason> current) {
    current.forEach(
        (agent, reason) -> {
          if (!previous.containsKey(agent)) {
            LOG.warn("The machine of {} is slow: it {}", agent, reason.formatMessage());
          }
        });
    previous.keySet().stream()
        .filter(agent -> !current.containsKey(agent))
        .forEach(agent -> LOG.info("The machine of {} is no longer slow", agent));
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
