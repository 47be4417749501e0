package io.kiloshard.controller.backup;

import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.metadata.MetadataStore;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** Creates the restore points of the whole cluster. Not thread-safe. */
final class ClusterArchiver implements AutoCloseable {
  private static final String ID_CEILINGS_PATH = "id-ceilings";

  private record IdCeiling(long ceilingMillis) {}

  private interface ShardStep<T> {
    T run(ShardArchiver archiver) throws IOException, SQLException;
  }

  private final ClusterConfig config;
  private final MetadataStore store;
  private final ClusterState state;
  private final AgentClient agents;
  private final Map<ShardInfo, ShardArchiver> archivers = new HashMap<>();

  /** The time of the archive's last point, or 0 before it has been read. */
  private long lastPointMillis;

  ClusterArchiver(
      ClusterConfig config, MetadataStore store, ClusterState state, AgentClient agents) {
    this.config = config;
    this.store = store;
    this.state = state;
    this.agents = agents;
  }

  /**
   * Archives the new WAL. Returns nothing while a member is not active or has no base backup yet.
   */
  Optional<RestorePoint> createPoint(Archive archive, long requestMillis)
      throws IOException, InterruptedException {
    updateArchivers(state.readFoundedTable());
    boolean hasBases =
        !runOnShards(archiver -> archiver.updateArchive(archive, requestMillis))
            .containsValue(false);
    // A move leaves the plan after the table shows its result.
    MovePlan plan = state.readPlan();
    RoutingTable table = state.readTable();
    // A new shard that cannot join must not stop the points, and it has no data until it has
    // joined.
    List<Integer> newShardIds =
        ClusterState.listShards(table, ShardInfo.State.CREATING).stream()
            .map(ShardInfo::id)
            .toList();
    RoutingTable routing = table;
    for (int shardId : newShardIds) {
      routing = routing.withoutShard(shardId);
    }
    if (!hasBases || !archivers.keySet().equals(Set.copyOf(routing.shards()))) {
      return Optional.empty();
    }
    if (lastPointMillis == 0) {
      lastPointMillis = archive.listPoints().stream().max(Long::compare).orElse(0L);
    }
    String name = "kiloshard-" + UUID.randomUUID();
    Map<Integer, Long> endLsns = createShardPoints(name);
    // Restoring and pruning rely on the order of the times, whatever the clocks do.
    lastPointMillis = Math.max(System.currentTimeMillis(), lastPointMillis) + 1;
    MovePlan laterPlan = state.readPlan();
    boolean hasJoined =
        !newShardIds.isEmpty()
            && runOnShards(archiver -> archiver.getSource().hasAnyMember(newShardIds))
                .containsValue(true);
    if (hasJoined || !state.readTable().shards().equals(table.shards())) {
      return Optional.empty();
    }
    var point =
        new RestorePoint(
            RestorePoint.FORMAT_VERSION,
            name,
            lastPointMillis,
            routing,
            plan.withMoves(laterPlan.targetsByBucket()),
            readIdCeiling(),
            runOnShards(
                archiver ->
                    archiver.archivePoint(
                        Objects.requireNonNull(endLsns.get(archiver.getShard().id())))));
    claimUnlistedIdNumbers(archive);
    archive.writePoint(point);
    return Optional.of(point);
  }

  /** Lets the shards remove their WAL. */
  void dropSlots() throws IOException, InterruptedException {
    updateArchivers(state.readFoundedTable());
    runOnShards(
        archiver -> {
          archiver.getSource().dropSlot();
          return true;
        });
  }

  /** Ends all sessions and base backups. A later call starts new ones. */
  @Override
  public void close() {
    archivers.values().forEach(ShardArchiver::close);
    archivers.clear();
    lastPointMillis = 0;
  }

  private Map<Integer, Long> createShardPoints(String name)
      throws IOException, InterruptedException {
    long pauseId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    // After a failure, the first commit that has waited long enough ends its shard's pause.
    runOnShards(
        archiver -> {
          archiver.getSource().pauseCommits(pauseId);
          return true;
        });
    return runOnShards(archiver -> archiver.getSource().createRestorePoint(name, pauseId));
  }

  /** The archived configuration can lack an ID server that runs, or give it another number. */
  private void claimUnlistedIdNumbers(Archive archive) throws IOException {
    ClusterConfig archived = archive.readConfig();
    int firstNumber = archived.getInt(Setting.FIRST_ID_SERVER_NUMBER);
    int endNumber = firstNumber + archived.getNodes(Role.ID_SERVER).size();
    List<Integer> numbers =
        store.listRecords(ID_CEILINGS_PATH).stream()
            .map(Integer::valueOf)
            .filter(number -> number < firstNumber || number >= endNumber)
            .toList();
    if (!numbers.isEmpty()) {
      archive.createClaims(IdNumberClaims.formatNames(config, numbers));
    }
  }

  private long readIdCeiling() {
    return store.listRecords(ID_CEILINGS_PATH).stream()
        .flatMap(name -> store.readRecord(ID_CEILINGS_PATH + "/" + name, IdCeiling.class).stream())
        .mapToLong(stored -> stored.value().ceilingMillis())
        .max()
        .orElse(0);
  }

  private void updateArchivers(RoutingTable routing) {
    for (ShardInfo shard : List.copyOf(archivers.keySet())) {
      if (!routing.shards().contains(shard)) {
        Objects.requireNonNull(archivers.remove(shard)).close();
        // A round can have created the slot again since the removal dropped it.
        if (routing.shards().stream().noneMatch(other -> other.id() == shard.id())) {
          BackupSlots.tryDropSlot(config, shard);
        }
      }
    }
    for (ShardInfo shard : routing.shards()) {
      if (shard.state() != ShardInfo.State.CREATING) {
        archivers.computeIfAbsent(shard, _ -> new ShardArchiver(config, agents, shard));
      }
    }
  }

  /** Runs {@code step} on all shards at once, and returns the results by shard ID. */
  private <T> Map<Integer, T> runOnShards(ShardStep<T> step)
      throws IOException, InterruptedException {
    var futures = new HashMap<ShardArchiver, Future<T>>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (ShardArchiver archiver : archivers.values()) {
        futures.put(archiver, executor.submit(() -> step.run(archiver)));
      }
    }
    var results = new HashMap<Integer, T>();
    IOException failure = null;
    for (var entry : futures.entrySet()) {
      ShardInfo shard = entry.getKey().getShard();
      try {
        results.put(shard.id(), entry.getValue().get());
      } catch (ExecutionException e) {
        entry.getKey().disconnect();
        failure = new IOException("cannot archive " + shard.name() + ": " + e.getCause());
      }
    }
    if (failure != null) {
      throw failure;
    }
    return results;
  }
}
