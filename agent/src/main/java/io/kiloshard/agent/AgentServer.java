package io.kiloshard.agent;

import io.kiloshard.agent.execution.CommitWitness;
import io.kiloshard.agent.execution.ProxyConnection;
import io.kiloshard.agent.execution.ShardExecutor;
import io.kiloshard.agent.move.OwnershipStore;
import io.kiloshard.agent.move.ShardMoves;
import io.kiloshard.agent.pacing.BatchPacer;
import io.kiloshard.agent.page.ChangePublisher;
import io.kiloshard.agent.page.LeaseGrantor;
import io.kiloshard.agent.page.PageService;
import io.kiloshard.agent.page.SharedPageService;
import io.kiloshard.agent.recovery.Recovery;
import io.kiloshard.agent.replication.ReplicatedPrimary;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardDatabase;
import io.kiloshard.agent.schema.ShardSchema;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.metrics.MetricsServer;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.kiloshard.core.shard.AcceptDataLoss;
import io.kiloshard.core.shard.InitializeShard;
import io.kiloshard.core.shard.LoadReport;
import io.kiloshard.metadata.MetadataStore;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An agent process. It serves the shards whose primary the routing table assigns to it. */
public final class AgentServer implements AutoCloseable {
  private final EventLoopGroup group = Transport.createEventLoopGroup("agent", 1);
  private final Map<Integer, ShardSupervisor> supervisors = new HashMap<>();
  private final MetricsServer metrics;
  private final AgentContext context;
  private final PageService pages;
  private final SharedPageService sharedPages;
  private final ChangePublisher publisher;
  private final List<Runnable> closeActions = new ArrayList<>();
  private boolean closed;

  private AgentServer(ClusterConfig config, String nodeName) {
    metrics = MetricsServer.start(config, nodeName);
    long cacheBytes =
        Runtime.getRuntime().maxMemory() / 100 * config.getInt(Setting.PAGE_CACHE_HEAP_PERCENT);
    pages = new PageService(cacheBytes, metrics.getRegistry(), "kiloshard.page");
    context =
        new AgentContext(
            config,
            nodeName,
            group.next(),
            new ControlClient(RpcSecurity.from(config)),
            MetadataStore.connect(config),
            metrics.getRegistry());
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

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      supervisors.values().forEach(ShardSupervisor::close);
    }
    closeActions.reversed().forEach(Runnable::run);
    context.getMetadataStore().close();
    context.getControlClient().close();
    metrics.close();
    Transport.stopEventLoopGroup(group);
  }

  private void installComponents() {
    context
        .getControlMethods()
        .registerMethod(LoadReport.METHOD, Empty.class, _ -> ShardExecutor.reportLoad(context))
        .registerMethod(InitializeShard.METHOD, InitializeShard.class, this::initializeShard);
    context
        .getControlMethods()
        .registerMethod(AcceptDataLoss.METHOD, AcceptDataLoss.class, this::acceptDataLoss);
    CommitWitness witness = CommitWitness.start(context);
    closeActions.add(witness::close);
    BatchPacer pacer =
        BatchPacer.start(
            context.getConfig(),
            context.getEventLoop(),
            () -> ShardExecutor.measureDemand(context));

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

    closeActions.add(Recovery.install(context)::close);
  }

  private void startServing() {
    NodeConfig node = context.getConfig().getNode(context.getName());
    RpcServer server =
        RpcServer.start(
            group,
            node.getListenAddress(node.rpcPort()),
            RpcSecurity.from(context.getConfig()),
            context.getControlMethods(),
            peer -> new ProxyConnection(context, pages, sharedPages, publisher, peer));
    closeActions.add(server::close);
    context.watchRoutingTable(this::assignShards);
    context.getMetadataStore().watchRoutingTable(context::updateRoutingTable);
    metrics.setReadinessCheck(
        () ->
            listAssignedShards().stream().allMatch(shard -> context.findShard(shard.id()) != null));
  }

  private List<ShardInfo> listAssignedShards() {
    return context.getRoutingTable().shards().stream()
        .filter(shard -> shard.getPrimaryNode().agentName().equals(context.getName()))
        .toList();
  }

  private synchronized void assignShards() {
    if (closed) {
      return;
    }
    var unassigned = new HashMap<>(supervisors);
    for (ShardInfo shard : listAssignedShards()) {
      ShardSupervisor supervisor = unassigned.remove(shard.id());
      if (supervisor == null || !supervisor.hasSamePrimary(shard)) {
        if (supervisor != null) {
          supervisor.close();
        }
        supervisors.put(shard.id(), new ShardSupervisor(context, shard));
      }
    }
    unassigned.values().forEach(ShardSupervisor::close);
    supervisors.keySet().removeAll(unassigned.keySet());
  }

  private Empty initializeShard(InitializeShard request) throws SQLException, IOException {
    try (Connection connection =
        new ShardDatabase(context.getConfig(), request.shard().getPrimaryNode()).openConnection()) {
      ShardSchema.initializeShard(connection, request);
    }
    retryActivation(request.shard());
    return new Empty();
  }

  private Empty acceptDataLoss(AcceptDataLoss request) throws SQLException {
    ShardInfo shard =
        listAssignedShards().stream()
            .filter(assigned -> assigned.primary().equals(request.nodeName()))
            .findAny()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_OBJECT,
                        request.nodeName() + " is not the primary of a shard"));
    try (Connection connection =
        new ShardDatabase(context.getConfig(), shard.getPrimaryNode()).openConnection()) {
      connection.setAutoCommit(false);
      ShardSchema.acceptDataLoss(connection, shard);
      OwnershipStore.adoptMoves(connection, context.getRoutingTable());
      connection.commit();
    }
    retryActivation(shard);
    return new Empty();
  }

  private synchronized void retryActivation(ShardInfo shard) {
    ShardSupervisor supervisor = supervisors.get(shard.id());
    if (supervisor != null) {
      supervisor.retryNow();
    }
  }
}
