package io.kiloshard.agent;

import io.kiloshard.agent.activity.ActivityReporter;
import io.kiloshard.agent.activity.HealthMetrics;
import io.kiloshard.agent.backup.ArchiveService;
import io.kiloshard.agent.cache.SharedPageLoop;
import io.kiloshard.agent.durability.CommitWitness;
import io.kiloshard.agent.exchange.AgentExchanges;
import io.kiloshard.agent.health.MachineReporter;
import io.kiloshard.agent.index.IndexFeed;
import io.kiloshard.agent.move.IndexBuildSweeper;
import io.kiloshard.agent.move.ShardMoves;
import io.kiloshard.agent.notify.RelayService;
import io.kiloshard.agent.pacing.CapacityProbe;
import io.kiloshard.agent.recovery.OldTransactionReporter;
import io.kiloshard.agent.recovery.Recovery;
import io.kiloshard.agent.replication.ReplicatedPrimary;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.server.AgentLoad;
import io.kiloshard.agent.server.AgentLoop;
import io.kiloshard.agent.server.CeilingWait;
import io.kiloshard.agent.server.Drain;
import io.kiloshard.agent.snapshot.ConstructedSnapshots;
import io.kiloshard.agent.standby.ReportPriority;
import io.kiloshard.agent.stream.ChangeLogService;
import io.kiloshard.core.clock.ClockSampler;
import io.kiloshard.core.clock.ClockStatus;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.ReloadableServer;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.TimeSlice;
import io.kiloshard.core.health.SlowMachines;
import io.kiloshard.core.metrics.MetricsServer;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.kiloshard.core.shard.LoadReport;
import io.kiloshard.core.shard.SnapshotErrors;
import io.kiloshard.metadata.MetadataStore;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An agent process. It serves the shards whose primary the routing table assigns to it. */
public final class AgentServer implements ReloadableServer {
  private final EventLoopGroup group;

  /** The loops of the shared page cache. Each starts its thread at its first task. */
  private final EventLoopGroup cacheGroup;

  private final AssignedShards shards;
  private final MetricsServer metrics;
  private final ClockSampler clockSampler;
  private final AgentContext context;
  private final Map<EventLoop, AgentLoop> loops = new HashMap<>();
  private final List<Runnable> closeActions = new ArrayList<>();
  private @Nullable RpcServer server;

  private AgentServer(ClusterConfig config, String nodeName) {
    metrics = MetricsServer.start(config, nodeName);
    group = Transport.createEventLoopGroup("agent", config.getInt(Setting.AGENT_EVENT_LOOPS));
    cacheGroup = SharedPageLoop.createCacheLoops(config.getInt(Setting.AGENT_EVENT_LOOPS));
    clockSampler = ClockSampler.start(config, nodeName, metrics.getRegistry());
    context =
        new AgentContext(
            config,
            nodeName,
            Transport.listEventLoops(group),
            clockSampler.getClock(),
            new ControlClient(RpcSecurity.from(config)),
            MetadataStore.connect(config),
            metrics.getRegistry());
    shards = new AssignedShards(context);
    // With fewer agents it serves only global indexes, whose queries run on the shards' loops.
    boolean hasCacheLoops =
        config.getNodes(Role.AGENT).size() >= config.computeSharedCacheMinAgentCount();
    for (EventLoop loop : context.getEventLoops()) {
      loops.put(loop, new AgentLoop(context, loop, hasCacheLoops ? cacheGroup.next() : loop));
    }
  }

  public static AgentServer start(ClusterConfig config, String nodeName) {
    var agent = new AgentServer(config, nodeName);
    try {
      agent.installComponents();
      agent.startServing();
      return agent;
    } catch (RuntimeException e) {
      agent.close();
      throw e;
    }
  }

  public AgentContext getContext() {
    return context;
  }

  /** Lets the running statements and open transactions finish, for a few seconds, and stops. */
  public void drainAndClose() throws InterruptedException {
    try {
      var _ = new Drain(context.listShards()).waitUntilIdleExceptSessionLocks();
      if (server != null) {
        server.drainConnections();
      }
    } finally {
      close();
    }
  }

  @Override
  public void reloadConfig(ClusterConfig newConfig) {
    metrics.reloadConfig(newConfig);
    context.reloadConfig(newConfig);
  }

  @Override
  public void close() {
    shards.close();
    closeActions.reversed().forEach(Runnable::run);
    context.getMetadataStore().close();
    context.getControlClient().close();
    clockSampler.close();
    metrics.close();
    Transport.stopEventLoopGroup(group);
    Transport.stopEventLoopGroup(cacheGroup);
  }

  private void installComponents() {
    context
        .getControlMethods()
        .registerMethod(LoadReport.METHOD, Empty.class, _ -> AgentLoad.reportLoad(context))
        .registerMethod(
            SnapshotErrors.METHOD, Empty.class, _ -> ConstructedSnapshots.listErrors(context))
        .registerMethod(
            ClockStatus.METHOD,
            Empty.class,
            _ -> ClockStatus.of(context.getName(), clockSampler.getClock()));
    shards.registerControlMethods();
    CommitWitness witness = CommitWitness.start(context);
    closeActions.add(witness::close);
    closeActions.add(AgentExchanges.install(context));
    context.addActivationHook(
        runtime -> getLoop(runtime.getEventLoop()).installShard(runtime, witness));
    ReplicatedPrimary.install(context);
    ReportPriority.install(context);
    ShardMoves.install(context);
    IndexBuildSweeper.install(context);
    IndexFeed.install(context);
    closeActions.add(CapacityProbe.install(context)::interrupt);
    closeActions.add(MachineReporter.install(context));
    OldTransactionReporter.install(context);
    ActivityReporter.install(context);
    HealthMetrics.install(context);
    AddedUsers.install(context);
    AddedExtensions.install(context);
    ArchiveService.install(context);
    ChangeLogService.install(context);
    RelayService.install(context);

    closeActions.add(Recovery.install(context)::close);
    context.addActivationHook(CeilingWait::waitForCeiling);
  }

  private AgentLoop getLoop(EventLoop loop) {
    return Objects.requireNonNull(loops.get(loop));
  }

  private @Nullable EventLoopGroup startSocketLoops() {
    int threadCount = context.getConfig().getInt(Setting.AGENT_SOCKET_THREADS);
    if (threadCount == 0) {
      return null;
    }
    EventLoopGroup socketLoops = Transport.createEventLoopGroup("socket", threadCount);
    socketLoops.forEach(loop -> loop.execute(TimeSlice::shortenForCurrentThread));
    closeActions.add(() -> Transport.stopEventLoopGroup(socketLoops));
    return socketLoops;
  }

  private void startServing() {
    NodeConfig node = context.getConfig().getNode(context.getName());
    server =
        RpcServer.start(
            context.getEventLoops(),
            startSocketLoops(),
            node.getListenAddress(node.rpcPort()),
            RpcSecurity.from(context.getConfig()),
            context.getControlMethods(),
            peer -> getLoop(peer.getEventLoop()).createHandler(peer));
    closeActions.add(server::close);
    if (context.getConfig().getBoolean(Setting.AGENT_LOCAL_SOCKET)) {
      server.listenLocally(node.host());
    }
    context.watchRoutingTable(shards::assignShards);
    context.getMetadataStore().watchRoutingTable(context::updateRoutingTable);
    context
        .getMetadataStore()
        .watchRecord(SlowMachines.PATH, SlowMachines.class, context::updateSlowMachines);
    metrics.setReadinessCheck(shards::areAllActive);
  }
}
