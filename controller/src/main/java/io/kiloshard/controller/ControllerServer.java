package io.kiloshard.controller;

import io.kiloshard.controller.admin.AdminService;
import io.kiloshard.controller.backup.BackupService;
import io.kiloshard.controller.backup.RestoredState;
import io.kiloshard.controller.health.MachineMonitor;
import io.kiloshard.controller.move.MoveScheduler;
import io.kiloshard.controller.placement.LoadMonitor;
import io.kiloshard.controller.redistribution.PlacementRunner;
import io.kiloshard.controller.replication.PrimaryChange;
import io.kiloshard.controller.replication.ReplicationManager;
import io.kiloshard.controller.replication.StandbyRemoval;
import io.kiloshard.controller.shard.ShardLifecycle;
import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.controller.state.RecordCopy;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.controller.status.StatusCollector;
import io.kiloshard.controller.status.StatusPage;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.ReloadableServer;
import io.kiloshard.core.metrics.MetricsServer;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.kiloshard.metadata.Election;
import io.kiloshard.metadata.MetadataStore;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The controller role. Every controller serves the admin API; the elected one carries out jobs. */
public final class ControllerServer implements ReloadableServer {
  static final String ELECTION_NAME = "controller";

  private static final Duration ROUND_INTERVAL = Duration.ofMillis(50);

  /** While a drained shard deletes its rows, each check fetches the reports of all shards. */
  private static final Duration REMOVAL_INTERVAL = Duration.ofMillis(500);

  private static final Duration RECORD_SAVE_INTERVAL = Duration.ofSeconds(1);

  private final EventLoopGroup group = Transport.createEventLoopGroup("controller", 1);
  private final ControlMethods methods = new ControlMethods();
  private final ClusterConfig config;
  private final MetricsServer metrics;
  private final MetadataStore store;
  private final ControlClient client;
  private final ClusterState state;
  private final MachineMonitor machines;
  private final ReplicationManager replication;
  private final LoadMonitor loadMonitor;
  private final Thread loadSampler;
  private final RecordCopy<RoutingTable> tableCopy;
  private final Thread recordSaver;
  private final BackupService backups;
  private @Nullable Election election;

  private ControllerServer(ClusterConfig config, Path configFile, String nodeName) {
    this.config = config;
    metrics = MetricsServer.start(config, nodeName);
    store = MetadataStore.connect(config);
    client = new ControlClient(RpcSecurity.from(config));
    state = new ClusterState(store);
    loadMonitor = new LoadMonitor(state, new AgentClient(client));
    loadSampler =
        new PeriodicTask(LoadMonitor.SAMPLE_INTERVAL, loadMonitor::sampleLoad)
            .startThread("load-sampler");
    // A table that was created from the configuration lacks the IDs of added or removed shards.
    tableCopy =
        new RecordCopy<>(
            config.getNodeDirectory(nodeName),
            "routing-table.json",
            RoutingTable.class,
            (saved, stored) -> saved.nextShardId() > stored.nextShardId() ? saved : stored);
    machines = new MachineMonitor(config, state, client);
    replication = new ReplicationManager(config, store, client, machines::getHealth);
    backups =
        new BackupService(config, configFile, nodeName, store, state, new AgentClient(client));
    recordSaver =
        new PeriodicTask(RECORD_SAVE_INTERVAL, this::saveRecords).startThread("record-saver");
  }

  public static ControllerServer start(ClusterConfig config, Path configFile, String nodeName) {
    var server = new ControllerServer(config, configFile, nodeName);
    try {
      server.startServing(config.getNode(nodeName));
      return server;
    } catch (RuntimeException e) {
      server.close();
      throw e;
    }
  }

  @Override
  public void reloadConfig(ClusterConfig newConfig) {
    metrics.reloadConfig(newConfig);
    replication.reloadConfig(newConfig);
  }

  @Override
  public void close() {
    loadSampler.interrupt();
    recordSaver.interrupt();
    saveRecords();
    Transport.stopEventLoopGroup(group);
    if (election != null) {
      election.close();
    }
    store.close();
    client.close();
    metrics.close();
  }

  private void startServing(NodeConfig node) {
    var agents = new AgentClient(client);
    var collector = new StatusCollector(state, agents, loadMonitor);
    StatusPage.install(metrics, state, agents, collector);
    methods.registerMethod(ClusterStatus.METHOD, Empty.class, _ -> collector.collectStatus());
    methods.registerMethod(PrimaryChange.METHOD, PrimaryChange.class, replication::changePrimary);
    methods.registerMethod(StandbyRemoval.METHOD, StandbyRemoval.class, replication::removeStandby);
    new AdminService(state, loadMonitor).registerMethods(methods);
    backups.install(methods, metrics.getRegistry());
    RpcServer.start(
        group, node.getListenAddress(node.rpcPort()), RpcSecurity.from(config), methods);
    // This process owns the address now, so any other candidate with it has exited.
    election =
        store.joinElection(
            ELECTION_NAME, node.host() + ":" + node.rpcPort(), () -> runAsLeader(node.name()));
    metrics.setReadinessCheck(
        () -> state.getCachedTable().filter(ClusterState::isFounded).isPresent());
  }

  private void saveRecords() {
    state.getCachedTable().filter(ClusterState::isFounded).ifPresent(tableCopy::saveValue);
    backups.saveRecords();
  }

  private Thread startJob(String name, Duration interval, Runnable step) {
    return new PeriodicTask(interval, () -> state.runJobStep(name, step)).startThread(name);
  }

  /** Runs the leader's tasks until this thread is interrupted. */
  private void runAsLeader(String nodeName) throws InterruptedException {
    RestoredState.createRecords(config, nodeName, state, tableCopy);
    var agents = new AgentClient(client);
    var lifecycle = new ShardLifecycle(config, state, agents, client);
    var scheduler = new MoveScheduler(config, state, agents, loadMonitor);
    List<Thread> threads =
        List.of(
            Thread.ofVirtual().name("replication").start(replication::runAsLeader),
            Thread.ofVirtual().name("machine-monitor").start(machines::runAsLeader),
            Thread.ofVirtual().name("backup").start(backups::runAsLeader),
            new PeriodicTask(
                    ROUND_INTERVAL,
                    new PlacementRunner(config, state, loadMonitor, client)::runStep)
                .startThread("placement"),
            startJob("shard-creation", ROUND_INTERVAL, lifecycle::createShards),
            startJob("shard-removal", REMOVAL_INTERVAL, lifecycle::removeDrainedShards),
            new PeriodicTask(ROUND_INTERVAL, scheduler::runRound).startThread("move-scheduler"));
    try {
      Thread.sleep(Long.MAX_VALUE);
    } finally {
      threads.forEach(Thread::interrupt);
    }
  }
}
