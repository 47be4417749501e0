package io.kiloshard.controller.admin;

import io.kiloshard.controller.admin.AdminRequests.AddShards;
import io.kiloshard.controller.admin.AdminRequests.AddStandby;
import io.kiloshard.controller.admin.AdminRequests.CancelAllMoves;
import io.kiloshard.controller.admin.AdminRequests.CancelPlacementChange;
import io.kiloshard.controller.admin.AdminRequests.MoveBucket;
import io.kiloshard.controller.admin.AdminRequests.PauseMoves;
import io.kiloshard.controller.admin.AdminRequests.PlannedMove;
import io.kiloshard.controller.admin.AdminRequests.Rebalance;
import io.kiloshard.controller.admin.AdminRequests.RebalancePlan;
import io.kiloshard.controller.admin.AdminRequests.RemoveShard;
import io.kiloshard.controller.admin.AdminRequests.ThrottleMoves;
import io.kiloshard.controller.admin.AdminRequests.UnpinBucket;
import io.kiloshard.controller.placement.ClusterLoad;
import io.kiloshard.controller.placement.LoadMonitor;
import io.kiloshard.controller.placement.PlacementPlanner;
import io.kiloshard.controller.placement.PlacementPlanner.Placement;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.placement.PlacementJob;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.routing.ShardNode;
import io.kiloshard.core.rpc.ControlMethods;
import io.kiloshard.core.rpc.Empty;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Validates admin requests and records them by compare-and-set, so it needs no leadership. */
public final class AdminService {
  private final ClusterState state;
  private final LoadMonitor loadMonitor;

  public AdminService(ClusterState state, LoadMonitor loadMonitor) {
    this.loadMonitor = loadMonitor;
    this.state = state;
  }

  public void registerMethods(ControlMethods methods) {
    methods
        .registerMethod(AddShards.METHOD, AddShards.class, this::addShards)
        .registerMethod(AddStandby.METHOD, AddStandby.class, this::addStandby)
        .registerMethod(RemoveShard.METHOD, RemoveShard.class, this::removeShard)
        .registerMethod(MoveBucket.METHOD, MoveBucket.class, this::moveBucket)
        .registerMethod(UnpinBucket.METHOD, UnpinBucket.class, this::unpinBucket)
        .registerMethod(Rebalance.METHOD, Rebalance.class, this::rebalanceBuckets)
        .registerMethod(
            PauseMoves.METHOD,
            PauseMoves.class,
            request -> updatePlan(plan -> plan.withPaused(request.paused())))
        .registerMethod(
            ThrottleMoves.METHOD,
            ThrottleMoves.class,
            request -> updatePlan(plan -> plan.withMaxRowsPerSecond(request.maxRowsPerSecond())))
        .registerMethod(
            CancelPlacementChange.METHOD, CancelPlacementChange.class, this::cancelPlacementChange)
        .registerMethod(CancelAllMoves.METHOD, CancelAllMoves.class, _ -> cancelMoves());
  }

  private Empty addShards(AddShards request) {
    state.readFoundedTable();
    state.updateTable(
        table -> {
          RoutingTable changed = table;
          for (List<ShardNode> nodes : request.nodeLists()) {
            changed = addShard(changed, nodes);
          }
          return changed;
        });
    return updatePlan(plan -> request.rebalance() ? plan.withRebalanceRequested(true) : plan);
  }

  private static RoutingTable addShard(RoutingTable table, List<ShardNode> nodes) {
    String name = nodes.getFirst().name();
    Optional<ShardInfo> existing = table.findShard(name);
    if (existing.isPresent()) {
      checkRequest(existing.get().nodes().equals(nodes), "shard " + name + " already exists");
      return table;
    }
    checkRequest(
        table.shards().size() < Buckets.COUNT,
        "a cluster has at most " + Buckets.COUNT + " shards");
    return table.withShard(
        ShardInfo.createInitial(table.nextShardId(), name, UUID.randomUUID().toString(), nodes));
  }

  private Empty addStandby(AddStandby request) {
    state.updateTable(
        table -> table.withShard(getShard(table, request.shardName()).withNode(request.node())));
    return new Empty();
  }

  private Empty removeShard(RemoveShard request) {
    if (request.successor() != null) {
      moveAllBuckets(request.name(), request.successor());
    }
    MovePlan plan = state.readPlan();
    state.readFoundedTable();
    state.updateTable(
        table -> {
          ShardInfo shard = getShard(table, request.name());
          RoutingTable changed = table.withShard(shard.withState(ShardInfo.State.DRAINING));
          checkRequest(
              !ClusterState.listShards(changed, ShardInfo.State.ACTIVE).isEmpty(),
              request.name() + " is the last active shard");
          List<Integer> pinnedBuckets = plan.listPinnedBuckets(table, shard.id());
          checkRequest(
              pinnedBuckets.isEmpty(),
              "%s has the pinned buckets %s; run 'bucket move' or 'bucket unpin' for them first"
                  .formatted(request.name(), pinnedBuckets));
          checkRequest(
              table.getBuckets(shard.id()).isEmpty()
                  || request.successor() != null
                  || !plan.listBalancedShardIds(changed).isEmpty(),
              "all other active shards have only pinned buckets; run 'shard add' or 'bucket unpin' first");
          return changed;
        });
    return new Empty();
  }

