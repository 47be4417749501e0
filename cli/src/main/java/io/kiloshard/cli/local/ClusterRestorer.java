package io.kiloshard.cli.local;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kiloshard.cli.node.ShardRestorer;
import io.kiloshard.controller.backup.Archive;
import io.kiloshard.controller.backup.IdNumberClaims;
import io.kiloshard.controller.backup.RestorePoint;
import io.kiloshard.controller.backup.RestoredState;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.ConfigFile;
import io.kiloshard.core.config.DatabaseLocale;
import io.kiloshard.core.config.NodeConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.ServerNumbers;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.id.IdServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Restores the nodes of this host from an archive. It starts none of them. */
public final class ClusterRestorer {
  /** How far the IDs of a cluster that has just stopped can be ahead of the clock. */
  private static final long ID_LEAD_MILLIS = 10_000;

  private final Archive archive;
  private final RestorePoint point;
  private final ClusterConfig original;
  private final boolean reusesIdNumbers;

  /** With {@code reusesIdNumbers}, the operator has stopped each cluster with equal ID numbers. */
  public ClusterRestorer(Archive archive, RestorePoint point, boolean reusesIdNumbers)
      throws IOException {
    this.reusesIdNumbers = reusesIdNumbers;
    this.archive = archive;
    this.point = point;
    original = archive.readConfig();
  }

  public RestoreStaging openStaging(Path dataDirectory) throws IOException {
    return RestoreStaging.open(dataDirectory, archive);
  }

  public int getOriginalPort() {
    return original.getNodes(Role.PROXY).getFirst().port();
  }

