package io.kiloshard.cli.node;

import io.kiloshard.agent.runtime.KeepAliveSocketFactory;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.Address;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a standby's data directory from a running primary. A standby streams only after it has
 * replayed all of its local WAL, and the primary retains a limited amount meanwhile. A {@link
 * WalSpool} therefore receives the WAL during the copy, and during the replay of any backlog that
 * is near that limit. See journal/standby-rebuild.md.
 */
final class StandbyBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyBuilder.class);

  /**
   * Half of the primary's limit in bytes. While a standby replays that, the primary writes less.
   * The minimum is three segments, because each round of replay completes two itself.
   */
  private static final String SELECT_MAX_BACKLOG =
      """
      SELECT greatest(CASE setting WHEN '-1' THEN 1::bigint << 62 ELSE setting::bigint << 19 END,
                      3 * pg_size_bytes(current_setting('wal_segment_size')))
        FROM pg_settings WHERE name = 'max_slot_wal_keep_size'
      """;

  private final ClusterConfig config;
  private final PostgresInstallation installation;
  private final String nodeName;
  private final Address primary;
  private final Path directory;

  /** {@code directory} must be empty. */
  StandbyBuilder(
      ClusterConfig config,
      PostgresInstallation installation,
      String nodeName,
      Address primary,
      Path directory) {
    this.config = config;
    this.installation = installation;
    this.nodeName = nodeName;
    this.primary = primary;
    this.directory = directory;
  }

  void buildDirectory() throws IOException {
    try (Connection connection = openConnection();
        var spool =
            new WalSpool(
                connection,
                installation,
                directory.resolveSibling(directory.getFileName() + ".wal"))) {
      long replayStartLsn = spool.getEndLsn();
      copyFiles();
      spool.waitForLsn(switchSegment());
      long maxBacklogBytes = queryPrimary(SELECT_MAX_BACKLOG);
      while (spool.getEndLsn() - replayStartLsn > maxBacklogBytes) {
        replayStartLsn = replayToNewCheckpoint(spool);
        spool.waitForLsn(switchSegment());
      }
      spool.stopCopying();
      spool.moveFiles(directory.resolve("pg_wal"));
      spool.replaceSlot(Replication.getSlotName(nodeName));
    } catch (SQLException e) {
      throw new IOException("cannot rebuild " + nodeName + " from " + primary, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while rebuilding " + nodeName);
    }
  }

  private void copyFiles() throws IOException {
    PostgresInstallation.runToCompletion(
        new SuperuserTools(config, installation)
            .createProcess(
                "pg_basebackup",
                directory,
                "--pgdata=" + installation.getProcessPath(directory) + "/.",
                "--wal-method=none",
                "--checkpoint=fast",
                "--no-manifest",
                "--dbname=" + Replication.formatConnectionString(config, primary)),
        "");
    installation.writePrivateFile(
        directory.resolve("postgresql.conf"),
        PostgresParameters.formatConfiguration(
            config, config.getNode(nodeName), HostResources.detectResources()));
  }

  /** Returns the position from which the next start replays. */
  private long replayToNewCheckpoint(WalSpool spool)
      throws IOException, SQLException, InterruptedException {
    long redoLsn;
    String targetLsn;
    try (Connection connection = openConnection()) {
      Queries.execute(connection, "CHECKPOINT");
      redoLsn =
          Queries.queryValue(
              connection,
              Long.class,
              "SELECT (redo_lsn - '0/0')::bigint FROM pg_control_checkpoint()");
      targetLsn =
          Queries.queryValue(
              connection, String.class, "SELECT checkpoint_lsn::text FROM pg_control_checkpoint()");
    }
    spool.waitForLsn(switchSegment());
    spool.moveFiles(directory.resolve("pg_wal"));
    WalReplay.replayToTarget(
        installation, directory, List.of("--recovery_target_lsn=" + targetLsn), (_, _) -> false);
    LOG.info("{} has replayed the WAL of its rebuild up to {}", nodeName, targetLsn);
    return redoLsn;
  }

  /** Completes the primary's current segment, and returns the end of its last record. */
  private long switchSegment() throws SQLException {
    return queryPrimary("SELECT (pg_switch_wal() - '0/0')::bigint");
  }

  private long queryPrimary(String sql) throws SQLException {
    try (Connection connection = openConnection()) {
      return Queries.queryValue(connection, Long.class, sql);
    }
  }

  /** It has no read timeout, since a checkpoint can take minutes. */
  private Connection openConnection() throws SQLException {
    Properties properties = config.createSuperuserProperties();
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("socketFactory", KeepAliveSocketFactory.class.getName());
    return SuperuserConnections.openConnection(
        properties, primary, ClusterConfig.DATABASE_NAME, /* timeoutSeconds= */ 0);
  }
}