  private void moveAllBuckets(String sourceName, String targetName) {
    checkRequest(!sourceName.equals(targetName), sourceName + " cannot be its own successor");
    RoutingTable table = state.readFoundedTable();
    int sourceId = getShard(table, sourceName).id();
    int targetId = getActiveShard(table, targetName).id();
    updatePlan(
        plan -> {
          int[] owners = plan.computeFinalOwners(table);
          return plan.withMoves(
              IntStream.range(0, owners.length)
                  .filter(bucket -> owners[bucket] == sourceId)
                  .boxed()
                  .collect(Collectors.toMap(bucket -> bucket, _ -> targetId)));
        });
  }

  private Empty moveBucket(MoveBucket request) {
    int bucket = request.bucket();
    checkBucket(bucket);
    ShardInfo target = getActiveShard(state.readFoundedTable(), request.target());
    return updatePlan(
        plan ->
            (request.pin() ? plan.withPin(bucket, /* isPinned= */ true) : plan)
                .withMoves(Map.of(bucket, target.id())));
  }

  private Empty unpinBucket(UnpinBucket request) {
    checkBucket(request.bucket());
    return updatePlan(plan -> plan.withPin(request.bucket(), /* isPinned= */ false));
  }

  private static void checkBucket(int bucket) {
    checkRequest(
        bucket >= 0 && bucket < Buckets.COUNT,
        "bucket " + bucket + " is outside 0.." + (Buckets.COUNT - 1));
  }

  private RebalancePlan rebalanceBuckets(Rebalance request) {
    MovePlan plan = state.readPlan();
    RoutingTable table = state.readFoundedTable();
    ClusterLoad load = loadMonitor.sampleLoad();
    Placement placement =
        new PlacementPlanner(table, plan, load)
            .excludeAgents(state.getCachedSlowMachines().reasonsByAgent().keySet())
            .planRebalance(request.criterion());
    if (!request.dryRun()) {
      boolean isCreating = !ClusterState.listShards(table, ShardInfo.State.CREATING).isEmpty();
      updatePlan(
          current -> {
            checkRequest(
                current.pinnedBuckets().equals(plan.pinnedBuckets()),
                "the pinned buckets changed during the planning; repeat the command");
            return current
                .withMoves(placement.targetsByBucket())
                .withRebalanceRequested(isCreating || current.rebalanceRequested());
          });
    }
    Map<Integer, Double> loads = load.computeRelativeLoads(table);
    List<PlannedMove> moves =
        placement.targetsByBucket().entrySet().stream()
            .sorted(
                Comparator.comparingDouble(
                    move -> -loads.getOrDefault(table.owners()[move.getKey()], 0.0)))
            .map(
                move ->
                    new PlannedMove(
                        move.getKey(),
                        table.findShard(table.owners()[move.getKey()]).orElseThrow().name(),
                        table.findShard(move.getValue()).orElseThrow().name()))
            .toList();
    return new RebalancePlan(moves, placement.criterion(), placement.isDiskLimited());
  }

  private Empty cancelPlacementChange(CancelPlacementChange request) {
    List<PlacementJob> jobs =
        state.readPlacementJobs().listUnfinished().stream()
            .filter(
                job ->
                    List.of(job.table().name(), job.table().toString()).contains(request.table()))
            .toList();
    checkRequest(!jobs.isEmpty(), "table " + request.table() + " has no placement change");
    checkRequest(
        jobs.stream().map(PlacementJob::table).distinct().count() == 1,
        "several schemas have a placement change of " + request.table());
    var error =
        new SqlException(
            SqlState.QUERY_CANCELED, "the placement change was cancelled by an administrator");
    for (PlacementJob job : jobs) {
      state.updatePlacementJobs(stored -> stored.changeJob(job.id(), old -> old.withError(error)));
    }
    return new Empty();
  }

  private Empty cancelMoves() {
    // A shard without buckets may have left the catalog already.
    state.changeShardStates(
        ShardInfo.State.DRAINING,
        ShardInfo.State.ACTIVE,
        (table, shard) -> !table.getBuckets(shard.id()).isEmpty());
    return updatePlan(MovePlan::asCancelled);
  }

  private Empty updatePlan(UnaryOperator<MovePlan> change) {
    state.updatePlan(change);
    return new Empty();
  }

  private static ShardInfo getShard(RoutingTable table, String name) {
    return table
        .findShard(name)
        .orElseThrow(
            () -> new SqlException(SqlState.UNDEFINED_OBJECT, "no shard is named '" + name + "'"));
  }

  private static ShardInfo getActiveShard(RoutingTable table, String name) {
    ShardInfo shard = getShard(table, name);
    checkRequest(
        shard.state() == ShardInfo.State.ACTIVE, "shard " + name + " is in state " + shard.state());
    return shard;
  }

  private static void checkRequest(boolean valid, String message) {
    if (!valid) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }
}
