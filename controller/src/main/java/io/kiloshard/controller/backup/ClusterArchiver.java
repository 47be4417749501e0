package io.kiloshard.controller.backup;

import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.backup.ArchiveCalls;
import io.kiloshard.core.backup.WalPosition;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.metadata.MetadataStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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
    T run(PointSession session) throws IOException, SQLException;
  }

  private final ClusterConfig config;
  private final MetadataStore store;
  private final ClusterState state;
  private final AgentClient agents;
  private final Map<ShardInfo, PointSession> sessions = new HashMap<>();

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
   * Has the agents archive the new WAL. Returns nothing while a member is not active or has no base
   * backup yet.
   */
  Optional<RestorePoint> createPoint(Archive archive, long requestMillis)
      throws IOException, InterruptedException {
    updateSessions(state.readFoundedTable());
    var request = new ArchiveCalls.Request(archive.getDirectory(), requestMillis);
    BackupSchedule schedule = archive.readSchedule();
    long nowMillis = System.currentTimeMillis();
    boolean hasBases =
        !runOnShards(
                session -> {
                  ShardInfo shard = session.getShard();
                  boolean hasBase =
                      updateArchive(
                          shard,
                          request,
                          schedule.computeBaseMillis(shard.id(), requestMillis, nowMillis));
                  session.preparePoint();
                  return hasBase;
                })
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
    if (!hasBases || !sessions.keySet().equals(Set.copyOf(routing.shards()))) {
      return Optional.empty();
    }
    if (lastPointMillis == 0) {
      lastPointMillis = archive.listPoints().stream().max(Long::compare).orElse(0L);
    }
    String name = "kiloshard-" + UUID.randomUUID();
    Map<Integer, ArchiveCalls.Point> shardPoints = createShardPoints(name);
    // Restoring and pruning rely on the order of the times, whatever the clocks do.
    lastPointMillis = Math.max(System.currentTimeMillis(), lastPointMillis) + 1;
    MovePlan laterPlan = state.readPlan();
    boolean hasJoined =
        !newShardIds.isEmpty()
            && runOnShards(session -> session.hasAnyMember(newShardIds)).containsValue(true);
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
                session ->
                    archivePoint(
                        archive,
                        session.getShard(),
                        Objects.requireNonNull(shardPoints.get(session.getShard().id())))));
    claimUnlistedIdNumbers(archive);
    archive.writePoint(point);
    return Optional.of(point);
  }

  /** Ends the agents' archiving, and lets the shards remove their WAL. */
  void stopArchiving(long requestMillis) throws IOException, InterruptedException {
    updateSessions(state.readFoundedTable());
    var request = new ArchiveCalls.Request(null, requestMillis);
    runOnShards(session -> updateArchive(session.getShard(), request, 0));
  }

  /** Ends all sessions. A later call starts new ones. */
  @Override
  public void close() {
    sessions.values().forEach(PointSession::close);
    sessions.clear();
    lastPointMillis = 0;
  }

  private boolean updateArchive(ShardInfo shard, ArchiveCalls.Request request, long baseMillis) {
    return agents.callArchiver(
        shard,
        ArchiveCalls.UPDATE_METHOD,
        new ArchiveCalls.Update(shard.id(), request, baseMillis),
        Boolean.class);
  }

  private WalPosition archivePoint(Archive archive, ShardInfo shard, ArchiveCalls.Point point)
      throws IOException {
    WalPosition position =
        agents.callArchiver(shard, ArchiveCalls.POINT_METHOD, point, WalPosition.class);
    Path base =
        archive
            .getChain(shard.id(), position.chainMillis())
            .getBaseDirectory(position.baseMillis());
    if (!Files.isDirectory(base)) {
      throw new IOException(
          "its agent has written "
              + base
              + ", which this controller's host lacks; all hosts must share one archive");
    }
    return position;
  }

  private Map<Integer, ArchiveCalls.Point> createShardPoints(String name)
      throws IOException, InterruptedException {
    long pauseId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    // After a failure, the first commit that has waited long enough ends its shard's pause.
    runOnShards(
        session -> {
          session.pauseCommits(pauseId);
          return true;
        });
    return runOnShards(session -> session.createRestorePoint(name, pauseId));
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

  private void updateSessions(RoutingTable routing) {
    for (ShardInfo shard : List.copyOf(sessions.keySet())) {
      if (!routing.shards().contains(shard)) {
        Objects.requireNonNull(sessions.remove(shard)).close();
        // A round can have created the slot again since the removal dropped it.
        if (routing.shards().stream().noneMatch(other -> other.id() == shard.id())) {
          BackupSlots.tryDropSlot(config, shard);
        }
      }
    }
    for (ShardInfo shard : routing.shards()) {
      if (shard.state() != ShardInfo.State.CREATING) {
        sessions.computeIfAbsent(shard, _ -> new PointSession(config, shard));
      }
    }
  }

  /** Runs {@code step} on all shards at once, and returns the results by shard ID. */
  private <T> Map<Integer, T> runOnShards(ShardStep<T> step)
      throws IOException, InterruptedException {
    // The last failure is reported, which is that of the lowest shard ID.
    var futures =
        new TreeMap<PointSession, Future<T>>(
            Comparator.comparingInt(session -> -session.getShard().id()));
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (PointSession session : sessions.values()) {
        futures.put(session, executor.submit(() -> step.run(session)));
      }
    }
    var results = new HashMap<Integer, T>();
    IOException failure = null;
    for (var entry : futures.entrySet()) {
      ShardInfo shard = entry.getKey().getShard();
      try {
        results.put(shard.id(), entry.getValue().get());
      } catch (ExecutionException e) {
        entry.getKey().close();
        failure =
            new IOException(
                "cannot archive "
                    + shard.name()
                    + ": "
                    + Objects.requireNonNull(e.getCause()).getMessage());
      }
    }
    if (failure != null) {
      throw failure;
    }
    return results;
  }
}
