package io.kiloshard.cli.node;

import io.kiloshard.controller.backup.Archive;
import io.kiloshard.controller.backup.RestorePoint;
import io.kiloshard.controller.backup.RestoredState;
import io.kiloshard.core.backup.WalChain;
import io.kiloshard.core.backup.WalPosition;
import io.kiloshard.core.backup.WalSegment;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.replication.RestartRequest;
import io.kiloshard.core.routing.ShardInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Turns a base backup and its WAL into the data directory of a shard of a new cluster. */
public final class ShardRestorer {
  /** These describe the original node's role among its standbys. */
  private static final List<String> OBSOLETE_FILE_NAMES =
      List.of(
          "standby.signal",
          "backup_manifest",
          RestartRequest.FILE_NAME,
          RecoveryWatchdog.REQUEST_FILE_NAME);

  private static final String LOCALE_FILE_NAME = "kiloshard-locale";

  private final ClusterConfig config;
  private final Archive archive;
  private final RestorePoint point;

  public ShardRestorer(ClusterConfig config, Archive archive, RestorePoint point) {
    this.config = config;
    this.archive = archive;
    this.point = point;
  }

  /**
   * Creates {@code directory} with the state of {@code shard} at the point, cleanly shut down.
   * Returns the locale of its database.
   */
  public DatabaseLocale restoreShard(ShardInfo shard, Path directory) throws IOException {
    WalPosition position = Objects.requireNonNull(point.shards().get(shard.id()));
    WalChain chain = archive.getChain(shard.id(), position.chainMillis());
    Path base = chain.getBaseDirectory(position.baseMillis());
    WalChain.Reader wal = chain.openReader(position);
    PostgresInstallation installation = PostgresInstallation.findInstallation(base);
    copyBaseBackup(installation, base, directory);
    for (String name : OBSOLETE_FILE_NAMES) {
      Files.deleteIfExists(directory.resolve(name));
    }
    Files.writeString(directory.resolve("postgresql.auto.conf"), "");
    Files.writeString(
        directory.resolve("postgresql.conf"),
        PostgresParameters.formatConfiguration(
            config, config.getNode(shard.name()), HostResources.detectResources()));
    installation.createPrivateDirectory(directory);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        installation.transferOwnership(path);
      }
    }
    int timeline = WalSegment.parseName(position.segmentName(), position.segmentSize()).timeline();
    String nameOption = "--recovery_target_name=" + point.name();
    String timelineOption = "--recovery_target_timeline=" + timeline;
    WalReplay.replayToTarget(
        installation, directory, List.of(nameOption, timelineOption), wal::copyFile);
    promoteShard(installation, shard, directory, nameOption, timelineOption);
    Path localeFile = directory.resolve(LOCALE_FILE_NAME);
    List<String> localeRow = List.of(Files.readString(localeFile).split("\t", -1));
    Files.delete(localeFile);
    return DatabaseLocale.fromRow(localeRow);
  }

  /** Verifies the copy, because cp silently omits the files that a concurrent prune has deleted. */
  private static void copyBaseBackup(PostgresInstallation installation, Path base, Path directory)
      throws IOException {
    PostgresInstallation.runToCompletion(
        new ProcessBuilder("cp", "-R", base.toString(), directory.toString()), "");
    var verification =
        new ProcessBuilder(
            installation.getProgram("pg_verifybackup").toString(), "--no-parse-wal", "--quiet");
    Replication.SECRET_FILES.forEach(name -> verification.command().add("--ignore=" + name));
    verification.command().add(directory.toString());
    try {
      PostgresInstallation.runToCompletion(verification, "");
    } catch (IOException e) {
      throw new IOException("the copy of " + base + " does not match its manifest", e);
    }
  }

  /**
   * Repeats the replay from its last checkpoint, whose WAL is in pg_wal now. PostgreSQL exits with
   * an error unless it reaches the point.
   */
  private void promoteShard(
      PostgresInstallation installation,
      ShardInfo shard,
      Path directory,
      String nameOption,
      String timelineOption)
      throws IOException {
    installation.writePrivateFile(directory.resolve("recovery.signal"), "");
    PostgresInstallation.runToCompletion(
        installation.createProcess(
            "postgres",
            directory,
            "--single",
            "--exit_on_error=on",
            "--hot_standby=off",
            "--search_path=pg_catalog,pg_temp",
            "--restore_command=false",
            nameOption,
            timelineOption,
            "--recovery_target_action=promote",
            ClusterConfig.DATABASE_NAME),
        """
        ALTER ROLE %s PASSWORD '%s'
        UPDATE kiloshard.shard SET identity = '%s'
        COPY (%s) TO %s
        """
            .formatted(
                ClusterConfig.SUPERUSER_NAME,
                config.deriveShardPassword(ClusterConfig.SUPERUSER_NAME),
                RestoredState.deriveIdentity(config, shard),
                DatabaseLocale.QUERY.replace('\n', ' '),
                SqlText.quoteLiteral(
                    installation.getProcessPath(directory) + "/" + LOCALE_FILE_NAME)));
  }
}
