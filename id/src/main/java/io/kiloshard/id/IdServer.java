package io.kiloshard.id;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.metrics.MetricsServer;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcPeer;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.kiloshard.metadata.MetadataStore;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** The id-server role: one event loop issues IDs while another thread keeps the lease ahead. */
public final class IdServer implements AutoCloseable {
  /** Request: kind byte and int32 count. Reply: server number byte and int64 first position. */
  static final byte ALLOCATE_FRAME_TYPE = 16;

  private final int serverNumber;
  private final IdAllocator allocator;
  private final SuccessionFence fence = new SuccessionFence(IdServer::getMonotonicMillis);
  private final MetricsServer metrics;
  private final Counter issuedIds;
  private final MetadataStore metadata;
  private final ControlClient controlClient;
  private final Thread leaseThread;
  private final EventLoopGroup group = Transport.createEventLoopGroup("id-server", 1);

  private IdServer(ClusterConfig config, NodeConfig node, RpcSecurity security, IdClock clock) {
    serverNumber = config.getNodeIndex(node.name());
    allocator = new IdAllocator(clock);
    metrics = MetricsServer.start(config, node.name());
    issuedIds = metrics.getRegistry().counter("kiloshard.ids.issued");
    metrics
        .getRegistry()
        .gauge("kiloshard.ids.lease.remaining.millis", allocator, IdAllocator::getRemainingMillis);
    metadata = MetadataStore.connect(config);
    controlClient = new ControlClient(security);
    var store =
        new DurableCeilingStore(metadata, serverNumber, config.getNodeDirectory(node.name()));
    var leaser =
        new SegmentLeaser(
            store,
            clock,
            allocator,
            new SecureRandom().nextLong(),
            node.getRpcAddress().toString());
    var peers =
        getAddresses(config).stream().filter(peer -> !peer.equals(node.getRpcAddress())).toList();
    leaseThread =
        Thread.ofPlatform()
            .name("id-lease")
            .daemon()
            .unstarted(new LeaseLoop(leaser, fence, clock, metadata, controlClient, peers));
  }

  public static IdServer start(ClusterConfig config, String nodeName) {
    return start(config, nodeName, System::currentTimeMillis);
  }

  static IdServer start(ClusterConfig config, String nodeName, LongSupplier wallMillis) {
    NodeConfig node = config.getNode(nodeName);
    var security = RpcSecurity.from(config);
    var clock = new IdClock(wallMillis, IdServer::getMonotonicMillis);
    var server = new IdServer(config, node, security, clock);
    try {
      // Binding first keeps a duplicate process on this host from superseding the running one.
      RpcServer.start(
          server.group,
          node.getListenAddress(node.rpcPort()),
          security,
          new ControlMethods()
              .register(LeaseLoop.READ_CLOCK_METHOD, Empty.class, _ -> clock.readMillis()),
          peer -> (_, requestId, payload) -> server.allocateRange(peer, requestId, payload));
    } catch (RuntimeException e) {
      server.close();
      throw e;
    }
    server.group.scheduleWithFixedDelay(
        server.fence::permitsIssuing, 0, SuccessionFence.PAUSE_MILLIS / 10, TimeUnit.MILLISECONDS);
    server.leaseThread.start();
    server.metrics.setReadinessCheck(
        () -> server.fence.isOpen() && server.allocator.getRemainingMillis() > 0);
    return server;
  }

  static List<InetSocketAddress> getAddresses(ClusterConfig config) {
    return config.getNodes(Role.ID_SERVER).stream().map(NodeConfig::getRpcAddress).toList();
  }

  @Override
  public void close() {
    Transport.stopEventLoopGroup(group);
    leaseThread.interrupt();
    controlClient.close();
    metadata.close();
    metrics.close();
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private void allocateRange(RpcPeer peer, int requestId, ByteBuf payload) {
    Ids.Kind kind = payload.readByte() == Ids.Kind.ROW.ordinal() ? Ids.Kind.ROW : Ids.Kind.PLAIN;
    int count = payload.readInt();
    if (count < 1 || count > kind.maxCount) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "ID count " + count + " is not between 1 and " + kind.maxCount);
    }
    long position =
        fence.permitsIssuing() ? allocator.allocateRange(kind, count) : IdAllocator.EXHAUSTED;
    if (allocator.getRemainingMillis() < SegmentLeaser.MIN_STEP_MILLIS / 2) {
      LockSupport.unpark(leaseThread);
    }
    if (position == IdAllocator.EXHAUSTED) {
      throw new SqlException(
          SqlState.UNAVAILABLE, "ID server " + serverNumber + " has no leased IDs");
    }
    issuedIds.increment(count);
    peer.reply(requestId, out -> out.writeByte(serverNumber).writeLong(position));
  }
}
