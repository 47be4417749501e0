package io.kiloshard.proxy;

import io.kiloshard.core.clock.ClockSampler;
import io.kiloshard.core.clock.ClockStatus;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.ReloadableServer;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.cpu.LoopPinner;
import io.kiloshard.core.health.SlowMachines;
import io.kiloshard.core.metrics.MetricsServer;
import io.kiloshard.core.net.BusyPoller;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.kiloshard.id.IdClient;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.RestartNotice;
import io.kiloshard.proxy.activity.ActivityGatherer;
import io.kiloshard.proxy.ddl.AnalysisUpgrade;
import io.kiloshard.proxy.ddl.DdlEngine;
import io.kiloshard.proxy.ddl.IndexService;
import io.kiloshard.proxy.ddl.MembershipService;
import io.kiloshard.proxy.ddl.PlacementRequests;
import io.kiloshard.proxy.ddl.PlacementService;
import io.kiloshard.proxy.ddl.TemporarySchemaCleaner;
import io.kiloshard.proxy.engine.QueryEngine;
import io.kiloshard.proxy.engine.unique.UniqueKeyOperators;
import io.kiloshard.proxy.frontend.ProxyLoops;
import io.kiloshard.proxy.frontend.SqlListener;
import io.kiloshard.proxy.notify.NotificationHub;
import io.kiloshard.proxy.registry.ProxyDirectory;
import io.kiloshard.proxy.registry.ProxyRegistry;
import io.kiloshard.proxy.routing.OwnerSession;
import io.kiloshard.proxy.session.ResultMemory;
import io.kiloshard.proxy.session.SessionServices;
import io.kiloshard.proxy.session.setting.SettingResolver;
import io.kiloshard.proxy.stream.ReplicationSlots;
import io.kiloshard.proxy.transport.ClientPools;
import io.kiloshard.proxy.transport.ClusterView;
import io.kiloshard.proxy.transport.CutReason;
import io.kiloshard.proxy.transport.ShardClient;
import io.micrometer.core.instrument.FunctionCounter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** A proxy process: the SQL port, and the clients of the shards, ID servers and metadata. */
public final class ProxyServer implements ReloadableServer {
  private final AtomicReference<ClusterConfig> currentConfig;
  private final Duration drainTimeout;
  private final MetricsServer metrics;
  private final ClockSampler clockSampler;
  private final EventLoopGroup group;
  private final MetadataStore metadata;
  private final ProxyRegistry registry;
  private final ControlClient controlClient;
  private final NotificationHub notificationHub;
  private final TemporarySchemaCleaner schemaCleaner;
  private final SqlListener listener;
  private final RpcServer rpcServer;

