package io.kiloshard.cli.command;

import io.kiloshard.agent.schema.SessionDefaults;
import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.local.ProcessIdentity;
import io.kiloshard.cli.node.ShardLauncher;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.Address;
import io.kiloshard.core.rpc.ControlClient;
import io.kiloshard.core.rpc.RpcSecurity;
import io.kiloshard.metadata.MetadataStore;
import io.kiloshard.metadata.RestartNotice;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "restart",
    description =
        "Restart this host's nodes one at a time, with this build and the current configuration.")
final class RestartCommand implements Callable<Integer> {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(10);
  private static final int CHECKPOINT_TIMEOUT_SECONDS = 600;

  @Mixin ClusterOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    LocalCluster cluster = options.openCluster();
    ShardLauncher.checkPrograms(cluster.getConfig(), cluster.getLocalNodes());
    try (AdminJob job = AdminJob.connect(options);
        MetadataStore store = MetadataStore.connect(cluster.getConfig())) {
      var processes = new HashMap<NodeConfig, Optional<ProcessIdentity>>();
      for (NodeConfig node : cluster.getLocalNodes()) {
        if (cluster.isRunning(node)) {
          processes.put(node, cluster.getRunDirectory().findProcess(node.name()));
        }
      }
      if (processes.isEmpty()) {
        throw new IOException("'kiloshard up' has started no node on this host");
      }
      checkSessionDefaults(cluster.getConfig(), waitForShards(job));
      cluster.restartSupervisor();
      // Agents create the users' roles, which proxies rely on.
      for (Role role :
          List.of(
              Role.METADATA, Role.ID_SERVER, Role.CONTROLLER, Role.AGENT, Role.SHARD, Role.PROXY)) {
        for (NodeConfig node : cluster.getConfig().getNodes(role)) {
          // A switchover has restarted the former primary.
          if (cluster.getRunDirectory().findProcess(node.name()).equals(processes.get(node))) {
            restartWithSwitchovers(cluster, job, store, node);
          }
        }
      }
      waitForShards(job);
    }
    return ExitCode.OK;
  }

  /** While shards differ in such a default, one statement stores different values on them. */
  private static void checkSessionDefaults(ClusterConfig config, ClusterStatus status)
      throws IOException, SQLException {
    for (ClusterStatus.Shard shard : status.shards()) {
      NodeConfig node = config.findNode(shard.primary()).orElse(null);
      if (node == null) {
        continue;
      }
      try (Connection connection = openConnection(config, node)) {
        List<String> names = SessionDefaults.listChangedNames(connection, config);
        if (!names.isEmpty()) {
          throw new IOException(
              "%s must change on all shards at once; stop every node with 'down', then run 'up'"
                  .formatted(names));
        }
      }
    }
  }

  private static Connection openConnection(ClusterConfig config, NodeConfig node)
      throws SQLException {
    return SuperuserConnections.openConnection(
        config, new Address(node.host(), node.port()), CHECKPOINT_TIMEOUT_SECONDS);
  }

  /** Standbys take over from the primaries that depend on {@code node}, until it is back. */
  private void restartWithSwitchovers(
      LocalCluster cluster, AdminJob job, MetadataStore store, NodeConfig node)
      throws IOException, InterruptedException, SQLException {
    ClusterConfig config = cluster.getConfig();
    waitForPeers(cluster, node);
    List<ClusterStatus.Shard> dependentShards =
        waitForShards(job).shards().stream()
            .filter(
                shard ->
                    shard.primary().equals(node.name())
                        || config
                            .findNode(shard.primary())
                            .filter(primary -> node.name().equals(primary.agent()))
                            .isPresent())
            .toList();
    if (dependentShards.isEmpty()) {
      replaceProcess(cluster, job, node, dependentShards);
    } else {
      RestartNotice.publishNotice(
          store, dependentShards.stream().map(ClusterStatus.Shard::id).toList());
      try (var _ = new ExitCleanup(() -> RestartNotice.publishNotice(store, List.of()))) {
        replaceProcess(cluster, job, node, dependentShards);
      }
    }
    options.getProgressOutput().println("Restarted " + node.name());
  }

  /** A restarted metadata node waits for every other member, so none may be down. */
  private static void waitForPeers(LocalCluster cluster, NodeConfig node)
      throws IOException, InterruptedException {
    if (node.role() != Role.METADATA) {
      return;
    }
    List<NodeConfig> unreadyNodes =
        cluster.waitForNodes(cluster.getConfig().getNodes(Role.METADATA), PEER_TIMEOUT, _ -> {});
    if (!unreadyNodes.isEmpty()) {
      throw new IOException(
          "restarting %s could end ZooKeeper's quorum, because %s is not ready; start that first"
              .formatted(node.name(), unreadyNodes.getFirst().name()));
    }
  }

  private static void replaceProcess(
      LocalCluster cluster,
      AdminJob job,
      NodeConfig node,
      List<ClusterStatus.Shard> dependentShards)
      throws IOException, InterruptedException, SQLException {
    List<ClusterStatus.Shard> replicatedShards =
        dependentShards.stream().filter(shard -> shard.nodes().size() > 1).toList();
    for (ClusterStatus.Shard shard : replicatedShards) {
      ShardSwitchoverCommand.switchPrimary(
          job, shard, null, /* force= */ false, /* isRestart= */ true);
    }
    if (node.role() != Role.SHARD || replicatedShards.isEmpty()) {
      if (node.role() == Role.SHARD && !dependentShards.isEmpty()) {
        drainShard(cluster.getConfig(), node, dependentShards.getFirst().id());
      }
      cluster.restartNode(node);
      cluster.waitUntilReady(List.of(node), _ -> {});
    }
    for (ClusterStatus.Shard shard : replicatedShards) {
      ShardSwitchoverCommand.switchPrimary(
          job,
          waitForShards(job).getShard(shard.name()),
          shard.primary(),
          /* force= */ false,
          /* isRestart= */ true);
    }
    waitForShards(job);
  }

  private static void drainShard(ClusterConfig config, NodeConfig node, int shardId)
      throws SQLException {
    // Statements wait during the shutdown checkpoint, which this one shortens.
    try (Connection connection = openConnection(config, node);
        Statement statement = connection.createStatement()) {
      statement.execute("CHECKPOINT");
    }
    NodeConfig agent = config.getNode(Objects.requireNonNull(node.agent()));
    try (var client = new ControlClient(RpcSecurity.from(config))) {
      Replication.drainShard(client, agent.getRpcAddress(), shardId, /* isRestart= */ true);
    }
  }

  private static ClusterStatus waitForShards(AdminJob job)
      throws IOException, InterruptedException {
    return job.waitForStatus(
            RECOVERY_TIMEOUT,
            status ->
                status.shards().stream().allMatch(shard -> shard.serving() && !shard.degraded()))
        .orElseThrow(
            () -> new IOException("a shard is degraded or not serving; see 'kiloshard status'"));
  }
}
