package io.kiloshard.controller.move;

import io.kiloshard.controller.placement.LoadMonitor;
import io.kiloshard.controller.placement.PlacementPlanner;
import io.kiloshard.controller.placement.PlacementPlanner.Placement;
import io.kiloshard.controller.state.AgentClient;
import io.kiloshard.controller.state.ClusterState;
import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.move.BucketReport;
import io.kiloshard.core.move.CancelMoves;
import io.kiloshard.core.move.StartMove;
import io.kiloshard.core.routing.BucketOwner;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes the ownership that the shards report, and asks the agents for the moves that the plan
 * still needs. Each round starts from durable state, so a lost request is simply sent again.
 */
public final class MoveScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(MoveScheduler.class);

  /** A cancelled attempt can still reach its commit point, so ownership is polled when idle too. */
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(2);

  /** A round queries every shard, so this bounds the rate of control requests during moves. */
  private static final Duration POLL_INTERVAL_PER_SHARD = Duration.ofMillis(5);

  private final ClusterState state;
  private final AgentClient agents;
  private final LoadMonitor loadMonitor;
  private final int maxPairsPerShard;
  private final int defaultRowsPerSecond;
  private final int sharedCacheMinAgentCount;
  private final long startIntervalNanos;
  private long lastPermitNanos = System.nanoTime();
  private long nextPollNanos = System.nanoTime();
  private long nextIdlePollNanos = System.nanoTime();

  public MoveScheduler(
      ClusterConfig config, ClusterState state, AgentClient agents, LoadMonitor loadMonitor) {
    this.loadMonitor = loadMonitor;
    this.state = state;
    this.agents = agents;
    startIntervalNanos =
        Math.ceilDiv(
            TimeUnit.SECONDS.toNanos(1), config.getInt(Setting.MOVE_MAX_STARTS_PER_SECOND));
    maxPairsPerShard = config.getInt(Setting.MOVE_MAX_PAIRS_PER_SHARD);
    defaultRowsPerSecond = config.getInt(Setting.MOVE_MAX_ROWS_PER_SECOND);
    sharedCacheMinAgentCount = config.computeSharedCacheMinAgentCount();
  }

  public void runRound() {
    boolean hasWork =
        state.getCachedPlan().hasWork() || state.hasCachedShard(ShardInfo.State.DRAINING);
    if (System.nanoTime() - (hasWork ? nextPollNanos : nextIdlePollNanos) < 0) {
      return;
    }
    // The plan is read first: a rebalance is requested after its new shards are in the table.
    MovePlan plan = state.readPlan();
    RoutingTable table = state.readTable();
    if (!ClusterState.isFounded(table)) {
      return;
    }
    Map<Integer, BucketReport> reports = agents.fetchBucketReports(table);
    table = publishOwners(table, reports);
    MovePlan nextPlan = advancePlan(new MoveRound(table, plan, reports));
    if (state.updatePlan(current -> current.equals(plan) ? nextPlan : current).equals(nextPlan)) {
      sendCommands(new MoveRound(table, nextPlan, reports));
    }
    boolean isIdle =
        !nextPlan.hasWork()
            && reports.values().stream().allMatch(report -> report.moves().isEmpty());
    nextPollNanos = System.nanoTime() + POLL_INTERVAL_PER_SHARD.toNanos() * table.shards().size();
    nextIdlePollNanos = nextPollNanos + (isIdle ? IDLE_POLL_INTERVAL.toNanos() : 0);
  }

  private RoutingTable publishOwners(RoutingTable table, Map<Integer, BucketReport> reports) {
    List<BucketOwner> newClaims =
        reports.values().stream()
            .flatMap(report -> report.owned().stream())
            .filter(claim -> claim.epoch() > table.epochs()[claim.bucket()])
            .toList();
    return newClaims.isEmpty()
        ? table
        : state.updateTable(current -> current.withOwners(newClaims));
  }

  private MovePlan advancePlan(MoveRound round) {
    RoutingTable table = round.table();
    MovePlan plan = round.plan().withoutMoves(round.findObsoleteMoves());
    if (plan.rebalanceRequested()
        && ClusterState.listShards(table, ShardInfo.State.CREATING).isEmpty()) {
      Placement placement = PlacementPlanner.planGrowth(table, plan, loadMonitor.sampleLoad());
      plan = plan.withMoves(placement.targetsByBucket()).withRebalanceRequested(false);
    }
    if (hasBucketsToDrain(table, plan)) {
      plan =
          plan.withMoves(
              new PlacementPlanner(table, plan, loadMonitor.getLoad())
                  .planDrain()
                  .targetsByBucket());
    }
    state.storeJobError(
        "shard-draining",
        hasBucketsToDrain(table, plan)
            ? "no active shard has the disk space for all buckets"
                + (plan.pinnedBuckets().isEmpty() ? "" : ", or pinned buckets prevent their moves")
            : null);
    return plan;
  }

  private static boolean hasBucketsToDrain(RoutingTable table, MovePlan plan) {
    return Arrays.stream(plan.computeFinalOwners(table))
        .distinct()
        .anyMatch(id -> table.findShard(id).orElseThrow().state() != ShardInfo.State.ACTIVE);
  }

  private void sendCommands(MoveRound round) {
    RoutingTable table = round.table();
    for (int sourceId : round.findSourcesToCancel()) {
      sendCommand(table, sourceId, CancelMoves.METHOD, new CancelMoves(sourceId));
    }
    int rowsPerSecond =
        Objects.requireNonNullElse(round.plan().maxRowsPerSecond(), defaultRowsPerSecond);
    Map<MoveRound.ShardPair, BucketSet> attempts =
        new LinkedHashMap<>(
            round.selectAttempts(
                maxPairsPerShard,
                state.getCachedPlacementJobs().delaysMoves() ? 0 : takeStartPermits(table),
                loadMonitor.getLoad().computeRelativeLoads(table)));
    // Each request carries the routing table, and a running attempt only needs it for a new rate.
    attempts
        .entrySet()
        .removeIf(attempt -> round.isRunning(attempt.getKey(), attempt.getValue(), rowsPerSecond));
    attempts.forEach(
        (pair, buckets) ->
            sendCommand(
                table,
                pair.sourceId(),
                StartMove.METHOD,
                new StartMove(pair.sourceId(), pair.targetId(), buckets, table, rowsPerSecond)));
  }

  /**
   * Returns how many attempts may start now. With a shared cache, each cutover takes time on all
   * agents, which the copy budgets do not limit. See journal/shared-page-cache.md.
   */
  private int takeStartPermits(RoutingTable table) {
    long agentCount =
        table.shards().stream().map(shard -> shard.getPrimaryNode().agentName()).distinct().count();
    if (agentCount < sharedCacheMinAgentCount) {
      return Integer.MAX_VALUE;
    }
    long nowNanos = System.nanoTime();
    long elapsedNanos = Math.min(nowNanos - lastPermitNanos, TimeUnit.SECONDS.toNanos(1));
    lastPermitNanos = nowNanos - elapsedNanos % startIntervalNanos;
    return (int) (elapsedNanos / startIntervalNanos);
  }

  private void sendCommand(RoutingTable table, int shardId, String method, Object request) {
    agents
        .sendCommand(table.findShard(shardId).orElseThrow(), method, request)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                LOG.warn(
                    "{} on shard {} failed: {}",
                    method,
                    shardId,
                    SqlException.from(failure).getMessage());
              }
            });
  }
}
