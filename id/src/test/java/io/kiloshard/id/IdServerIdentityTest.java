package io.kiloshard.id;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.net.Transport;
import io.kiloshard.core.replication.WitnessWait;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcConnection;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.core.testing.TestConfigs;
import io.kiloshard.metadata.MetadataServer;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Neither a host name, a refused connection nor the order of entries identifies a server. */
class IdServerIdentityTest {
  private final PortBlock ports = PortBlock.reserve();
  private final List<NodeProcess> processes = new ArrayList<>();
  private @TempDir Path directory;
  private ClusterConfig config;

  @BeforeEach
  void createConfig() {
    config = TestConfigs.createConfig(ports, directory, 3, Role.ID_SERVER, Role.METADATA);
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(NodeProcess::close);
    ports.close();
  }

  @Test
  void successorThatTakesOverTheHostNameWaitsForWitnessesUntilTheyAreSkipped() throws Exception {
    int port = ports.getPort(90);
    var nodes = new ArrayList<>(config.nodes());
    nodes.set(0, NodeConfig.createService("id-server-0", Role.ID_SERVER, "localhost", 0, port));
    config = config.withNodes(nodes);
    for (NodeConfig node : nodes) {
      processes.add(new NodeProcess(config, node.name(), 0));
    }
    processes.forEach(process -> waitUntil("the node is ready", process::isReady));
    processes.get(1).sendSignal("STOP");

    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
    processes.add(new NodeProcess(config, "id-server-0", 0, "-Djdk.net.hosts.file=" + hostsFile));

    var successor = new InetSocketAddress("127.0.0.2", port);
    var expected =
        List.of(new WitnessWait("id-server-0", List.of("127.0.0.1:" + nodes.get(1).rpcPort())));
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      Callable<List<WitnessWait>> listWaits =
          () ->
              client
                  .call(successor, WitnessWait.LIST_METHOD, new Empty(), WitnessWait.Listing.class)
                  .waits();
      waitUntil(
          "the successor waits for the paused witness", () -> listWaits.call().equals(expected));
      client.call(successor, WitnessWait.SKIP_METHOD, new Empty(), WitnessWait.Listing.class);
      assertThat(listWaits.call()).isEmpty();
    }
  }

  /** An only server is its own witness, so its witness's host name moves with its own. */
  @Test
  void processWithoutZooKeeperStopsAfterTheHostNameOfItsWitnessHasMoved() throws Exception {
    List<NodeConfig> members = config.getNodes(Role.METADATA);
    int port = ports.getPort(90);
    NodeConfig server =
        NodeConfig.createService("id-server-0", Role.ID_SERVER, "localhost", 0, port);
    config = config.withNodes(Stream.concat(members.stream(), Stream.of(server)).toList());
    for (NodeConfig member : members) {
      processes.add(new NodeProcess(config, member.name(), 0));
    }
    // The old process knows only the first member.
    processes.add(
        new NodeProcess(config.withNodes(List.of(members.getFirst(), server)), server.name(), 0));
    var oldAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    waitUntil("the old process issues IDs", () -> issuesId(oldAddress));
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      var claim = new HolderWitness.Claim(0, 1);
      waitUntil(
          "the old process confirms itself",
          () -> client.call(oldAddress, HolderWitness.METHOD, claim, Boolean.class));
    }
    processes.getFirst().close();

    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
    processes.add(new NodeProcess(config, server.name(), 0, "-Djdk.net.hosts.file=" + hostsFile));
    waitUntil("the successor issues IDs", () -> issuesId(new InetSocketAddress("127.0.0.2", port)));

    assertThat(issuesId(oldAddress)).isFalse();
  }

  @Test
  void successorOfACleanlyStoppedServerNeedsNoWitness() throws Exception {
    for (NodeConfig member : config.getNodes(Role.METADATA)) {
      processes.add(new NodeProcess(config, member.name(), 0));
    }
    var nodes = new ArrayList<>(config.nodes());
    // The witness accepts connections and never answers.
    try (var witness = new ServerSocket()) {
      witness.bind(nodes.get(1).getRpcAddress());
      for (int port : List.of(ports.getPort(90), ports.getPort(91))) {
        nodes.set(0, NodeConfig.createService("id-server-0", Role.ID_SERVER, "127.0.0.1", 0, port));
        try (var _ = IdServer.start(config.withNodes(nodes), "id-server-0")) {
          waitUntil("the server issues IDs", () -> issuesId(nodes.getFirst().getRpcAddress()));
        }
      }
    }
  }

  private boolean issuesId(InetSocketAddress address) {
    EventLoopGroup group = Transport.createEventLoopGroup("id-test", 1);
    try {
      return RpcConnection.connect(group.next(), address, RpcSecurity.from(config))
          .thenComposeAsync(
              connection ->
                  connection.call(
                      IdServer.ALLOCATE_FRAME_TYPE,
                      out -> out.writeByte(Ids.Kind.PLAIN.ordinal()).writeInt(1),
                      _ -> true),
              group.next())
          .exceptionally(_ -> false)
          .join();
    } finally {
      Transport.stopEventLoopGroup(group);
    }
  }

  @Test
  void refusedConnectionCountsOnlyIfTheLocalPortIsFree() throws Exception {
    // No server has had this port, whose closed connections would keep it from being bound.
    var witness = new Address("127.0.0.1", ports.getPort(97));
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      var witnesses = new RpcWitnessClient(client, 0);
      // Like a server behind a rejecting firewall, this socket has the port and refuses
      // connections.
      try (var socket = new Socket()) {
        socket.setReuseAddress(false);
        socket.bind(new InetSocketAddress(witness.host(), witness.port()));
        assertThatThrownBy(witnesses.confirmHolder(witness, 1)::join)
            .hasMessageContaining(witness.host());
      }
      assertThat(witnesses.confirmHolder(witness, 1).join()).isFalse();
    }
  }

  @Test
  void refusesToStartAfterTheEntriesWereReordered() throws Exception {
    IdServer.start(config, "id-server-0").close();
    Path memberDirectory = Files.createDirectories(config.getNodeDirectory("metadata-0"));
    Files.writeString(memberDirectory.resolve("myid"), "1");
    var nodes = new ArrayList<>(config.nodes());
    Collections.swap(nodes, 0, 1);
    Collections.swap(nodes, 3, 4);
    ClusterConfig reordered = config.withNodes(nodes);

    assertThatThrownBy(() -> IdServer.start(reordered, "id-server-0").close())
        .hasMessageContaining("server number from 0 to 1");
    assertThatThrownBy(() -> MetadataServer.start(reordered, "metadata-0").close())
        .hasMessageContaining("server number from 1 to 2");
  }
}
