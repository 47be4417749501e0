package io.kiloshard.agent;

import io.kiloshard.agent.cache.ChangePublisher;
import io.kiloshard.agent.cache.LeaseGrantor;
import io.kiloshard.agent.cache.PageService;
import io.kiloshard.agent.cache.SharedPageService;
import io.kiloshard.agent.durability.CommitWitness;
import io.kiloshard.agent.move.ShardMoves;
import io.kiloshard.agent.pacing.BatchPacer;
import io.kiloshard.agent.pacing.CapacityProbe;
import io.kiloshard.agent.recovery.OldTransactionReporter;
import io.kiloshard.agent.recovery.Recovery;
import io.kiloshard.agent.replication.ReplicatedPrimary;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.server.AgentLoad;
import io.kiloshard.agent.server.Drain;
import io.kiloshard.agent.server.ProxyConnection;
import io.kiloshard.agent.server.ShardExecutor;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.metrics.MetricsServer;
import io.kiloshard.core.net.BusyPoller;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.kiloshard.core.shard.LoadReport;
import io.kiloshard.metadata.MetadataStore;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An agent process. It serves the shards whose primary the routing table assigns to it. */
public final class AgentServer implements AutoCloseable {
  private final EventLoopGroup group = Transport.createEventLoopGroup("agent", 1);
  private final AssignedShards shards;
  private final MetricsServer metrics;
  private final AgentContext context;
  private final PageService pages;
  private final SharedPageService sharedPages;
  private final ChangePublisher publisher;
  private final List<Runnable> closeActions = new ArrayList<>();
  private @Nullable RpcServer server;

  private AgentServer(ClusterConfig config, String nodeName) {
    metrics = MetricsServer.start(config, nodeName);
    long cacheBytes =
        Runtime.getRuntime().maxMemory() / 100 * config.getInt(Setting.PAGE_CACHE_HEAP_PERCENT);
    pages = new PageService(group.next(), cacheBytes, metrics.getRegistry(), "kiloshard.page");
    context =
        new AgentContext(
            config,
            nodeName,
            group.next(),
            new ControlClient(RpcSecurity.from(config)),
            MetadataStore.connect(config),
            metrics.getRegistry());
    shards = new AssignedShards(context);
    sharedPages = SharedPageService.create(context, cacheBytes / 2);
    publisher = new ChangePublisher(context.getEventLoop(), pages.getCache());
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
      var _ = new Drain(context.listShards()).waitUntilIdle();
      if (server != null) {
        server.drainConnections();
      }
    } finally {
      close();
    }
  }

  @Override
  public void close() {
    shards.close();
    closeActions.reversed().forEach(Runnable::run);
    context.getMetadataStore().close();
    context.getControlClient().close();
    metrics.close();
    Transport.stopEventLoopGroup(group);
  }

  private void installComponents() {
    context
        .getControlMethods()
        .registerMethod(LoadReport.METHOD, Empty.class, _ -> AgentLoad.reportLoad(context));
    shards.registerControlMethods();
    CommitWitness witness = CommitWitness.start(context);
    closeActions.add(witness::close);
    BatchPacer pacer =
        BatchPacer.start(
            context.getConfig(), context.getEventLoop(), () -> AgentLoad.measureDemand(context));

    BusyPoller.install(context.getEventLoop(), context.getConfig());
    LoopPinner pinner =
        LoopPinner.start(
            context.getEventLoop(), context.getConfig().getBoolean(Setting.PIN_BUSY_EVENT_LOOPS));
    context.addActivationHook(
        runtime ->
            LeaseGrantor.install(
                runtime,
                publisher,
                () -> runtime.getService(ShardExecutor.class).acceptsNewWork()));
    context.addActivationHook(
        runtime -> ShardExecutor.install(runtime, witness, pacer, pinner, pages.getCache()));
    ReplicatedPrimary.install(context);
    ShardMoves.install(context);
    closeActions.add(CapacityProbe.install(context)::interrupt);
    OldTransactionReporter.install(context);

    closeActions.add(Recovery.install(context)::close);
  }

  private void startServing() {
    NodeConfig node = context.getConfig().getNode(context.getName());
    server =
        RpcServer.start(
            group,
            node.getListenAddress(node.rpcPort()),
            RpcSecurity.from(context.getConfig()),
            context.getControlMethods(),
            peer -> new ProxyConnection(context, pages, sharedPages, publisher, peer));
    closeActions.add(server::close);
    context.watchRoutingTable(shards::assignShards);
    context.getMetadataStore().watchRoutingTable(context::updateRoutingTable);
    metrics.setReadinessCheck(shards::areAllActive);
  }
}
