package io.kiloshard.cli.fault;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.postgres.PostgresInstallation;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Drops the TCP packets of one local node with nftables. Nodes share the loopback address, so a
 * node is identified by its ports. A connection that it opens during the fault works until the next
 * scan of its sockets. Unix sockets are not affected.
 */
final class NetworkPartition {
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(100);

  /** Captures the local port and the pid in a line of {@code ss --tcp --numeric --processes}. */
  private static final Pattern SOCKET_LINE = Pattern.compile(":(\\d+) +\\S+ +users:.*?pid=(\\d+)");

  /** Which of the node's packets are dropped. */
  enum Direction {
    INBOUND,
    OUTBOUND,
    BOTH
  }

  private NetworkPartition() {}

  /** Refuses to run where a packet filter rule could affect other programs. */
  static void checkPrivateNamespace() throws IOException {
    for (NetworkInterface device : NetworkInterface.networkInterfaces().toList()) {
      if (!device.isLoopback()) {
        throw new IOException(
            "partitions require a network namespace with only loopback, but "
                + device.getName()
                + " exists; bin/verify creates such a namespace");
      }
    }
  }

  static void isolateNode(
      LocalCluster cluster, NodeConfig node, Direction direction, Duration duration)
      throws IOException, InterruptedException {
    String table = "inet kiloshard-" + node.name();
    String rules =
        (direction == Direction.OUTBOUND ? "" : "tcp dport @ports drop; ")
            + (direction == Direction.INBOUND ? "" : "tcp sport @ports drop; ");
    runNft(
        "table %s { set ports { type inet_service; }; chain input { type filter hook input priority 0; %s}; }"
            .formatted(table, rules));
    try {
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < duration.toNanos()) {
        runNft(
            "add element %s ports { %s }"
                .formatted(table, String.join(", ", listPorts(cluster, node))));
        Thread.sleep(SCAN_INTERVAL);
      }
    } finally {
      runNft("delete table " + table);
    }
  }

  private static Set<String> listPorts(LocalCluster cluster, NodeConfig node) throws IOException {
    var ports = new HashSet<String>();
    node.listPorts().forEach(port -> ports.add(port.toString()));
    List<Long> pids = NodeFaults.listPids(cluster, node);
    try (var lines =
        new ProcessBuilder("ss", "--tcp", "--numeric", "--processes")
            .start()
            .inputReader(StandardCharsets.UTF_8)) {
      lines
          .lines()
          .flatMap(line -> SOCKET_LINE.matcher(line).results())
          .filter(match -> pids.contains(Long.valueOf(match.group(2))))
          .forEach(match -> ports.add(match.group(1)));
    }
    return ports;
  }

  private static void runNft(String script) throws IOException {
    PostgresInstallation.runToCompletion(new ProcessBuilder("nft", "--file", "-"), script + "\n");
  }
}
