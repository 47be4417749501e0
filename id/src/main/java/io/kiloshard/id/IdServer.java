package io.kiloshard.id;

import io.kiloshard.core.clock.ClockSampler;
import io.kiloshard.core.concurrent.PeriodicTask;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.ReloadableServer;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.ServerNumbers;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.metrics.MetricsServer;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.replication.WitnessWait;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcPeer;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.rpc.RpcServer;
import io.kiloshard.id.CeilingStore.Holder;
import io.kiloshard.metadata.MetadataStore;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * The id-server role: one event loop issues IDs while another thread keeps the lease ahead. It is
 * also a source of cluster time.
 */
public final class IdServer implements ReloadableServer {
  /** An ID has 3 bits for the server number. */
  public static final int NUMBER_COUNT = ServerNumbers.ID_NUMBER_COUNT;

  /** Request: kind byte and int32 count. Reply: server number byte and int64 first position. */
  static final byte ALLOCATE_FRAME_TYPE = 16;

  private static final Duration WITNESS_INTERVAL = Duration.ofMillis(500);

  private final int serverNumber;
  private final IdAllocator allocator;
  private final SuccessionFence fence;
  private final HolderWitness witness = new HolderWitness();
  private final MetricsServer metrics;
  private final ClockSampler clockSampler;
  private final Counter issuedIds;
  private final MetadataStore metadata;
  private final ControlClient controlClient;
  private final Thread leaseThread;
  private final Thread witnessThread;
  private final Thread resolverThread;
  private final Runnable stopRecorder;
  private final EventLoopGroup group = Transport.createEventLoopGroup("id-server", 1);

  private IdServer(ClusterConfig config, NodeConfig node, RpcSecurity security, IdClock clock) {
    serverNumber = getServerNumber(config, node.name());
    allocator = new IdAllocator(clock);
    metrics = MetricsServer.start(config, node.name());
    clockSampler = ClockSampler.start(config, node.name(), metrics.getRegistry());
    issuedIds = metrics.getRegistry().counter("kiloshard.ids.issued");
    metrics
        .getRegistry()
        .gauge("kiloshard.ids.lease.remaining.millis", allocator, IdAllocator::getRemainingMillis);
    metadata = MetadataStore.connect(config);
    controlClient = new ControlClient(security);
    var store =
        new DurableCeilingStore(
            metadata,
            serverNumber,
            config.getNodeDirectory(node.name()),
            new ServerNumberCheck(config, node.name(), metadata, controlClient));
    Holder holder = createHolder(config, node);
    var witnesses = new PinnedWitnesses(holder.witnesses());
    var leaser =
        new SegmentLeaser(
            store, clock, allocator, holder.withWitnesses(witnesses.resolveWitnesses()));
    stopRecorder =
        () -> {
          if (leaser.getGeneration() > 0 && group.isTerminated()) {
            store.recordStop(holder.token());
          }
        };
    // A lookup would block the carrier of a virtual thread.
    resolverThread =
        Thread.ofPlatform()
            .name("id-witness-resolver")
            .daemon()
            .unstarted(
                new PeriodicTask(
                    WITNESS_INTERVAL, () -> leaser.setWitnesses(witnesses.resolveWitnesses())));
    fence =
        new SuccessionFence(
            leaser,
            new RpcWitnessClient(controlClient, serverNumber),
            IdServer::getMonotonicMillis);
    var peers =
        getAddresses(config).stream().filter(peer -> !peer.equals(node.getRpcAddress())).toList();
    leaseThread =
        Thread.ofPlatform()
            .name("id-lease")
            .daemon()
            .unstarted(
                new LeaseLoop(leaser, fence, witness, clock, metadata, controlClient, peers));
    witnessThread =
        Thread.ofVirtual()
            .name("id-witnesses")
            .unstarted(new PeriodicTask(WITNESS_INTERVAL, fence::contactWitnesses));
  }

  public static int getServerNumber(ClusterConfig config, String nodeName) {
    return ServerNumbers.listIdNumbers(config).get(config.getNodeIndex(nodeName));
  }

  /**
   * Makes the server {@code nodeName} of a restored cluster issue no ID below {@code
   * ceilingMillis}, under the number that the restore has checked.
   */
  public static void reserveIdsBelow(ClusterConfig config, String nodeName, long ceilingMillis)
      throws IOException {
    Path directory = config.getNodeDirectory(nodeName);
    DurableCeilingStore.writeMarkFile(directory, ceilingMillis);
    ServerNumberCheck.confirmNumber(directory, getServerNumber(config, nodeName));
  }