  private ProxyServer(ClusterConfig sharedConfig, NodeConfig node) throws InterruptedException {
    boolean hasEntry = sharedConfig.nodes().contains(node);
    ClusterConfig config =
        hasEntry
            ? sharedConfig
            : sharedConfig.withNodes(
                Stream.concat(sharedConfig.nodes().stream(), Stream.of(node)).toList());
    currentConfig = new AtomicReference<>(config);
    drainTimeout = Duration.ofMillis(config.getLong(Setting.PROXY_DRAIN_MILLIS));
    metrics = MetricsServer.start(config, node.name());
    var loops = new ProxyLoops(config, node);
    group = loops.getGroup();
    // Backends on the same host share the CPUs of these loops.
    group.forEach(loop -> BusyPoller.install(loop, config, () -> false));
    group.forEach(loop -> LoopPinner.start(loop, config.getBoolean(Setting.PIN_BUSY_EVENT_LOOPS)));
    clockSampler = ClockSampler.start(config, node.name(), metrics.getRegistry());
    var view = new ClusterView(clockSampler.getClock(), config);
    FunctionCounter.builder(
            "kiloshard.proxy.page.fallbacks", view, ClusterView::getPageFallbackCount)
        .register(metrics.getRegistry());
    FunctionCounter.builder(
            "kiloshard.proxy.slow.shard.rejections",
            view.clientPools,
            ClientPools::getRejectionCount)
        .register(metrics.getRegistry());
    for (CutReason reason : CutReason.values()) {
      FunctionCounter.builder(
              "kiloshard.proxy.statement.cuts", view.getCutCounter(reason), LongAdder::sum)
          .tag("reason", reason.name().toLowerCase(Locale.ROOT))
          .register(metrics.getRegistry());
    }
    metadata = MetadataStore.connect(config);
    metadata.watchRoutingTable(view::updateRouting);
    metadata.watchRecord(SlowMachines.PATH, SlowMachines.class, view::updateSlowMachines);
    metadata.watchRecord(
        RestartNotice.RECORD_PATH,
        RestartNotice.class,
        notice -> view.expectRestart(notice.shardIds()));
    int loopCount = config.getInt(Setting.PROXY_EVENT_LOOPS);
    registry =
        new ProxyRegistry(
            sharedConfig,
            metadata,
            directory -> view.proxyLoopCount = directory.listProxies().size() * loopCount);
    // With another proxy's process IDs, pg_cancel_backend could reach the wrong session.
    int proxyIndex =
        hasEntry
            ? config.getNodeIndex(node.name())
            : registry.registerProxy(node, () -> System.exit(1));

    RpcSecurity security = RpcSecurity.from(config);
    schemaCleaner = new TemporarySchemaCleaner(config, node.name());
    controlClient = new ControlClient(security);
    notificationHub = new NotificationHub(view, controlClient);
    var slots =
        new ReplicationSlots(
            currentConfig::get, view, metadata, controlClient, metrics.getRegistry());
    Map<EventLoop, SessionServices> services =
        createServices(
            config,
            group,
            view,
            security,
            schemaCleaner,
            slots,
            new ActivityGatherer(
                currentConfig::get, registry::getDirectory, view::getRoutingTable, controlClient));
    ShardClient shardClient = services.values().iterator().next().shardClient();
    var methods = new ControlMethods();
    methods.registerMethod(
        ClockStatus.METHOD, Empty.class, _ -> ClockStatus.of(node.name(), clockSampler.getClock()));
    methods.registerMethod(
        ProxyDirectory.LIST_METHOD,
        Empty.class,
        _ -> new ProxyDirectory.Listing(registry.getDirectory().registered()));
    MembershipService.registerMethods(methods, config, shardClient);
    PlacementService.registerMethods(methods, new OwnerSession(config, shardClient));
    IndexService.registerMethods(methods, new OwnerSession(config, shardClient));
    listener =
        new SqlListener(
            config,
            node,
            proxyIndex,
            registry::getDirectory,
            loops,
            services::get,
            metrics.getRegistry(),
            methods,
            controlClient);
    rpcServer = RpcServer.start(group, node.getListenAddress(node.rpcPort()), security, methods);
    CompletableFuture<?> catalog = shardClient.loadCatalog();
    CompletableFuture<?> analysis =
        catalog.thenCompose(
            _ -> AnalysisUpgrade.upgradeCatalog(new OwnerSession(config, shardClient)));
    metrics.setReadinessCheck(analysis::isDone);
    catalog.thenRun(() -> schemaCleaner.dropOrphanedSchemas(shardClient));
    catalog.thenRun(() -> IndexService.upgradeIndexes(new OwnerSession(config, shardClient)));
  }

  /** A {@code node} without an entry in {@code config} first registers itself in ZooKeeper. */
  public static ProxyServer start(ClusterConfig config, NodeConfig node)
      throws InterruptedException {
    return new ProxyServer(config, node);
  }

  @Override
  public void reloadConfig(ClusterConfig newConfig) {
    metrics.reloadConfig(newConfig);
    currentConfig.set(newConfig);
    registry.reloadConfig(newConfig);
    listener.reloadConfig(newConfig);
  }

  /** Lets open transactions finish, for at most {@code proxy_drain_millis}, and then stops. */
  @Override
  public void close() {
    metrics.setReadinessCheck(() -> false);
    try {
      long startNanos = Environment.getNanos();
      listener.drainConnections(drainTimeout);
      // A proxy without an entry may never start again, which would leave its temporary schemas.
      schemaCleaner.awaitDrops(group, drainTimeout.minusNanos(Environment.getNanos() - startNanos));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    rpcServer.close();
    notificationHub.close();
    controlClient.close();
    Transport.stopEventLoopGroup(group);
    clockSampler.close();
    registry.close();
    metadata.close();
    metrics.close();
  }

  private Map<EventLoop, SessionServices> createServices(
      ClusterConfig config,
      EventLoopGroup group,
      ClusterView view,
      RpcSecurity security,
      TemporarySchemaCleaner schemaCleaner,
      ReplicationSlots slots,
      ActivityGatherer activityGatherer) {
    var queryEngine = new QueryEngine(config, new UniqueKeyOperators());
    var ddlEngine = new DdlEngine(new PlacementRequests(metadata));
    var settingResolver = new SettingResolver(config);
    var resultMemory = new ResultMemory(Runtime.getRuntime().maxMemory());
    var services = new HashMap<EventLoop, SessionServices>();
    for (EventExecutor executor : group) {
      EventLoop loop = (EventLoop) executor;
      services.put(
          loop,
          new SessionServices(
              new ShardClient(loop, view, security),
              new IdClient(loop, config),
              queryEngine,
              ddlEngine,
              schemaCleaner,
              settingResolver,
              slots,
              activityGatherer,
              notificationHub,
              resultMemory));
    }
    return services;
  }
}
