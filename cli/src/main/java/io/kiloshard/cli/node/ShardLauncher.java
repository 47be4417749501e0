package io.kiloshard.cli.node;

import static io.kiloshard.core.config.ClusterConfig.DATABASE_NAME;
import static io.kiloshard.core.config.ClusterConfig.SUPERUSER_NAME;
import static java.util.Objects.requireNonNull;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.postgres.ShardLocales;
import io.kiloshard.core.replication.Replication;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Creates the data directories of shard nodes and prepares their PostgreSQL processes. */
public final class ShardLauncher {
  /**
   * Small segments limit both an idle shard's disk use and the commit that zero-fills a new one.
   */
  private static final int WAL_SEGMENT_MEGABYTES = 4;

  private final ClusterConfig config;

  public ShardLauncher(ClusterConfig config) {
    this.config = config;
  }

  /** Gives each of {@code nodes} that has no database an empty one, copied from a single initdb. */
  public void createMissingDirectories(List<NodeConfig> nodes) throws IOException {
    Map<Path, List<NodeConfig>> missingNodesByPrograms = new LinkedHashMap<>();
    for (NodeConfig node : nodes) {
      if (!PostgresInstallation.isDataDirectory(config.getNodeDirectory(node.name()))) {
        Path programs = PostgresInstallation.findInstallation(config, node).getBinaryDirectory();
        missingNodesByPrograms.computeIfAbsent(programs, _ -> new ArrayList<>()).add(node);
      }
    }
    boolean isNewCluster = nodes.stream().noneMatch(NodeConfig::added);
    for (var group : missingNodesByPrograms.entrySet()) {
      createDirectories(
          PostgresInstallation.openInstallation(group.getKey()), group.getValue(), isNewCluster);
    }
  }

  private void createDirectories(
      PostgresInstallation installation, List<NodeConfig> missingNodes, boolean isNewCluster)
      throws IOException {
    checkVersion(installation.readMajorVersion());
    Path root = Files.createDirectories(Path.of(config.dataDirectory()));
    Path template = Files.createTempDirectory(root, ".template");
    try {
      installation.initializeDirectory(
          template,
          SUPERUSER_NAME,
          config.deriveShardPassword(SUPERUSER_NAME),
          WAL_SEGMENT_MEGABYTES);
      DatabaseLocale locale =
          (isNewCluster
                  ? Optional.ofNullable(config.locale())
                  : ShardLocales.findClusterLocale(config, missingNodes))
              .orElse(DatabaseLocale.DEFAULT);
      installation.executeOffline(
          template,
          config.getInt(Setting.SHARD_MAX_CONNECTIONS),
          "DROP DATABASE postgres\n" + locale.formatCreateDatabase(DATABASE_NAME));
      // Each copy syncs a thousand files. Concurrent ones would delay a running cluster's commits.
      StreamSupport.stream(missingNodes.spliterator(), /* parallel= */ isNewCluster)
          .forEach(node -> copyTemplate(template, config.getNodeDirectory(node.name())));
    } finally {
      DurableFiles.deleteTree(template);
    }
  }

  /** Tests whether a repair has moved the node's directory away, and will put it back. */
  public static boolean isBeingRepaired(ClusterConfig config, NodeConfig node) {
    return Files.exists(ReplicaDirectory.getRepairDirectory(config, node.name()));
  }

  /** Writes the node's configuration files and returns its postgres command. */
  public ProcessBuilder prepareProcess(NodeConfig node) throws IOException {
    OrphanedBackends.killOrphans(config.getNodeDirectory(node.name()));
    StaleLockFiles.deleteFiles(config, node);
    PostgresInstallation installation = PostgresInstallation.findInstallation(config, node);
    var replica = new ReplicaDirectory(config, installation, node.name());
    replica.runRestartRequest();
    createMissingDirectories(List.of(node));
    if (config.isReplicated(node)) {
      replica.prepareRecovery();
    }
    Path directory = config.getNodeDirectory(node.name());
    installation.createPrivateDirectory(config.getSocketDirectory());
    installation.writePrivateFile(
        directory.resolve("postgresql.conf"),
        PostgresParameters.formatConfiguration(config, node, HostResources.detectResources()));
    installation.writePrivateFile(
        directory.resolve("pg_hba.conf"), PostgresParameters.formatAuthenticationRules(config));
    if (config.tls().internal()) {
      // PostgreSQL requires a key file that only its own account can read.
      copyPrivateFile(
          installation,
          requireNonNull(config.tls().certificateFile()),
          directory.resolve("server.crt"));
      copyPrivateFile(
          installation,
          requireNonNull(config.tls().keyFile()),
          directory.resolve(Replication.KEY_FILE));
    }
    return installation.createProcess("postgres", directory);
  }

  /** Throws unless the programs of each shard node in {@code nodes} can open its data. */
  public static void checkPrograms(ClusterConfig config, List<NodeConfig> nodes)
      throws IOException {
    for (NodeConfig node : nodes) {
      if (node.role() == Role.SHARD) {
        var _ = PostgresInstallation.findInstallation(config, node);
      }
    }
  }

  private static void checkVersion(int majorVersion) throws IOException {
    if (majorVersion < PostgresInstallation.MIN_MAJOR_VERSION) {
      throw new IOException(
          "PostgreSQL %d is installed, but %d or newer is required"
              .formatted(majorVersion, PostgresInstallation.MIN_MAJOR_VERSION));
    }
  }

  /** The rename makes a crash leave either a complete directory or none. */
  private void copyTemplate(Path template, Path directory) {
    Path copy = directory.resolveSibling("." + directory.getFileName() + ".partial");
    try {
      DurableFiles.deleteTree(copy);
      PostgresInstallation.runToCompletion(
          new ProcessBuilder("cp", "-a", template.toString(), copy.toString()), "");
      // "initdb --sync-only" would queue all files at once, ahead of the running shards' commits.
      try (Stream<Path> paths = Files.walk(copy)) {
        for (Path path : paths.toList()) {
          DurableFiles.syncPath(path);
        }
      }
      Files.move(copy, directory, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncPath(Path.of(config.dataDirectory()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void copyPrivateFile(PostgresInstallation installation, String source, Path target)
      throws IOException {
    installation.writePrivateFile(target, Files.readString(Path.of(source)));
  }
}
