package io.kiloshard.controller.replication;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.replication.RestartRequest;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.Versioned;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real nodes, agents and metadata of one shard. Its methods must not overlap. */
final class PostgresReplicaSet implements ReplicaSet, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresReplicaSet.class);
  private static final Duration LEASE_CALL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration DRAIN_CALL_TIMEOUT = Duration.ofSeconds(15);
  private static final long REPROBE_MILLIS = 50;

  private final ClusterConfig config;
  private final MetadataStore store;
  private final ControlClient client;
  private final AgentMonitor agents;
  private final int timeoutMillis;
  private final Map<String, NodeConnector> connectors = new ConcurrentHashMap<>();
  private final Map<String, String> namesByConnectionString = new HashMap<>();
  private final Map<String, NodeSession> probedSessions = new HashMap<>();
  private ShardInfo shard;
  private long routingVersion = -1;
  private long metadataGeneration;

  PostgresReplicaSet(
      ClusterConfig config,
      MetadataStore store,
      ControlClient client,
      AgentMonitor agents,
      ShardInfo shard) {
    this.config = config;
    this.store = store;
    this.client = client;
    this.agents = agents;
    this.timeoutMillis = config.getInt(Setting.FAILOVER_TIMEOUT_MILLIS);
    this.shard = shard;
    updateShard(shard);
  }

  /** Adopts the shard's entry of {@code table}. An older table could restore a removed node. */
  void updateRoutingTable(RoutingTable table) {
    if (table.version() > routingVersion) {
      routingVersion = table.version();
      table.findShard(shard.id()).ifPresent(this::updateShard);
    }
  }

  private void updateShard(ShardInfo current) {
    for (ShardNode node : shard.nodes()) {
      if (!current.nodes().contains(node)) {
        requireNonNull(connectors.remove(node.name())).close();
        namesByConnectionString.values().remove(node.name());
      }
    }
    shard = current;
    for (ShardNode node : current.nodes()) {
      if (!connectors.containsKey(node.name())) {
        connectors.put(node.name(), new NodeConnector(config, node, timeoutMillis));
        namesByConnectionString.put(
            Replication.formatConnectionString(config, node.address()), node.name());
      }
    }
  }

  /** May overlap with other methods. */
  Future<?> startCheckpoint(String node) {
    return requireNonNull(connectors.get(node)).startCheckpoint();
  }

  @Override
  public long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public Versioned<ReplicationState> readState() {
    store.createRecord(
        Replication.getRecordPath(shard.id()),
        ReplicationState.createInitial(shard.term(), shard.primary()));
    Versioned<ReplicationState> state = ReplicationState.readState(store, shard.id()).orElseThrow();
    store.readRoutingTable().ifPresent(this::updateRoutingTable);
    return state;
  }

  @Override
  public boolean replaceState(ReplicationState state, int expectedVersion) {
    return store.replaceRecord(Replication.getRecordPath(shard.id()), state, expectedVersion);
  }

  @Override
  public long readMetadataGeneration() {
    metadataGeneration = store.readGeneration(Replication.getRecordPath(shard.id()));
    return metadataGeneration;
  }

  @Override
  public boolean removeNode(String node, ReplicationState state, int expectedVersion) {
    return store.replaceRecordAndRoutingTable(
        Replication.getRecordPath(shard.id()),
        state,
        expectedVersion,
        table ->
            table
                .findShard(shard.id())
                .map(stored -> table.withShard(stored.withoutNode(node)))
                .orElse(table));
  }

  @Override
  public void publishPrimary(String node, long term) {
    if (shard.term() < term) {
      store.updateRoutingTable(
          table ->
              table
                  .findShard(shard.id())
                  .filter(stored -> stored.term() < term)
                  .map(stored -> table.withShard(stored.withPrimary(node, term)))
                  .orElse(table));
    }
  }

  @Override
  public long getPublishedTerm() {
    store.readRoutingTable().ifPresent(this::updateRoutingTable);
    return shard.term();
  }

  @Override
  public ShardInfo getCachedShard() {
    return shard;
  }

  @Override
  public Set<String> listNodeNames() {
    return shard.nodes().stream().map(ShardNode::name).collect(Collectors.toSet());
  }

  @Override
  public Set<String> listConfiguredNodeNames() {
    if (shard.state() != ShardInfo.State.CREATING && metadataGeneration == 0) {
      return Set.of();
    }
    return config.getShardNodes(shard.name()).stream()
        .map(NodeConfig::name)
        .collect(Collectors.toSet());
  }

  @Override
  public Map<String, NodeStatus> probeNodes() {
    Map<String, NodeStatus> statuses = new ConcurrentHashMap<>();
    probedSessions.clear();
    connectors.forEach(
        (name, connector) -> {
          NodeSession session = connector.findSession();
          if (session != null) {
            probedSessions.put(name, session);
          }
        });
    var firstProbes = new CountDownLatch(probedSessions.size());
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      probedSessions.forEach(
          (name, session) ->
              executor.execute(
                  () -> probeUntilAllHaveAnswered(name, session, statuses, firstProbes)));
    }
    return statuses;
  }

  @Override
  public long readLastWriter(String node) {
    return getSession(node).readLastWriter();
  }

  @Override
  public boolean isStopped(String node) {
    NodeConnector connector = connectors.get(node);
    return connector != null && connector.isStopped();
  }

  @Override
  public boolean isAgentResponsive(String node) {
    return agents.isResponsive(shard.getNode(node).agentAddress());
  }

  @Override
  public boolean isAgentKnownToRun(String node) {
    return agents.isKnownToRun(shard.getNode(node).agentAddress());
  }

  @Override
  public boolean confirmPrimary(String node) {
    return tryCallAgent(
        node, Replication.CONFIRM_PRIMARY_METHOD, new Replication.Primary(shard.id(), node));
  }

  @Override
  public boolean enableLease(String node) {
    return tryCallAgent(node, Replication.ENABLE_LEASE_METHOD, shard.id());
  }

  private boolean tryCallAgent(String node, String method, Object request) {
    var agent = shard.getNode(node).agentAddress().toSocketAddress();
    return client
        .callAsync(agent, method, request, Empty.class, LEASE_CALL_TIMEOUT)
        .handle((_, failure) -> failure == null)
        .join();
  }

  @Override
  public void drainAgent(String node, boolean isRestart) {
    Replication.drainShard(
        client, shard.getNode(node).agentAddress().toSocketAddress(), shard.id(), isRestart);
  }

  @Override
  public CompletableFuture<Boolean> tryDrainAgent(String node) {
    var agent = shard.getNode(node).agentAddress().toSocketAddress();
    return client.callAsync(
        agent, Replication.TRY_DRAIN_METHOD, shard.id(), Boolean.class, DRAIN_CALL_TIMEOUT);
  }

  @Override
  public void promoteNode(String node) {
    // The first checkpoint after the promotion would remove WAL that the other nodes need.
    retainWal(node);
    getSession(node).promoteServer();
  }

  @Override
  public void requireStandbys(String primary, Set<String> applicationNames) {
    getSession(primary).requireStandbys(applicationNames);
  }

  /**
   * A reload is asynchronous, and backends learn from the checkpointer whether to wait for
   * standbys. A new connection follows the postmaster's reload, and its checkpoint follows the
   * checkpointer's.
   */
  @Override
  public Future<?> confirmRequiredStandbys(String primary) {
    return startCheckpoint(primary);
  }

  @Override
  public void retainWal(String primary) {
    getSession(primary).createSlots(listSlotNames(primary));
  }

  @Override
  public boolean tryReleaseWal(String primary) {
    return getSession(primary).tryDropOtherSlots(listSlotNames(primary));
  }

  @Override
  public void followPrimary(String node, String applicationName, String primary) {
    getSession(node)
        .setParameters(
            Replication.createStreamingParameters(
                config, node, applicationName, shard.getNode(primary).address()));
  }

  @Override
  public void reclaimSlot(String node, String applicationName, String primary) {
    getSession(primary).reclaimSlot(Replication.getSlotName(node), applicationName);
  }

  @Override
  public void restartNode(String node, RestartRequest.Repair repair, String primary) {
    getSession(node)
        .requestRestart(
            new RestartRequest(
                RestartRequest.FORMAT_VERSION, repair, shard.getNode(primary).address()));
  }

  @Override
  public void close() {
    connectors.values().forEach(NodeConnector::close);
  }

  private List<String> listSlotNames(String primary) {
    return shard.nodes().stream()
        .map(ShardNode::name)
        .filter(name -> !name.equals(primary))
        .map(Replication::getSlotName)
        .toList();
  }

  /** A single status would be outdated by the time that the probe of a silent node has failed. */
  private void probeUntilAllHaveAnswered(
      String name,
      NodeSession session,
      Map<String, NodeStatus> statuses,
      CountDownLatch firstProbes) {
    try {
      probeNode(name, session, statuses);
    } finally {
      firstProbes.countDown();
    }
    try {
      while (!session.isClosed() && !firstProbes.await(REPROBE_MILLIS, TimeUnit.MILLISECONDS)) {
        probeNode(name, session, statuses);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void probeNode(String name, NodeSession session, Map<String, NodeStatus> statuses) {
    try {
      statuses.put(
          name, session.readStatus(shard.identity(), this::findUpstreamName, timeoutMillis));
    } catch (SqlException e) {
      statuses.remove(name);
      LOG.warn("Lost the session on {}: {}", name, e.getMessage());
    }
  }

  private String findUpstreamName(String connectionInfo) {
    return namesByConnectionString.entrySet().stream()
        .filter(node -> connectionInfo.startsWith(node.getKey()))
        .map(Map.Entry::getValue)
        .findAny()
        .orElse("");
  }

  private NodeSession getSession(String node) {
    NodeSession session = probedSessions.get(node);
    if (session == null) {
      throw new SqlException(SqlState.UNAVAILABLE, node + " is unreachable");
    }
    return session;
  }
}
