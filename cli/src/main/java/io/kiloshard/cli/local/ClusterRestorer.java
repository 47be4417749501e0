package io.kiloshard.cli.local;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kiloshard.cli.node.ShardRestorer;
import io.kiloshard.controller.backup.Archive;
import io.kiloshard.controller.backup.RestorePoint;
import io.kiloshard.controller.backup.RestoredState;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.id.IdServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;

/** Restores the nodes of this host from an archive. It starts none of them. */
public final class ClusterRestorer {
  private final Archive archive;
  private final RestorePoint point;
  private final ClusterConfig original;

  public ClusterRestorer(Archive archive, RestorePoint point) throws IOException {
    this.archive = archive;
    this.point = point;
    original = archive.readConfig();
  }

  public int getOriginalPort() {
    return original.getNodes(Role.PROXY).getFirst().port();
  }

  /** Returns the original's users and settings on one host, with a new secret. */
  public ClusterConfig createLocalConfig(Path directory, int firstPort) {
    LocalTopology topology =
        LocalTopology.create(
            firstPort, original.getNodes(Role.PROXY).size(), original.getNodes(Role.AGENT).size());
    for (ShardInfo shard : point.routing().shards()) {
      topology.addShard(shard.name(), shard.nodes().size() - 1, false);
    }
    ClusterConfig local = topology.createConfig(directory);
    ObjectNode tree = Json.MAPPER.valueToTree(original);
    tree.put("secret", local.secret()).put("data_directory", local.dataDirectory());
    tree.set("nodes", Json.MAPPER.valueToTree(local.nodes()));
    // The certificates of other hosts are not valid for a loopback address.
    if (!listHosts(original).equals(listHosts(local))) {
      tree.remove("tls");
    }
    return Json.MAPPER
        .convertValue(tree, ClusterConfig.class)
        .withOverrides(
            Map.of(Setting.FIRST_ID_SERVER_NUMBER, Integer.toString(getFirstUnusedIdNumber())),
            Map.of());
  }

  /** Creates the directories of this host's nodes, or none of them. */
  public void restoreNodes(ClusterConfig config, IntConsumer progressListener) throws IOException {
    checkConfig(config);
    List<NodeConfig> nodes =
        config.nodes().stream().filter(node -> NodeProbe.isLocalHost(node.host())).toList();
    for (NodeConfig node : nodes) {
      if (Files.exists(config.getNodeDirectory(node.name()))) {
        throw new IOException(config.getNodeDirectory(node.name()) + " already exists");
      }
    }
    // The original went on issuing IDs after the point.
    long idCeilingMillis = archive.readPoint(archive.listPoints().last()).idCeilingMillis();
    Path root = Files.createDirectories(Path.of(config.dataDirectory()));
    Path staging = root.resolve(".restore");
    DurableFiles.deleteTree(staging);
    try {
      List<ShardInfo> shards =
          nodes.stream().flatMap(node -> point.routing().findShard(node.name()).stream()).toList();
      restoreShards(config, shards, Files.createDirectory(staging), progressListener);
      for (NodeConfig node : nodes) {
        if (node.role() == Role.CONTROLLER) {
          RestoredState.writePoint(config, node.name(), point);
        } else if (node.role() == Role.ID_SERVER) {
          IdServer.reserveIdsBelow(config.getNodeDirectory(node.name()), idCeilingMillis);
        }
      }
      for (ShardInfo shard : shards) {
        Files.move(staging.resolve(shard.name()), config.getNodeDirectory(shard.name()));
      }
      DurableFiles.syncPath(root);
    } finally {
      DurableFiles.deleteTree(staging);
    }
  }

  private void restoreShards(
      ClusterConfig config, List<ShardInfo> shards, Path staging, IntConsumer progressListener)
      throws IOException {
    var restorer = new ShardRestorer(config, archive, point);
    var restoredCount = new AtomicInteger();
    List<IOException> failures = new CopyOnWriteArrayList<>();
    shards.parallelStream()
        .filter(_ -> failures.isEmpty())
        .forEach(
            shard -> {
              try {
                restorer.restoreShard(shard, staging.resolve(shard.name()));
                synchronized (restoredCount) {
                  progressListener.accept(restoredCount.incrementAndGet());
                }
              } catch (IOException e) {
                failures.add(new IOException("cannot restore " + shard.name(), e));
              }
            });
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  private void checkConfig(ClusterConfig config) {
    Set<String> expected =
        new TreeSet<>(point.routing().shards().stream().map(ShardInfo::name).toList());
    if (!config.getNodes(Role.SHARD).stream()
        .map(NodeConfig::getShardName)
        .collect(Collectors.toSet())
        .equals(expected)) {
      throw new IllegalArgumentException("the configuration must have the shards " + expected);
    }
    if (Archive.identifyCluster(config).equals(original.secret())) {
      throw new IllegalArgumentException("the restored cluster needs another secret");
    }
    Set<Integer> numbers = new HashSet<>(listIdNumbers(original));
    int serverCount = numbers.size() + listIdNumbers(config).size();
    numbers.addAll(listIdNumbers(config));
    if (numbers.size() < Math.min(serverCount, IdServer.NUMBER_COUNT)) {
      throw new IllegalArgumentException(
          "set %s to %d, so that no ID equals one of the original cluster"
              .formatted(Setting.FIRST_ID_SERVER_NUMBER, getFirstUnusedIdNumber()));
    }
  }

  private int getFirstUnusedIdNumber() {
    return (listIdNumbers(original).getLast() + 1) % IdServer.NUMBER_COUNT;
  }

  private static List<Integer> listIdNumbers(ClusterConfig config) {
    return config.getNodes(Role.ID_SERVER).stream()
        .map(node -> IdServer.getServerNumber(config, node.name()))
        .toList();
  }

  private static Set<String> listHosts(ClusterConfig config) {
    return config.nodes().stream().map(NodeConfig::host).collect(Collectors.toSet());
  }
}