  public static IdServer start(ClusterConfig config, String nodeName) {
    return start(config, nodeName, System::currentTimeMillis);
  }

  static IdServer start(ClusterConfig config, String nodeName, LongSupplier wallMillis) {
    NodeConfig node = config.getNode(nodeName);
    DurableCeilingStore.claimDirectory(
        config.getNodeDirectory(nodeName), getServerNumber(config, nodeName));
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
              .registerMethod(LeaseLoop.READ_CLOCK_METHOD, Empty.class, _ -> clock.readMillis())
              .registerMethod(
                  WitnessWait.LIST_METHOD,
                  Empty.class,
                  _ -> describeWait(nodeName, server.fence.listSilentWitnesses()))
              .registerMethod(
                  WitnessWait.SKIP_METHOD,
                  Empty.class,
                  _ -> describeWait(nodeName, server.fence.skipSilentWitnesses()))
              .registerMethod(
                  HolderWitness.METHOD, HolderWitness.Claim.class, server.witness::confirmHolder),
          peer -> (type, requestId, payload) -> server.handleFrame(peer, type, requestId, payload));
    } catch (RuntimeException e) {
      server.close();
      throw e;
    }
    server.witnessThread.start();
    server.resolverThread.start();
    server.leaseThread.start();
    server.metrics.setReadinessCheck(
        () -> server.fence.isOpen() && server.allocator.getRemainingMillis() > 0);
    return server;
  }

  static List<InetSocketAddress> getAddresses(ClusterConfig config) {
    return config.getNodes(Role.ID_SERVER).stream().map(NodeConfig::getRpcAddress).toList();
  }

  @Override
  public void reloadConfig(ClusterConfig newConfig) {
    metrics.reloadConfig(newConfig);
  }

  @Override
  public void close() {
    Transport.stopEventLoopGroup(group);
    stopRecorder.run();
    leaseThread.interrupt();
    resolverThread.interrupt();
    witnessThread.interrupt();
    clockSampler.close();
    controlClient.close();
    metadata.close();
    metrics.close();
  }

  /** The witnesses are the other servers. A cluster's only server is its own witness. */
  private static Holder createHolder(ClusterConfig config, NodeConfig node) {
    List<NodeConfig> servers = config.getNodes(Role.ID_SERVER);
    var address = new Address(node.host(), node.rpcPort());
    return new Holder(
        new SecureRandom().nextLong(),
        address,
        servers.stream()
            .filter(server -> servers.size() == 1 || !server.equals(node))
            .map(server -> new Address(server.host(), server.rpcPort()))
            .collect(Collectors.toSet()),
        Endpoint.resolveLocal(address));
  }

  private static WitnessWait.Listing describeWait(String nodeName, List<Address> witnesses) {
    return new WitnessWait.Listing(
        witnesses.isEmpty()
            ? List.of()
            : List.of(
                new WitnessWait(nodeName, witnesses.stream().map(Address::toString).toList())));
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private void handleFrame(RpcPeer peer, byte type, int requestId, ByteBuf payload) {
    if (type == ClockSampler.FRAME_TYPE) {
      long time = clockSampler.answerSample(payload);
      peer.sendReply(requestId, out -> out.writeLong(time));
    } else {
      allocateRange(peer, requestId, payload);
    }
  }

  private void allocateRange(RpcPeer peer, int requestId, ByteBuf payload) {
    Ids.Kind kind = payload.readByte() == Ids.Kind.ROW.ordinal() ? Ids.Kind.ROW : Ids.Kind.PLAIN;
    int count = payload.readInt();
    if (count < 1 || count > kind.maxCount) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "ID count " + count + " is not between 1 and " + kind.maxCount);
    }
    long position = fence.isOpen() ? allocator.allocateRange(kind, count) : IdAllocator.EXHAUSTED;
    if (allocator.getRemainingMillis() < SegmentLeaser.MIN_STEP_MILLIS / 2) {
      LockSupport.unpark(leaseThread);
    }
    if (position == IdAllocator.EXHAUSTED) {
      throw new SqlException(
          SqlState.UNAVAILABLE, "ID server " + serverNumber + " has no leased IDs");
    }
    issuedIds.increment(count);
    peer.sendReply(requestId, out -> out.writeByte(serverNumber).writeLong(position));
  }
}
