package io.kiloshard.cli.node;

import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.postgres.PostgresInstallation;
import io.kiloshard.core.postgres.Queries;
import io.kiloshard.core.postgres.SuperuserConnections;
import io.kiloshard.core.replication.Replication;
import io.kiloshard.core.routing.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replication slots in the data directory of a stopped node. */
record SlotFiles(PostgresInstallation installation, Path dataDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(SlotFiles.class);
  private static final int TIMEOUT_SECONDS = 5;

  /**
   * The slot's state is read before the snapshots, so those include the one at its restart
   * position. Without it, decoding would skip the commits until it had built another.
   */
  private static final String SELECT_STATE =
      """
      SELECT slot_name, pg_read_binary_file('pg_replslot/' || slot_name || '/state'), restart_lsn
        FROM pg_replication_slots
       WHERE starts_with(slot_name, ?) AND confirmed_flush_lsn IS NOT NULL AND NOT pg_is_in_recovery()
      """;

  /** PostgreSQL removes a snapshot only after the slot's stored restart position has passed it. */
  private static final String SELECT_SNAPSHOTS =
      """
      SELECT name, pg_read_binary_file('pg_logical/snapshots/' || name)
        FROM pg_ls_dir('pg_logical/snapshots') name WHERE name ~ '^[0-9A-F]+-[0-9A-F]+[.]snap$'
      """;

  /** A segment's name is its timeline and then its position. */
  private static final String SELECT_SEGMENTS =
      """
      SELECT name FROM pg_ls_waldir()
       WHERE name ~ '^[0-9A-F]{24}$' AND right(name, 16) < ? COLLATE "C"
         AND right(name, 16) >= right(pg_walfile_name(?::pg_lsn), 16) COLLATE "C"
      """;

  /** The physical slots of a term as primary would retain WAL forever. */
  void deleteOtherSlots() throws IOException {
    Path slotDirectory = dataDirectory.resolve("pg_replslot");
    installation.createPrivateDirectory(slotDirectory);
    try (Stream<Path> slots = Files.list(slotDirectory)) {
      for (Path slot : slots.toList()) {
        if (!slot.getFileName().toString().startsWith(Replication.CHANGE_SLOT_PREFIX)) {
          DurableFiles.deleteTree(slot);
        }
      }
    }
  }

  /**
   * Copies the slot of the primary's change log, if it has one. PostgreSQL 15 cannot create a
   * logical slot on a standby, but loads one at its start. After a failure, the primary's agent
   * asks again.
   */
  void tryCopyChangeSlot(ClusterConfig config, Address primary) {
    try (Connection connection =
            SuperuserConnections.openConnection(config, primary, TIMEOUT_SECONDS);
        PreparedStatement query = connection.prepareStatement(SELECT_STATE)) {
      query.setString(1, Replication.CHANGE_SLOT_PREFIX);
      ResultSet slot = query.executeQuery();
      if (slot.next()) {
        byte[] state = slot.getBytes(2);
        String name = slot.getString(1);
        String restartLsn = slot.getString(3);
        copySnapshots(connection);
        ResultSet current = query.executeQuery();
        if (!current.next() || restartLsn == null || !restartLsn.equals(current.getString(3))) {
          throw new IOException("the slot has advanced during the copy");
        }
        copyEarlierWal(connection, restartLsn);
        writeSlot(name, state);
      }
    } catch (SQLException | IOException e) {
      LOG.warn("Cannot copy the change log's slot from {}: {}", primary, e.getMessage());
    }
  }

  private void copySnapshots(Connection connection) throws SQLException, IOException {
    try (PreparedStatement query = connection.prepareStatement(SELECT_SNAPSHOTS)) {
      for (ResultSet files = query.executeQuery(); files.next(); ) {
        installation.writePrivateFile(
            dataDirectory.resolve("pg_logical/snapshots").resolve(files.getString(1)),
            files.getBytes(2));
      }
    }
  }

  /** A base backup begins after the slot's restart position. */
  private void copyEarlierWal(Connection connection, String restartLsn)
      throws SQLException, IOException {
    Path walDirectory = dataDirectory.resolve("pg_wal");
    String firstPosition;
    try (Stream<Path> files = Files.list(walDirectory)) {
      firstPosition =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.matches("[0-9A-F]{24}"))
              .map(name -> name.substring(8))
              .min(Comparator.naturalOrder())
              .orElse("");
    }
    for (String name :
        Queries.queryColumn(connection, String.class, SELECT_SEGMENTS, firstPosition, restartLsn)) {
      try (PreparedStatement query =
          connection.prepareStatement("SELECT pg_read_binary_file('pg_wal/' || ?)")) {
        query.setString(1, name);
        ResultSet file = query.executeQuery();
        file.next();
        installation.writePrivateFile(walDirectory.resolve(name), file.getBytes(1));
      }
    }
  }

  /** PostgreSQL deletes a directory with the suffix .tmp, and cannot start with an empty one. */
  private void writeSlot(String name, byte[] state) throws IOException {
    Path slot = dataDirectory.resolve("pg_replslot").resolve(name);
    Path partial = slot.resolveSibling(name + ".tmp");
    DurableFiles.deleteTree(partial);
    if (Files.exists(slot)) {
      Files.move(slot, partial, StandardCopyOption.ATOMIC_MOVE);
    }
    installation.createPrivateDirectory(partial);
    installation.writePrivateFile(partial.resolve("state"), state);
    Files.move(partial, slot, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(dataDirectory.resolve("pg_replslot"));
  }
}
