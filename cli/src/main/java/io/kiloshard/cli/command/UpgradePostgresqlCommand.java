package io.kiloshard.cli.command;

import io.kiloshard.cli.local.LocalCluster;
import io.kiloshard.cli.local.LocalTopology;
import io.kiloshard.cli.local.NodeProbe;
import io.kiloshard.controller.admin.AdminRequests.AddShards;
import io.kiloshard.controller.admin.AdminRequests.RemoveShard;
import io.kiloshard.controller.status.ClusterStatus;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.postgres.PostgresInstallation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Moves each shard's buckets to a spare shard of the new version, creates the shard again, and
 * moves them back. The configuration and the routing table determine the next step, so a repeated
 * command resumes. See journal/major-upgrade.md.
 */
@Command(
    name = "upgrade-postgresql",
    description = "Move the shards to a newer major version of PostgreSQL while clients continue.")
final class UpgradePostgresqlCommand implements Callable<Integer> {
  private static final String SPARE_SUFFIX = "-spare";

  @Mixin ClusterOptions options;

  @Option(
      names = "--bin",
      paramLabel = "DIRECTORY",
      required = true,
      description = "The directory with the new version's initdb and postgres.")
  Path binaryDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (options.configFile != null) {
      throw new IllegalArgumentException(
          "upgrade-postgresql does not modify a --config file; docs/upgrading.md has the steps for many hosts");
    }
    PostgresInstallation installation = PostgresInstallation.openInstallation(binaryDirectory);
    int majorVersion = installation.readMajorVersion();
    try (var _ = options.lockTopology();
        AdminJob job = AdminJob.connect(options)) {
      ClusterConfig config = options.readConfig();
      List<String> shardNames = listShardNames(config, job.readCurrentStatus());
      for (NodeConfig node : config.getNodes(Role.SHARD)) {
        int dataVersion = readDataVersion(config, node.name());
        if (dataVersion > majorVersion) {
          throw new IllegalArgumentException(
              "%s runs PostgreSQL %d, which is newer than version %d in %s"
                  .formatted(node.name(), dataVersion, majorVersion, binaryDirectory));
        }
      }
      for (String name : shardNames) {
        upgradeShard(job, name, installation);
        options.getOutput().printf("%s runs PostgreSQL %d%n", name, majorVersion);
      }
      job.readCurrentStatus().shards().stream()
          .filter(shard -> !shardNames.contains(shard.name()))
          .forEach(
              shard ->
                  options
                      .getProgressOutput()
                      .printf("warning: the attached shard %s is not upgraded%n", shard.name()));
    }
    return ExitCode.OK;
  }

  /** Returns the configured members, including one whose buckets are on its spare. */
  private static List<String> listShardNames(ClusterConfig config, ClusterStatus status) {
    List<String> names = config.getNodes(Role.SHARD).stream().map(NodeConfig::name).toList();
    // A restored cluster can have a spare without its shard, which is then an ordinary shard.
    List<String> spareNames = names.stream().map(name -> name + SPARE_SUFFIX).toList();
    return names.stream()
        .filter(name -> !spareNames.contains(name))
        .filter(name -> hasShard(status, name) || hasShard(status, name + SPARE_SUFFIX))
        .toList();
  }

  private void upgradeShard(AdminJob job, String name, PostgresInstallation installation)
      throws IOException, InterruptedException {
    String spareName = name + SPARE_SUFFIX;
    Optional<String> primary =
        job.readCurrentStatus().findShard(name).map(ClusterStatus.Shard::primary);
    if (primary.isPresent()
        && PostgresInstallation.readDataVersion(
                options.readConfig().getNodeDirectory(primary.get()))
            != installation.readMajorVersion()) {
      if (!isMember(job, spareName)) {
        configureSpare(name, spareName, installation.getBinaryDirectory());
        createShard(job, spareName, installation.getBinaryDirectory());
      }
      replaceShard(job, name, spareName);
    }
    if (isMember(job, spareName)) {
      if (!isMember(job, name)) {
        createShard(job, name, installation.getBinaryDirectory());
      }
      replaceShard(job, spareName, name);
    }
    LocalCluster cluster = options.openCluster();
    List<NodeConfig> spareNodes = cluster.getConfig().getShardNodes(spareName);
    if (!spareNodes.isEmpty()) {
      checkRemoved(job, spareName);
      cluster.deleteNodes(spareNodes);
    }
  }

  private void configureSpare(String name, String spareName, Path programs) throws IOException {
    LocalCluster cluster = options.openCluster();
    ClusterConfig config = cluster.getConfig();
    if (config.findNode(spareName).isPresent()) {
      return;
    }
    LocalTopology topology = LocalTopology.from(config);
    topology.addShardLike(spareName, config.getShardNodes(name), programs);
    ClusterConfig newConfig = config.withNodes(topology.getNodes());
    NodeProbe.checkPortsFree(newConfig.getShardNodes(spareName));
    cluster.markStopped(newConfig.getShardNodes(spareName));
    cluster.updateConfig(newConfig);
  }

  /** Gives the configured shard {@code name}, which is no member, empty nodes and submits it. */
  private void createShard(AdminJob job, String name, Path programs)
      throws IOException, InterruptedException {
    checkRemoved(job, name);
    LocalCluster cluster = options.openCluster();
    List<NodeConfig> oldNodes = cluster.getConfig().getShardNodes(name);
    cluster.stopAndErase(oldNodes);
    ClusterConfig config =
        cluster
            .getConfig()
            .withNodes(
                cluster.getConfig().nodes().stream()
                    .map(
                        node ->
                            oldNodes.contains(node)
                                ? node.asAdded().withPostgresBin(programs.toString())
                                : node)
                    .toList());
    cluster = cluster.updateConfig(config);
    ShardAddCommand.startShardNodes(cluster, config.getShardNodes(name));
    job.getController()
        .sendRequest(
            AddShards.METHOD,
            new AddShards(
                ShardAddCommand.convertToNodeLists(config, List.of(name)), /* rebalance= */ false));
  }

  /** Removes shard {@code name}, once its successor has all of its standbys. */
  private void replaceShard(AdminJob job, String name, String successorName)
      throws IOException, InterruptedException {
    options.getProgressOutput().printf("Moving the buckets of %s to %s%n", name, successorName);
    ClusterStatus status =
        job.waitUntil(
            current -> {
              ClusterStatus.Shard successor = current.getShard(successorName);
              return !successor.state().equals("creating")
                  && successor.serving()
                  && !successor.degraded();
            });
    if (hasShard(status, name)) {
      checkFreeSpace(status.getShard(name), status.getShard(successorName));
      job.getController().sendRequest(RemoveShard.METHOD, new RemoveShard(name, successorName));
      job.waitForRemoval(name);
    }
  }

  /** A plan of explicit moves has no disk budget. */
  private void checkFreeSpace(ClusterStatus.Shard source, ClusterStatus.Shard target)
      throws IOException {
    long requiredBytes =
        (source.load().dataBytes() - target.load().dataBytes()) * target.nodes().size();
    long freeBytes = Files.getFileStore(options.getConfigFile()).getUsableSpace();
    if (requiredBytes > freeBytes) {
      throw new IOException(
          "a second copy of %s needs %,d MB, but only %,d MB are free"
              .formatted(source.name(), requiredBytes >> 20, freeBytes >> 20));
    }
  }

  /** The routing table also lacks a shard after a loss of ZooKeeper's data. */
  private void checkRemoved(AdminJob job, String name) throws IOException, InterruptedException {
    if (!MembershipCheck.checkMembers(options.readConfig(), job) || isMember(job, name)) {
      throw new IllegalStateException(
          "no serving shard can confirm that %s has no rows; repeat the command later"
              .formatted(name));
    }
  }

  /** Returns 0 for a node without data. */
  private static int readDataVersion(ClusterConfig config, String nodeName) throws IOException {
    Path directory = config.getNodeDirectory(nodeName);
    return PostgresInstallation.isDataDirectory(directory)
        ? PostgresInstallation.readDataVersion(directory)
        : 0;
  }

  private static boolean isMember(AdminJob job, String name)
      throws IOException, InterruptedException {
    return hasShard(job.readCurrentStatus(), name);
  }

  private static boolean hasShard(ClusterStatus status, String name) {
    return status.findShard(name).isPresent();
  }
}
