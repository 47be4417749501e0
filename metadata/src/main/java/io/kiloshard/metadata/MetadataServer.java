package io.kiloshard.metadata;

import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.ReloadableServer;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.metrics.MetricsServer;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.jspecify.annotations.Nullable;

/** The metadata role: runs one stock ZooKeeper member once the {@link StartGate} admits it. */
public final class MetadataServer implements ReloadableServer {
  /**
   * The operator's control method that starts a waiting member without the absent ones. It takes
   * {@link Empty} and returns whether the member was waiting.
   */
  public static final String FORCE_START_METHOD = "metadata.force_start";

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration EXCLUSION_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ClusterConfig config;
  private final NodeConfig node;
  private final MetricsServer metrics;
  private final ControlClient client;
  private final MemberStorage storage;
  private final StartGate gate;
  private final EventLoopGroup group = Transport.createEventLoopGroup("metadata-rpc", 1);
  private final Thread memberThread =
      Thread.ofPlatform()
          .name("metadata-member")
          .daemon()
          .unstarted(new PeriodicTask(RETRY_DELAY, this::runMember));
  private final Thread exclusionThread =
      Thread.ofVirtual()
          .name("metadata-exclusion")
          .unstarted(new PeriodicTask(EXCLUSION_CHECK_INTERVAL, this::stopExcludedMember));
  private volatile @Nullable QuorumPeer peer;
  private boolean closed;

  private MetadataServer(ClusterConfig config, NodeConfig node, RpcSecurity security) {
    this.config = config;
    this.node = node;
    metrics = MetricsServer.start(config, node.name());
    client = new ControlClient(security);
    storage = new MemberStorage(config.getNodeDirectory(node.name()));
    gate =
        new StartGate(
            storage,
            config.getNodes(Role.METADATA).stream().filter(other -> !other.equals(node)).toList(),
            client);
  }

  /** Returns once the launcher listens. The node is ready when its member is in a quorum. */
  public static MetadataServer start(ClusterConfig config, String nodeName) {
    NodeConfig node = config.getNode(nodeName);
    MemberConfiguration.checkMemberId(config, node);
    var security = RpcSecurity.from(config);
    var server = new MetadataServer(config, node, security);
    try {
      RpcServer.start(
          server.group, node.getListenAddress(node.rpcPort()), security, server.createMethods());
    } catch (RuntimeException e) {
      server.close();
      throw e;
    }
    server.metrics.setReadinessCheck(server::isServing);
    server
        .metrics
        .getRegistry()
        .gauge("kiloshard.metadata.leader", server, self -> self.isLeader() ? 1 : 0);
    server.memberThread.start();
    server.exclusionThread.start();
    return server;
  }

  public boolean isServing() {
    QuorumPeer running = peer;
    ZooKeeperServer server = running == null ? null : running.getActiveServer();
    return server != null && server.isRunning();
  }

  public boolean isLeader() {
    QuorumPeer running = peer;
    return running != null && running.getPeerState() == QuorumPeer.ServerState.LEADING;
  }

  @Override
  public void reloadConfig(ClusterConfig newConfig) {
    metrics.reloadConfig(newConfig);
  }

  @Override
  public synchronized void close() {
    closed = true;
    exclusionThread.interrupt();
    Transport.stopEventLoopGroup(group);
    QuorumPeer running = peer;
    if (running != null) {
      running.shutdown();
    }
    client.close();
    metrics.close();
  }

  private ControlMethods createMethods() {
    return new ControlMethods()
        .registerMethod(
            StartGate.STATUS_METHOD,
            Empty.class,
            _ ->
                new StartGate.MemberStatus(
                    storage.readPosition(), isServing(), storage.readAcceptedEpoch()))
        .registerMethod(StartGate.ARCHIVE_METHOD, Empty.class, _ -> storage.readArchive())
        .registerMethod(StartGate.BARRIER_METHOD, Empty.class, _ -> writeBarrier())
        .registerMethod(FORCE_START_METHOD, Empty.class, _ -> forceStart());
  }

  private long writeBarrier() {
    try (var store = MetadataStore.connectToMember(config, node)) {
      return store.readLeaderClockMillis();
    }
  }

  private synchronized boolean forceStart() {
    gate.setForced(peer == null);
    return peer == null;
  }

  private void stopExcludedMember() throws IOException {
    QuorumPeer running = peer;
    if (running != null && gate.isExcludedByForcedStart()) {
      running.shutdown();
    }
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  /** Returns when the gate refuses or ZooKeeper stops. */
  private void runMember() throws Exception {
    if (isClosed()) {
      throw new InterruptedException();
    }
    QuorumPeerConfig peerConfig = MemberConfiguration.configureMember(config, node);
    if (!gate.tryAdmitMember()) {
      return;
    }
    var cleanup =
        new DatadirCleanupManager(
            peerConfig.getDataDir(),
            peerConfig.getDataLogDir(),
            peerConfig.getSnapRetainCount(),
            peerConfig.getPurgeInterval());
    cleanup.start();
    try {
      new MemberMain().runFromConfig(peerConfig);
    } finally {
      peer = null;
      cleanup.shutdown();
    }
  }

  /** Publishes the running peer, and orders its start against {@link MetadataServer#close}. */
  private final class MemberMain extends QuorumPeerMain {
    @Override
    protected QuorumPeer getQuorumPeer() throws SaslException {
      return new QuorumPeer() {
        // Runs after the database is loaded, and before the member can acknowledge a write.
        @Override
        public synchronized void startLeaderElection() {
          storage.syncNewestSnapshot();
          super.startLeaderElection();
        }

        @Override
        public synchronized void start() {
          synchronized (MetadataServer.this) {
            try {
              if (!closed) {
                super.start();
                peer = this;
                gate.setForced(false);
              }
            } finally {
              if (peer == null) {
                shutdown();
              }
            }
          }
        }
      };
    }
  }
}
