package io.kiloshard.agent.runtime;

import io.kiloshard.core.clock.AgentClock;
import io.kiloshard.core.clock.ClusterClock;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.UserConfig;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.health.SlowMachines;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.shard.SpoolFile;
import io.kiloshard.metadata.MetadataStore;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the shards of one agent process share. Thread-safe. */
public final class AgentContext {
  /** Prepares a shard before it serves. It may block; an exception restarts the activation. */
  @FunctionalInterface
  public interface ActivationHook {
    void prepareShard(ShardRuntime runtime) throws SQLException;
  }

  /** Reads from a server that cannot be activated because its disk is stale, empty or foreign. */
  @FunctionalInterface
  public interface RefusalHook {
    void inspectDisk(ShardInfo shard, Connection connection) throws SQLException;
  }

  private static final long MAX_SPOOL_BYTES = 16L << 30;

  private final ClusterConfig config;
  private volatile ClusterConfig roleConfig;
  private volatile ClusterConfig reloadedConfig;
  private final String name;
  private final List<EventLoop> eventLoops;
  private final ClusterClock clusterClock;
  private final List<AgentClock> loopClocks;
  private final ControlClient controlClient;
  private final MetadataStore metadataStore;
  private final MeterRegistry meterRegistry;
  private final SpoolFile.Storage spoolStorage;
  private final AtomicLongArray cacheRequestCounts = new AtomicLongArray(Buckets.COUNT);
  private final ControlMethods controlMethods = new ControlMethods();
  private final PartnerCounters partnerCounters = new PartnerCounters();
  private final List<ActivationHook> activationHooks = new CopyOnWriteArrayList<>();
  private final Map<Integer, ShardRuntime> activeShards = new ConcurrentHashMap<>();
  private final List<Runnable> routingListeners = new ArrayList<>();
  private volatile RoutingTable routingTable;
  private volatile SlowMachines slowMachines = SlowMachines.NONE;
  private volatile RefusalHook refusalHook = (_, _) -> {};

  public AgentContext(
      ClusterConfig config,
      String name,
      List<EventLoop> eventLoops,
      ClusterClock clusterClock,
      ControlClient controlClient,
      MetadataStore metadataStore,
      MeterRegistry meterRegistry) {
    this.config = config;
    roleConfig = config;
    reloadedConfig = config;
    this.name = name;
    this.eventLoops = eventLoops;
    this.clusterClock = clusterClock;
    loopClocks = eventLoops.stream().map(_ -> new AgentClock(clusterClock)).toList();
    this.controlClient = controlClient;
    this.metadataStore = metadataStore;
    this.meterRegistry = meterRegistry;
    spoolStorage =
        new SpoolFile.Storage(config.getNodeDirectory(name), new AtomicLong(MAX_SPOOL_BYTES));
    routingTable = config.createInitialRoutingTable();
  }

  /**
   * Returns the configuration with every user since this agent's start, in the order of their
   * addition. A removed one keeps its role, because the nodes' own statements may run as that user.
   */
  public ClusterConfig getRoleConfig() {
    return roleConfig;
  }

  /** Returns the configuration with the nodes and extensions that the file has now. */
  public ClusterConfig getReloadedConfig() {
    return reloadedConfig;
  }

  public synchronized void reloadConfig(ClusterConfig newConfig) {
    reloadedConfig = newConfig;
    List<UserConfig> users = newConfig.users();
    ClusterConfig known = roleConfig;
    roleConfig =
        known.withUsers(
            Stream.concat(
                    known.users().stream(),
                    users.stream().filter(user -> known.findUser(user.name()).isEmpty()))
                .toList());
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public String getName() {
    return name;
  }

  public List<EventLoop> getEventLoops() {
    return eventLoops;
  }

  /** Returns the event loop that owns {@code shardId}. */
  public EventLoop getEventLoop(int shardId) {
    return eventLoops.get(LoopAddress.findLoopIndex(shardId, eventLoops.size()));
  }

  public ClusterClock getClusterClock() {
    return clusterClock;
  }

  /** Returns the clock that only {@code loop} may use. */
  public AgentClock getClock(EventLoop loop) {
    return loopClocks.get(eventLoops.indexOf(loop));
  }

  public ControlMethods getControlMethods() {
    return controlMethods;
  }

  /**
   * Counts the shared cache's pages and changes, by the bucket whose owner caches their listing.
   */
  public AtomicLongArray getCacheRequestCounts() {
    return cacheRequestCounts;
  }

  public PartnerCounters getPartnerCounters() {
    return partnerCounters;
  }

  public ControlClient getControlClient() {
    return controlClient;
  }

  public MetadataStore getMetadataStore() {
    return metadataStore;
  }

  /** Returns the disk space for rows that PostgreSQL has sent, and no proxy has fetched yet. */
  public SpoolFile.Storage getSpoolStorage() {
    return spoolStorage;
  }

  public void updateSlowMachines(SlowMachines machines) {
    slowMachines = machines;
  }

  public SlowMachines getSlowMachines() {
    return slowMachines;
  }

  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  /** Returns the newest routing table that this agent has seen. */
  public RoutingTable getRoutingTable() {
    return routingTable;
  }

  /** Adopts {@code table} unless a newer version is known. */
  public synchronized void updateRoutingTable(RoutingTable table) {
    if (table.version() >= routingTable.version()) {
      routingTable = table;
      routingListeners.forEach(Runnable::run);
    }
  }

  /** Runs {@code listener} now and after each routing change. It must not block. */
  public synchronized void watchRoutingTable(Runnable listener) {
    routingListeners.add(listener);
    listener.run();
  }

  /** Returns the runtime of a shard that is being served, or fails with 53000. */
  public ShardRuntime getShard(int shardId) {
    ShardRuntime runtime = findShard(shardId);
    if (runtime == null) {
      throw new SqlException(SqlState.UNAVAILABLE, name + " is not serving shard " + shardId);
    }
    return runtime;
  }

  public @Nullable ShardRuntime findShard(int shardId) {
    ShardRuntime runtime = activeShards.get(shardId);
    return runtime != null && runtime.isOpen() ? runtime : null;
  }

  public int countShards() {
    return activeShards.size();
  }

  public List<ShardRuntime> listShards() {
    return activeShards.values().stream().filter(ShardRuntime::isOpen).toList();
  }

  /** Adds a hook. Hooks run in the order of registration, once for each runtime. */
  public void addActivationHook(ActivationHook hook) {
    activationHooks.add(hook);
  }

  public RefusalHook getRefusalHook() {
    return refusalHook;
  }

  public void setRefusalHook(RefusalHook hook) {
    refusalHook = hook;
  }

  /** Runs the activation hooks, then serves the shard until {@code runtime} closes. */
  public void activateShard(ShardRuntime runtime) throws SQLException {
    for (ActivationHook hook : activationHooks) {
      hook.prepareShard(runtime);
    }
    activeShards.put(runtime.getShardId(), runtime);
    runtime.addCloseHook(() -> activeShards.remove(runtime.getShardId(), runtime));
  }

  /**
   * Returns the address of the agent that serves {@code shardId}, according to the routing table.
   */
  public InetSocketAddress getAgentAddress(int shardId) {
    return getRoutingTable()
        .findShard(shardId)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNAVAILABLE, "shard " + shardId + " is not in the routing table"))
        .getPrimaryNode()
        .agentAddress()
        .toSocketAddress();
  }
}
