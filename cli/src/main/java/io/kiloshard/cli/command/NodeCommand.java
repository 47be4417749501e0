package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.replication.WitnessWait;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.Empty;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.core.shard.AcceptDataLoss;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Stop or start one node on this host.")
final class NodeCommand {
  /** A healthy node stays unready while nodes that it depends on are stopped. */
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(15);

  /** A repair scans every table that has a global index or a foreign key to a reference table. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofDays(1);

  private static final Duration REPAIR_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MIN_REPAIR_ATTEMPTS = 5;

  @Command(name = "stop", description = "Stop a node and keep it down.")
  void stopNode(@Parameters(paramLabel = "NAME") String name, @Mixin ClusterOptions options)
      throws IOException, InterruptedException {
    LocalCluster cluster = options.openCluster();
    cluster.stopNodes(List.of(cluster.getLocalNode(name)));
    options.getProgressOutput().println("Stopped " + name);
  }

  @Command(
      name = "accept-data-loss",
      description = "Let a shard serve from a disk that lacks acknowledged commits.")
  void acceptDataLoss(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--accept-drop",
              paramLabel = "VERSION",
              description = "Let the lost schema changes up to this one drop values of the disk.")
          long acceptedDropVersion,
      @Mixin ClusterOptions options)
      throws IOException, InterruptedException {
    ClusterConfig config = options.readConfig();
    NodeConfig node = config.findNode(name).orElse(null);
    if (node != null && node.agent() == null) {
      throw new IllegalArgumentException("node " + name + " does not have role shard");
    }
    // An attached shard is only in the routing table.
    List<NodeConfig> agents =
        config.getNodes(Role.AGENT).stream()
            .filter(agent -> node == null || agent.name().equals(node.agent()))
            .toList();
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      String outcome = "Accepted the data loss of " + name;
      try {
        sendAcceptance(client, name, agents);
      } catch (SqlException e) {
        if (!e.hasSqlState(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)) {
          throw e;
        }
        // An interrupted run may have accepted the loss without completing the repair.
        outcome = name + " has no further data loss to accept";
      }
      List<String> warnings =
          repairDataLoss(
              client, new AcceptDataLoss(name, acceptedDropVersion), config.getNodes(Role.PROXY));
      options
          .getProgressOutput()
          .println(outcome + "; reference tables and global indexes are complete");
      warnings.forEach(warning -> options.getProgressOutput().println("warning: " + warning));
    }
  }

  /** Tries {@code agents} in turn until one has the node. */
  private static void sendAcceptance(
      ControlClient client, String nodeName, List<NodeConfig> agents) {
    for (NodeConfig agent : agents) {
      try {
        client.call(
            agent.getRpcAddress(),
            AcceptDataLoss.METHOD,
            new AcceptDataLoss(nodeName),
            Empty.class);
        return;
      } catch (SqlException e) {
        if (!e.hasSqlState(SqlState.UNDEFINED_OBJECT) || agent.equals(agents.getLast())) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns the warnings. Retries on the next proxy, since a proxy may be down or the shard not
   * activated yet.
   */
  private static List<String> repairDataLoss(
      ControlClient client, AcceptDataLoss request, List<NodeConfig> proxies)
      throws InterruptedException {
    int maxAttempts = Math.max(MIN_REPAIR_ATTEMPTS, 2 * proxies.size());
    for (int attempt = 0; ; attempt++) {
      NodeConfig proxy = proxies.get(attempt % proxies.size());
      try {
        return client
            .call(
                proxy.getRpcAddress(),
                AcceptDataLoss.REPAIR_METHOD,
                request,
                AcceptDataLoss.RepairReply.class,
                REPAIR_TIMEOUT)
            .warnings();
      } catch (SqlException e) {
        if (e.hasSqlState(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)) {
          throw e;
        }
        if (attempt + 1 == maxAttempts) {
          throw e.withField(
              'M', "the repair is incomplete, so run this command again: " + e.getMessage());
        }
      }
      Thread.sleep(REPAIR_RETRY_DELAY);
    }
  }

  @Command(
      name = "skip-witnesses",
      description = "Let the shards and ID servers that now wait for witnesses serve without them.")
  void skipWitnesses(@Mixin ClusterOptions options) throws IOException {
    List<WitnessWait> waits = WitnessWaits.callNodes(options.readConfig(), WitnessWait.SKIP_METHOD);
    if (waits.isEmpty()) {
      options.getProgressOutput().println("No reachable node waits for a witness");
    }
    for (WitnessWait wait : waits) {
      options
          .getProgressOutput()
          .printf("%s serves without %s%n", wait.name(), String.join(", ", wait.witnessNames()));
    }
  }

  @Command(name = "start", description = "Start a stopped node.")
  void startNode(@Parameters(paramLabel = "NAME") String name, @Mixin ClusterOptions options)
      throws IOException, InterruptedException {
    LocalCluster cluster = options.openCluster();
    List<NodeConfig> nodes = List.of(cluster.getLocalNode(name));
    cluster.startNodes(nodes);
    boolean isReady = cluster.waitForNodes(nodes, READINESS_TIMEOUT, _ -> {}).isEmpty();
    options
        .getProgressOutput()
        .println("Started " + name + (isReady ? "" : "; it is not ready yet"));
  }
}
