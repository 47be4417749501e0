package io.kiloshard.id;

import static io.kiloshard.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.testing.PortBlock;
import io.kiloshard.core.testing.TestConfigs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Injects faults into real ID server and ZooKeeper processes under load. For the full rate, pass
 * {@code -Dids.rate=200000 -Dids.phase.millis=5000}.
 */
class IdServiceFaultTest {
  private static final int IDS_PER_SECOND = Integer.getInteger("ids.rate", 10_000);
  private static final Duration PHASE = Duration.ofMillis(Long.getLong("ids.phase.millis", 600));
  private static final long[] CLOCK_ERRORS_MILLIS = {
    -200, -3_600_000, SimulatedIdService.YEAR_MILLIS
  };

  private final PortBlock ports = PortBlock.reserve();
  private final List<NodeProcess> processes = new ArrayList<>();
  private final Histogram totalLatencies = new Histogram(3);
  private final Histogram totalSendDelays = new Histogram(3);
  private ClusterConfig config;
  private IdLoad load;

  @AfterEach
  void stopProcesses() {
    if (load != null) {
      load.close();
    }
    processes.forEach(NodeProcess::close);
    ports.close();
  }

  @Test
  void issuesUniqueIncreasingIdsThroughFaults(@TempDir Path directory) throws Exception {
    config = TestConfigs.createConfig(ports, directory, 3, Role.ID_SERVER, Role.METADATA);
    for (NodeConfig node : config.nodes()) {
      processes.add(new NodeProcess(config, node.name(), 0));
    }
    processes.forEach(process -> waitUntil("the node is ready", process::isReady));
    var replacement =
        NodeConfig.createService("id-server-0", Role.ID_SERVER, "127.0.0.1", 0, ports.getPort(90));
    var addresses = new ArrayList<>(IdServer.getAddresses(config));
    addresses.add(replacement.getRpcAddress());
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      // Loads this JVM's transport classes, which would otherwise count against the first requests.
      waitUntil(
          "a server answers",
          () ->
              client.call(
                      addresses.getFirst(), LeaseLoop.READ_CLOCK_METHOD, new Empty(), Long.class)
                  > 0);
    }
    load = new IdLoad(addresses, RpcSecurity.from(config), IDS_PER_SECOND);
    finishPhase("warm-up");
    totalLatencies.reset();
    totalSendDelays.reset();
    finishPhase("refills only");

    stepClocks();
    replacePausedServer(replacement);
    killMetadataLeader();
    killAllMetadata();

    long[] ids = load.collectIds();
    printLatencies("total", totalLatencies, totalSendDelays);
    assertThat(load.violations).isEmpty();
    assertThat(IntStream.range(1, ids.length).filter(index -> ids[index] == ids[index - 1]).count())
        .as("duplicates")
        .isZero();
    assertThat(Ids.getTimestamp(ids[ids.length - 1])).isBefore(Instant.now().plusSeconds(15));
  }

  private void stepClocks() throws Exception {
    for (int serverNumber = 0; serverNumber < CLOCK_ERRORS_MILLIS.length; serverNumber++) {
      long errorMillis = CLOCK_ERRORS_MILLIS[serverNumber];
      for (NodeProcess server : processes.subList(0, 3)) {
        server.setClockError(errorMillis);
      }
      finishPhase("all clocks " + errorMillis + " ms");
      String nodeName = "id-server-" + serverNumber;
      processes.get(serverNumber).close();
      DurableFiles.deleteTree(config.getNodeDirectory(nodeName));
      processes.set(serverNumber, new NodeProcess(config, nodeName, errorMillis));
      waitUntilIssuing(processes.get(serverNumber), serverNumber);
      finishPhase("kill, empty disk, restart");
    }
  }

  private void replacePausedServer(NodeConfig replacement) throws Exception {
    NodeProcess paused = processes.getFirst();
    paused.sendSignal("STOP");
    var nodes = new ArrayList<>(config.nodes());
    nodes.set(0, replacement);
    processes.add(new NodeProcess(config.withNodes(nodes), replacement.name(), 0));
    waitUntilIssuing(processes.getLast(), 0);
    paused.sendSignal("CONT");
    waitUntil("the resumed server refuses", () -> !paused.isReady());
    finishPhase("pause, replace, resume");
  }

  private void killMetadataLeader() throws IOException, InterruptedException {
    List<NodeProcess> followers = new ArrayList<>();
    for (NodeProcess member : processes.subList(3, 6)) {
      if (!member.isLeader()) {
        followers.add(member);
      }
    }
    processes.subList(3, 6).stream()
        .filter(member -> !followers.contains(member))
        .forEach(NodeProcess::close);
    waitUntil(
        "a follower leads",
        () -> followers.getFirst().isLeader() || followers.getLast().isLeader());
    finishPhase("kill the ZooKeeper leader");
  }

  private void killAllMetadata() throws InterruptedException {
    processes.subList(3, 6).forEach(NodeProcess::close);
    Thread.sleep(SuccessionFence.CONFIRMATION_MILLIS);
    finishPhase("kill all of ZooKeeper");
  }

  private void waitUntilIssuing(NodeProcess server, int serverNumber) {
    waitUntil("the server is ready", server::isReady);
    long previousId = load.getHighestId(serverNumber);
    waitUntil("the server issues IDs", () -> load.getHighestId(serverNumber) > previousId);
  }

  private void finishPhase(String name) throws InterruptedException {
    Thread.sleep(PHASE);
    Histogram latencies = load.latencies.getIntervalHistogram();
    totalLatencies.add(latencies);
    Histogram sendDelays = load.sendDelays.getIntervalHistogram();
    totalSendDelays.add(sendDelays);
    printLatencies(name, latencies, sendDelays);
  }

  private static void printLatencies(String name, Histogram latencies, Histogram sendDelays) {
    System.out.printf(
        "%-28s %9d IDs  p50 %6d us  p99.9 %6d us  max %6d us  send delay p99.9 %6d us%n",
        name,
        latencies.getTotalCount(),
        latencies.getValueAtPercentile(50),
        latencies.getValueAtPercentile(99.9),
        latencies.getMaxValue(),
        sendDelays.getValueAtPercentile(99.9));
  }
}
