package io.kiloshard.controller.state;

import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.RoutingTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's copy of the routing table, for the loss of ZooKeeper's data. The configuration
 * gives the right shard IDs only until a shard is added or removed. Thread-safe.
 */
public final class RoutingTableFile {
  private static final Logger LOG = LoggerFactory.getLogger(RoutingTableFile.class);

  private final Path directory;
  private final Path file;
  private long checkedVersion = -1;
  private boolean isWriteFailing;

  public RoutingTableFile(Path nodeDirectory) {
    directory = nodeDirectory;
    file = nodeDirectory.resolve("routing-table.json");
  }

  /** Returns nothing for a damaged file, which must not stop a controller. */
  public Optional<RoutingTable> readTable() {
    try {
      return Files.exists(file)
          ? Optional.of(Json.decode(Files.readAllBytes(file), RoutingTable.class))
          : Optional.empty();
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Ignoring the unreadable {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  /** Ignores a {@code table} that has lost shard IDs, or whose first shards are being created. */
  public synchronized void saveTable(RoutingTable table) {
    if (table.version() == checkedVersion || !ClusterState.isFounded(table)) {
      return;
    }
    try {
      if (readTable().map(RoutingTable::nextShardId).orElse(0) <= table.nextShardId()) {
        Files.createDirectories(directory);
        DurableFiles.writeAtomically(file, Json.encode(table));
      }
      checkedVersion = table.version();
      isWriteFailing = false;
    } catch (IOException e) {
      if (!isWriteFailing) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
      isWriteFailing = true;
    }
  }
}
