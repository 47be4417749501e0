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
import io.kiloshard.metadata.MetadataStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/** Runs one {@link ShardReplicator} for each shard with standbys while this controller leads. */
public final class ReplicationManager {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(200);

  private final ClusterConfig config;
  private final MetadataStore store;
  private final ControlClient client;
  private final Map<Integer, ShardWorker> workers = new ConcurrentHashMap<>();
  private volatile List<ShardInfo> replicatedShards = List.of();

  public ReplicationManager(ClusterConfig config, MetadataStore store, ControlClient client) {
    this.config = config;
    this.store = store;
    this.client = client;
    store.watchRoutingTable(this::updateShards);
  }

  /** Runs until the thread is interrupted. */
  public synchronized void runAsLeader() {
    var agents =
        new AgentMonitor(
            client, Duration.ofMillis(config.getLong(Setting.FAILOVER_TIMEOUT_MILLIS)));
    new PeriodicTask(AgentMonitor.PING_INTERVAL, () -> assignWorkers(replicatedShards, agents))
        .run();
    assignWorkers(List.of(), agents);
  }

  /** Returns once the change has begun. */
  public Empty changePrimary(PrimaryChange change) throws InterruptedException, ExecutionException {
    ShardWorker worker = workers.get(change.shardId());
    if (worker == null) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "this controller does not manage the standbys of shard " + change.shardId());
    }
    worker.changePrimary(change);
    return new Empty();
  }

  private void updateShards(RoutingTable table) {
    replicatedShards = table.shards().stream().filter(shard -> shard.nodes().size() > 1).toList();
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
        replicator.startSwitchover(change.term(), target);
      }
    }

    private void runUntilInterrupted() {
      try (replicas) {
        new PeriodicTask(ROUND_INTERVAL, this::runRound).run();
      }
    }

    private synchronized void runRound() {
      replicas.updateShard(shard);
      replicator.runRound();
    }
  }
}