  /** Returns the original's users and settings on one host, with a new secret. */
  public ClusterConfig createLocalConfig(Path directory, int firstPort) throws IOException {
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
            Map.of(Setting.FIRST_ID_SERVER_NUMBER, Integer.toString(selectFirstIdNumber(local))),
            Map.of());
  }

  /**
   * Creates the directories of this host's nodes and commits {@code staging}. Returns {@code
   * config} with the locale that the shards had at the point.
   *
   * @param newConfigFile where to store that result, in the data directory
   */
  public ClusterConfig restoreNodes(
      ClusterConfig config,
      RestoreStaging staging,
      @Nullable Path newConfigFile,
      IntConsumer progressListener)
      throws IOException {
    checkConfig(config);
    List<NodeConfig> nodes =
        config.nodes().stream().filter(node -> NodeProbe.isLocalHost(node.host())).toList();
    Path temporaryDirectory = staging.begin(config, nodes, newConfigFile);
    // Without numbers, this only checks.
    claimIdNumbers(config, List.of());
    List<ShardInfo> shards =
        nodes.stream().flatMap(node -> point.routing().findShard(node.name()).stream()).toList();
    Set<DatabaseLocale> locales =
        restoreShards(config, shards, temporaryDirectory, progressListener);
    // The claims follow the long step, since the directory of a killed restore may be deleted.
    IdNumberClaims claims = claimIdNumbers(config, ServerNumbers.listIdNumbers(config));
    long idCeilingMillis = computeIdCeilingMillis();
    for (NodeConfig node : nodes) {
      if (node.role() == Role.CONTROLLER) {
        staging.installDirectory(temporaryDirectory, node.name());
        RestoredState.writePoint(config, node.name(), point);
        RestoredState.writeArchiveDirectories(config, node.name(), claims);
      } else if (node.role() == Role.ID_SERVER) {
        staging.installDirectory(temporaryDirectory, node.name());
        IdServer.reserveIdsBelow(config, node.name(), idCeilingMillis);
      }
    }
    for (ShardInfo shard : shards) {
      staging.installDirectory(temporaryDirectory, shard.name());
    }
    // Several locales remain from an interrupted 'locale set', which the configured one resumes.
    ClusterConfig restored =
        config.locale() != null && locales.size() == 1
            ? config.withLocale(locales.iterator().next())
            : config;
    if (newConfigFile != null) {
      ConfigFile.writeConfig(newConfigFile, restored);
    }
    staging.commit();
    return restored;
  }

  /** The original went on issuing IDs after the point, and so did earlier restores. */
  private long computeIdCeilingMillis() throws IOException {
    long lastMillis = archive.listPoints().last();
    long ceilingMillis;
    try {
      ceilingMillis = archive.readPoint(lastMillis).idCeilingMillis();
    } catch (IOException e) {
      // A damaged point must not prevent the restore of an earlier one.
      ceilingMillis = Math.max(point.idCeilingMillis(), lastMillis + ID_LEAD_MILLIS);
    }
    return Math.max(
        ceilingMillis, reusesIdNumbers ? System.currentTimeMillis() + ID_LEAD_MILLIS : 0);
  }

  private Set<DatabaseLocale> restoreShards(
      ClusterConfig config, List<ShardInfo> shards, Path staging, IntConsumer progressListener)
      throws IOException {
    var restorer = new ShardRestorer(config, archive, point);
    Set<DatabaseLocale> locales = ConcurrentHashMap.newKeySet();
    var restoredCount = new AtomicInteger();
    List<IOException> failures = new CopyOnWriteArrayList<>();
    shards.parallelStream()
        .filter(_ -> failures.isEmpty())
        .forEach(
            shard -> {
              try {
                locales.add(restorer.restoreShard(shard, staging.resolve(shard.name())));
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
    return locales;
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
  }

  private IdNumberClaims claimIdNumbers(ClusterConfig config, List<Integer> numbers)
      throws IOException {
    IdNumberClaims claims = IdNumberClaims.findForRestore(archive);
    if (!claims.unreachableDirectories().isEmpty() && !reusesIdNumbers) {
      throw new IOException(
          ("the ID server numbers of related clusters are recorded in the archives %s, which this host lacks or has only as a copy."
                  + " Mount them, or stop for good each cluster that uses one of the numbers %s and pass --reuse-id-numbers")
              .formatted(claims.unreachableDirectories(), ServerNumbers.listIdNumbers(config)));
    }
    addClaims(claims, config, numbers);
    checkIdNumbers(config);
    return claims;
  }

  private void addClaims(IdNumberClaims claims, ClusterConfig config, List<Integer> numbers)
      throws IOException {
    try {
      claims.addClaims(config, numbers);
    } catch (IOException e) {
      if (!reusesIdNumbers) {
        throw new IOException(
            "cannot record the ID server numbers in the archive; make it writable, or pass --reuse-id-numbers if no other restore of it runs",
            e);
      }
    }
  }

  private void checkIdNumbers(ClusterConfig config) throws IOException {
    List<Integer> numbers = ServerNumbers.listIdNumbers(config);
    NavigableSet<Integer> usedNumbers = listUsedIdNumbers(config);
    int firstNumber = selectFirstIdNumber(config);
    if (!Collections.disjoint(numbers, usedNumbers) && numbers.getFirst() != firstNumber) {
      throw new IllegalArgumentException(
          "set %s to %d, so that no ID equals one of a related cluster"
              .formatted(Setting.FIRST_ID_SERVER_NUMBER, firstNumber));
    }
    if (!Collections.disjoint(numbers, usedNumbers) && !reusesIdNumbers) {
      throw new IllegalArgumentException(
          ("the original, its own originals and earlier restores use the ID server numbers %s of %d, which leaves too few for %d servers."
                  + " Stop for good each cluster that uses one of %s, and pass --reuse-id-numbers")
              .formatted(usedNumbers, IdServer.NUMBER_COUNT, numbers.size(), numbers));
    }
  }

  /** Prefers unused numbers, and otherwise those that follow the original's. */
  private int selectFirstIdNumber(ClusterConfig config) throws IOException {
    int firstUnused = listUsedIdNumbers(config).last() + 1;
    return firstUnused + config.getNodes(Role.ID_SERVER).size() <= IdServer.NUMBER_COUNT
        ? firstUnused
        : (ServerNumbers.listIdNumbers(original).getLast() + 1) % IdServer.NUMBER_COUNT;
  }

  private NavigableSet<Integer> listUsedIdNumbers(ClusterConfig config) throws IOException {
    return IdNumberClaims.findForRestore(archive).listOtherNumbers(config);
  }

  private static Set<String> listHosts(ClusterConfig config) {
    return config.nodes().stream().map(NodeConfig::host).collect(Collectors.toSet());
  }
}
