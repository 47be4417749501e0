package io.kiloshard.controller.backup;

import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.controller.state.RecordCopy;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.metadata.RelatedArchives;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The first routing table and move plan of a restored cluster, in each controller's directory. */
public final class RestoredState {
  private static final String FILE_NAME = "restore-point.json";

  private RestoredState() {}

  public static void writePoint(ClusterConfig config, String nodeName, RestorePoint point)
      throws IOException {
    Files.createDirectories(config.getNodeDirectory(nodeName));
    DurableFiles.writeAtomically(getFile(config, nodeName), Json.encode(point));
  }

  /** Records where the numbers of related clusters are, for an ID server that is added later. */
  public static void writeArchiveDirectories(
      ClusterConfig config, String nodeName, IdNumberClaims claims) throws IOException {
    DurableFiles.writeAtomically(
        config.getNodeDirectory(nodeName).resolve(IdNumberRegistry.COPY_FILE_NAME),
        Json.encode(new RelatedArchives(claims.directoriesByClusterId(), Set.of())));
  }

  public static boolean exists(ClusterConfig config, String nodeName) {
    return Files.exists(getFile(config, nodeName));
  }

  /**
   * Creates the records unless ZooKeeper has them: from {@code tableCopy} after a loss of its data,
   * and otherwise for a new or restored cluster.
   */
  public static void createRecords(
      ClusterConfig config,
      String nodeName,
      ClusterState state,
      RecordCopy<RoutingTable> tableCopy) {
    Optional<RoutingTable> saved = tableCopy.readValue();
    if (saved.isPresent() || !exists(config, nodeName) || state.getCachedTable().isPresent()) {
      state.createRecords(
          addConfiguredNodes(config, saved.orElseGet(config::createInitialRoutingTable)),
          MovePlan.EMPTY);
      return;
    }
    RestorePoint point;
    try {
      point = Json.decode(Files.readAllBytes(getFile(config, nodeName)), RestorePoint.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    RoutingTable table = point.routing();
    for (ShardInfo shard : point.routing().shards()) {
      List<ShardNode> nodes =
          config.getShardNodes(shard.name()).stream().map(config::createShardNode).toList();
      table =
          table.withShard(
              ShardInfo.createInitial(
                      shard.id(), shard.name(), deriveIdentity(config, shard), nodes)
                  .withState(shard.state()));
    }
    state.createRecords(table, point.plan());
  }

  /** After a loss of ZooKeeper's data, an added standby can have the only copy of some writes. */
  private static RoutingTable addConfiguredNodes(ClusterConfig config, RoutingTable initialTable) {
    RoutingTable table = initialTable;
    for (ShardInfo initial : table.shards()) {
      ShardInfo shard = initial;
      for (NodeConfig node : config.getShardNodes(initial.name())) {
        if (initial.nodes().stream().noneMatch(known -> known.name().equals(node.name()))) {
          shard = shard.withNode(config.createShardNode(node));
        }
      }
      table = table.withShard(shard);
    }
    return table;
  }

  /** Differs from the original's, so that neither cluster serves a disk of the other. */
  public static String deriveIdentity(ClusterConfig config, ShardInfo shard) {
    return config.deriveSecret("restored-shard:" + shard.identity()).substring(0, 32);
  }

  private static Path getFile(ClusterConfig config, String nodeName) {
    return config.getNodeDirectory(nodeName).resolve(FILE_NAME);
  }
}
