package io.kiloshard.controller.replication;

import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.zone.Zones;
import io.kiloshard.metadata.MetadataStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs one {@link ShardReplicator} for each replicated shard while this controller leads. */
public final class ReplicationManager {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROMOTION_ROUND_INTERVAL = Duration.ofMillis(10);

  private final ClusterConfig config;
  private final MetadataStore store;
  private final ControlClient client;
  private final IntFunction<ShardHealth> healthSource;
  private final Map<Integer, ShardWorker> workers = new ConcurrentHashMap<>();
  private volatile @Nullable RoutingTable routingTable;
  private volatile Zones zones;

  /** {@code healthSource} gets a shard ID. */
  public ReplicationManager(
      ClusterConfig config,
      MetadataStore store,
      ControlClient client,
      IntFunction<ShardHealth> healthSource) {
    this.healthSource = healthSource;
    this.config = config;
    this.store = store;
    this.client = client;
    zones = Zones.from(config);
    store.watchRoutingTable(table -> routingTable = table);
  }

  public void reloadConfig(ClusterConfig newConfig) {
    zones = Zones.from(newConfig);
  }

  /** Runs until the thread is interrupted. */
  public synchronized void runAsLeader() {
    var agents =
        new AgentMonitor(
            client, Duration.ofMillis(config.getLong(Setting.FAILOVER_TIMEOUT_MILLIS)));
    new PeriodicTask(
            AgentMonitor.PING_INTERVAL, () -> assignWorkers(listReplicatedShards(), agents))
        .run();
    assignWorkers(List.of(), agents);
  }

  /** Returns once the change has begun. */
  public Empty changePrimary(PrimaryChange change) throws InterruptedException, ExecutionException {
    getWorker(change.shardId()).changePrimary(change);
    return new Empty();
  }

  public Empty removeStandby(StandbyRemoval removal) {
    getWorker(removal.shardId()).removeStandby(removal.nodeName());
    return new Empty();
  }

  private ShardWorker getWorker(int shardId) {
    ShardWorker worker = workers.get(shardId);
    if (worker == null) {
      throw new SqlException(
          SqlState.UNAVAILABLE, "this controller does not manage the standbys of shard " + shardId);
    }
    return worker;
  }

  private List<ShardInfo> listReplicatedShards() {
    RoutingTable table = routingTable;
    return table == null
        ? List.of()
        : table.shards().stream().filter(ShardInfo::replicated).toList();
  }

  private void assignWorkers(List<ShardInfo> shards, AgentMonitor agents) {
    var obsolete = new HashMap<>(workers);
    for (ShardInfo shard : shards) {
      obsolete.remove(shard.id());
      workers.computeIfAbsent(shard.id(), _ -> new ShardWorker(shard, agents)).shard = shard;
    }
    obsolete.values().forEach(worker -> worker.thread.interrupt());
    workers.keySet().removeAll(obsolete.keySet());
    agents.pingAgents(
        shards.stream()
            .flatMap(shard -> shard.nodes().stream())
            .map(ShardNode::agentAddress)
            .collect(Collectors.toSet()));
  }

  private final class ShardWorker {
    private final PostgresReplicaSet replicas;
    private final ShardReplicator replicator;
    private final Thread thread;
    private volatile ShardInfo shard;

    ShardWorker(ShardInfo shard, AgentMonitor agents) {
      this.shard = shard;
      replicas = new PostgresReplicaSet(config, store, client, agents, shard);
      replicator = new ShardReplicator(replicas, config.getLong(Setting.FAILOVER_TIMEOUT_MILLIS));
      thread =
          Thread.ofVirtual().name(shard.name() + "-replicator").start(this::runUntilInterrupted);
    }

    void changePrimary(PrimaryChange change) throws InterruptedException, ExecutionException {
      String target = change.target();
      if (change.force() && target != null) {
        synchronized (this) {
          replicator.forcePrimary(change.term(), target);
        }
        return;
      }
      // This keeps the shutdown checkpoint, and so the pause of the shard, short.
      replicas.startCheckpoint(shard.primary()).get();
      synchronized (this) {
        replicator.startSwitchover(change.term(), target, change.isRestart());
      }
    }

    synchronized void removeStandby(String name) {
      replicator.removeStandby(name);
    }

    private void runUntilInterrupted() {
      try (replicas) {
        new PeriodicTask(ROUND_INTERVAL, this::runRound).run();
      }
    }

    private synchronized void runRound() throws InterruptedException {
      replicas.updateRoutingTable(Objects.requireNonNull(routingTable));
      replicator.setHealth(healthSource.apply(shard.id()));
      replicator.setZones(zones);
      replicator.runRound();
      while (replicator.isPromoting()) {
        Thread.sleep(PROMOTION_ROUND_INTERVAL);
        replicator.runRound();
      }
    }
  }
}
