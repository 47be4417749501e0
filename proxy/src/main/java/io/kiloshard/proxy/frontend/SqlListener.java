package io.kiloshard.proxy.frontend;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.shard.SpoolFile;
import io.kiloshard.proxy.activity.SessionActivity;
import io.kiloshard.proxy.activity.StatementTotals;
import io.kiloshard.proxy.registry.ProxyDirectory;
import io.kiloshard.proxy.session.SessionServices;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/** A proxy's SQL port. */
public final class SqlListener {
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(10);

  private final ListenerContext context;
  private final Channel serverChannel;

  /** Binds the port, and registers the session metrics and control methods. */
  public SqlListener(
      ClusterConfig config,
      NodeConfig node,
      int proxyIndex,
      Supplier<ProxyDirectory> directory,
      ProxyLoops loops,
      Function<EventLoop, SessionServices> services,
      MeterRegistry registry,
      ControlMethods methods,
      ControlClient controlClient) {
    var connections =
        new ConnectionRegistry(proxyIndex, config.getInt(Setting.PROXY_MAX_CONNECTIONS));
    var metrics = new StatementMetrics(registry, config.getLong(Setting.SLOW_QUERY_MILLIS));
    context =
        new ListenerContext(
            config.tls().createFrontendContext(),
            new Credentials(config),
            connections,
            new CancelRouter(directory, connections, controlClient, methods),
            metrics,
            new MessageBudget(
                config.getInt(Setting.MAX_MESSAGE_BYTES), Runtime.getRuntime().maxMemory()),
            new SpoolFile.Storage(
                config.getNodeDirectory(node.name()),
                new AtomicLong(config.getLong(Setting.PROXY_SPOOL_BYTES))));
    Gauge.builder("kiloshard.proxy.connections", connections::getConnectionCount)
        .register(registry);
    methods.registerMethod(
        SessionActivity.LIST_METHOD, Empty.class, _ -> connections.listSessions());
    methods.registerMethod(
        SessionActivity.INTERRUPT_METHOD,
        SessionActivity.Interruption.class,
        connections::interruptSessions);
    methods.registerMethod(
        ScatteredStatement.LIST_METHOD, Empty.class, _ -> metrics.scatterProfiler.listStatements());
    methods.registerMethod(StatementTotals.LIST_METHOD, Empty.class, _ -> metrics.listTotals());
    methods.registerMethod(StatementTotals.RESET_METHOD, Empty.class, _ -> metrics.resetTotals());
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            loops.trackConnection(channel);
            channel
                .pipeline()
                .addLast(
                    new ClientConnection(channel, context, services.apply(channel.eventLoop())));
          }
        };
    serverChannel =
        Transport.bindServer(
            Transport.createServerBootstrap(loops.getGroup())
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(initializer),
            node.getListenAddress(node.port()));
  }

  /** As in PostgreSQL, a changed password ends no session. Those of a removed user end. */
  public void reloadConfig(ClusterConfig config) {
    context.credentials().reloadUsers(config.users());
    context.connections().runOnLoops(ClientConnection::closeIfUserRemoved);
  }

  /** Stops accepting connections, and waits up to {@code timeout} for transactions to end. */
  public void drainConnections(Duration timeout) throws InterruptedException {
    serverChannel.close().awaitUninterruptibly();
    context.connections().startDraining();
    long deadlineNanos = Environment.getNanos() + timeout.toNanos();
    while (context.connections().getConnectionCount() > 0
        && Environment.getNanos() - deadlineNanos < 0) {
      Thread.sleep(DRAIN_POLL_INTERVAL);
    }
  }
}
