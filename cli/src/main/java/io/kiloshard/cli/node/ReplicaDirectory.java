package io.kiloshard.cli.node;

import static io.kiloshard.core.config.ClusterConfig.SUPERUSER_NAME;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.replication.RestartRequest;
import io.kiloshard.core.replication.RestartRequest.Repair;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares the data directory of a stopped node of a replicated shard. */
final class ReplicaDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaDirectory.class);

  private final ClusterConfig config;
  private final PostgresInstallation installation;
  private final SuperuserTools tools;
  private final String nodeName;
  private final Path directory;
  private final Path walDirectory;

  ReplicaDirectory(ClusterConfig config, PostgresInstallation installation, String nodeName) {
    this.config = config;
    this.installation = installation;
    this.tools = new SuperuserTools(config, installation);
    this.nodeName = nodeName;
    this.directory = config.getNodeDirectory(nodeName);
    this.walDirectory = directory.resolve("pg_wal");
  }

  static Path getRepairDirectory(ClusterConfig config, String nodeName) {
    return config.getNodeDirectory(nodeName).resolveSibling("." + nodeName + ".repair");
  }

  /**
   * Makes the node start in recovery and fenced, whatever its previous role was. Its disk may be
   * old, so it must write no WAL until the controller has compared it with the other nodes.
   */
  void prepareRecovery() throws IOException {
    setParameters(
        directory, Map.of("synchronous_standby_names", '"' + Replication.FENCE_STANDBY + '"'));
    resetApplicationName();
    installation.writePrivateFile(
        directory.resolve(Replication.PASSWORD_FILE),
        "*:*:*:*:" + config.deriveShardPassword(SUPERUSER_NAME));
    tools.copyCaFile(directory);
    new SlotFiles(installation, directory).deleteOtherSlots();
    deleteUnreachedTimelines();
    runOfflineRecoveryRequest();
    installation.writePrivateFile(directory.resolve("standby.signal"), "");
  }

  /**
   * Runs the controller's {@link RestartRequest}, if there is one. A failure or a crash leaves the
   * directory either unchanged or absent, and the controller then asks again.
   */
  void runRestartRequest() throws IOException {
    Path requestFile = directory.resolve(RestartRequest.FILE_NAME);
    if (!Files.exists(requestFile)) {
      return;
    }
    byte[] json = Files.readAllBytes(requestFile);
    Files.delete(requestFile);
    RestartRequest request = Json.decode(json, RestartRequest.class);
    var streamingParameters =
        Replication.createStreamingParameters(config, nodeName, nodeName, request.primary());
    if (request.repair() == Repair.NONE) {
      setParameters(directory, streamingParameters);
      new SlotFiles(installation, directory).tryCopyChangeSlot(config, request.primary());
      return;
    }
    String source = Replication.formatConnectionString(config, request.primary());
    // This proves that the primary is reachable, and shows its new timeline to pg_rewind.
    runTool("psql", directory, "--no-psqlrc", "--command=CHECKPOINT", source);
    Path repaired = getRepairDirectory(config, nodeName);
    DurableFiles.deleteTree(repaired);
    renameDurably(directory, repaired);
    if (request.repair() == Repair.REBUILD || !tryRewind(repaired, source)) {
      DurableFiles.deleteTree(repaired);
      installation.createPrivateDirectory(repaired);
      new StandbyBuilder(config, installation, nodeName, request.primary(), repaired)
          .buildDirectory();
    }
    setParameters(repaired, streamingParameters);
    new SlotFiles(installation, repaired).tryCopyChangeSlot(config, request.primary());
    renameDurably(repaired, directory);
    LOG.info("Repaired {} from {}", nodeName, request.primary());
  }

  /** The directory may be a copy of a running standby's, whose name commits wait for. */
  private void resetApplicationName() throws IOException {
    Path file = directory.resolve("postgresql.auto.conf");
    installation.writePrivateFile(
        file,
        Replication.APPLICATION_NAME_OPTION
            .matcher(Files.readString(file))
            .replaceAll("application_name=" + nodeName));
  }

  /**
   * A diverged standby fetches its primary's timeline history, and then refuses to start with it.
   */
  private void deleteUnreachedTimelines() throws IOException {
    // Both kinds of name begin with the timeline, and a history file sorts before its segments.
    for (String name : listWalFileNames().reversed()) {
      if (name.matches("[0-9A-F]{24}")) {
        return;
      }
      if (name.endsWith(".history")) {
        Files.delete(walDirectory.resolve(name));
      }
    }
  }

  private List<String> listWalFileNames() throws IOException {
    try (var files = Files.list(walDirectory)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  /**
   * Runs the request of {@link RecoveryWatchdog}, if there is one: appends a shutdown checkpoint on
   * a new timeline, and records where that timeline forks. It can be repeated after a crash.
   */
  private void runOfflineRecoveryRequest() throws IOException {
    Path requestFile = directory.resolve(RecoveryWatchdog.REQUEST_FILE_NAME);
    if (Files.notExists(requestFile)) {
      return;
    }
    if (Files.size(requestFile) == 0) {
      installation.writePrivateFile(requestFile, getNextHistoryFileName());
    }
    Path historyFile = walDirectory.resolve(Files.readString(requestFile));
    if (Files.notExists(historyFile)) {
      recoverOffline();
    }
    if (Files.exists(historyFile) && !hasForkLsn()) {
      String forkLsn = Files.readAllLines(historyFile).getLast().split("\t", -1)[1];
      setParameters(
          directory, Map.of(Replication.FORK_LSN_PARAMETER, forkLsn, "primary_conninfo", ""));
      LOG.info("Recovered {} offline up to {}", nodeName, forkLsn);
    }
    Files.delete(requestFile);
  }

  private String getNextHistoryFileName() throws IOException {
    long timeline =
        listWalFileNames().stream()
            .filter(name -> name.endsWith(".history"))
            .mapToLong(name -> Long.parseLong(name.replace(".history", ""), 16))
            .max()
            .orElse(1);
    return "%08X.history".formatted(timeline + 1);
  }

  private boolean hasForkLsn() throws IOException {
    return Files.readAllLines(directory.resolve("postgresql.auto.conf")).stream()
        .anyMatch(line -> line.startsWith(Replication.FORK_LSN_PARAMETER) && !line.endsWith("''"));
  }

  private void recoverOffline() throws IOException {
    Path signalFile = directory.resolve("recovery.signal");
    installation.writePrivateFile(signalFile, "");
    Files.deleteIfExists(directory.resolve("standby.signal"));
    try {
      runTool(
          "postgres",
          directory,
          "--single",
          "--restore_command=false",
          "--hot_standby=off",
          "template1");
    } catch (IOException e) {
      // A rewound or copied directory becomes consistent only with WAL from its primary.
      LOG.warn("Cannot recover {} offline: {}", nodeName, e.getMessage());
    } finally {
      Files.deleteIfExists(signalFile);
    }
  }

  private boolean tryRewind(Path target, String source) {
    try {
      runTool(
          "pg_rewind",
          target,
          "--target-pgdata=" + installation.getProcessPath(target) + "/.",
          "--source-server=" + source);
      return true;
    } catch (IOException e) {
      LOG.warn("Rebuilding {}, because it cannot be rewound: {}", nodeName, e.getMessage());
      return false;
    }
  }

  private void runTool(String program, Path dataDirectory, String... arguments) throws IOException {
    PostgresInstallation.runToCompletion(
        tools.createProcess(program, dataDirectory, arguments), "");
  }

  /** Has the effect of ALTER SYSTEM. */
  private void setParameters(Path dataDirectory, Map<String, String> parameters)
      throws IOException {
    Path file = dataDirectory.resolve("postgresql.auto.conf");
    String otherLines =
        Files.readString(file)
            .replaceAll("(?m)^(" + String.join("|", parameters.keySet()) + ") =.*\n", "");
    installation.writePrivateFile(
        file, otherLines + PostgresParameters.formatParameters(parameters));
  }

  private void renameDurably(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(Path.of(config.dataDirectory()));
  }
}
