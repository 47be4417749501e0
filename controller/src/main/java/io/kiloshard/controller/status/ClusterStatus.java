package io.kiloshard.controller.status;

import io.kiloshard.controller.state.MovePlan;
import io.kiloshard.core.placement.PlacementJob;
import io.kiloshard.core.shard.OldTransactions;
import io.kiloshard.core.stream.SlotStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A controller's view of the cluster.
 *
 * @param current false if ZooKeeper was unavailable, so that the plan and the shard list are cached
 * @param jobErrors why the controller's last attempt to add or remove shards failed, by job name
 */
public record ClusterStatus(
    boolean current,
    long routingVersion,
    List<Shard> shards,
    MovePlan plan,
    List<Move> moves,
    List<PlacementJob> placementChanges,
    Map<String, String> jobErrors,
    List<Transaction> unresolvedTransactions,
    List<OldTransaction> oldTransactions,
    List<SlotStatus> slots,
    List<HotRow> hotRows,
    List<SlowMachine> slowMachines) {
  public static final String METHOD = "controller.get_status";

  /**
   * One shard.
   *
   * @param serving whether its agent answered for it
   * @param degraded whether any of its standbys is not known to be promotable
   * @param foreignBucketCount the buckets that it is importing or has not deleted yet
   */
  public record Shard(
      int id,
      String name,
      String state,
      boolean serving,
      String primary,
      long term,
      List<String> nodes,
      List<String> promotableStandbys,
      boolean degraded,
      List<Integer> buckets,
      int foreignBucketCount,
      @Nullable String lastMoveError,
      Load load) {}

  /**
   * A shard's measurements. The capacity and the relative load are 1 for an average shard.
   *
   * @param statementsPerSecond those on single buckets, over about the last minute
   * @param relativeLoad the statements for the capacity
   * @param freeBytes null unless the agent can see the server's volume
   * @param xidAge the transaction IDs since the server's oldest unfrozen one
   */
  public record Load(
      double statementsPerSecond,
      double capacity,
      double relativeLoad,
      long dataBytes,
      @Nullable Long freeBytes,
      int xidAge,
      int multixactAge) {}

  /**
   * A machine that has stayed slower than its peers.
   *
   * @param nodes the shard nodes that its agent serves
   * @param reason "paused", "cpu", "disk" or "network"
   * @param detail the measurements that led to the verdict
   */
  public record SlowMachine(String agent, List<String> nodes, String reason, String detail) {}

  /** One running attempt to move buckets. */
  public record Move(
      String source,
      String target,
      List<Integer> buckets,
      String phase,
      long copiedRowCount,
      @Nullable String waitReason) {}

  /** One shard's prepared part of a cross-shard transaction. */
  public record Transaction(String id, String shard, String decisionShard) {}

  /** Returns why requested moves, additions and removals of shards do not progress. */
  public List<String> listObstacles() {
    var obstacles = new ArrayList<String>();
    if (plan.paused() && plan.hasWork()) {
      obstacles.add("moves are paused until 'kiloshard moves resume'");
    }
    jobErrors.forEach((job, message) -> obstacles.add(job + " retries after: " + message));
    for (Shard shard : shards) {
      boolean isSource = shard.buckets().stream().anyMatch(plan.targetsByBucket()::containsKey);
      boolean isInvolved =
          isSource
              || plan.targetsByBucket().containsValue(shard.id())
              || !shard.state().equals("active");
      if (isInvolved && !shard.serving()) {
        obstacles.add("waiting for " + shard.name() + ", which is not serving");
      } else if (shard.lastMoveError() != null && (isSource || shard.foreignBucketCount() > 0)) {
        obstacles.add(shard.name() + " retries after: " + shard.lastMoveError());
      }
    }
    for (PlacementJob change : placementChanges) {
      if (change.waitReason() != null) {
        obstacles.add(
            "the placement change of %s waits: %s".formatted(change.table(), change.waitReason()));
      }
      if (change.delaysMoves() && plan.hasWork()) {
        obstacles.add("moves wait for the placement change of " + change.table());
      }
    }
    for (Move move : moves) {
      if (move.waitReason() != null) {
        obstacles.add(
            "the move from %s to %s waits: %s"
                .formatted(move.source(), move.target(), move.waitReason()));
      }
    }
    return obstacles;
  }

  /** An {@link OldTransactions.Entry} with the name of its shard. */
  public record OldTransaction(
      String id,
      String shard,
      long ageMillis,
      String user,
      String state,
      List<String> blockedBy,
      String query) {}

  /** An entry of {@link io.kiloshard.core.shard.HotRows} with the name of its shard. */
  public record HotRow(
      String table,
      String key,
      String shard,
      double waitsPerSecond,
      double meanWaiterCount,
      List<String> escrowCandidates) {}

  public Shard getShard(String name) {
    return findShard(name)
        .orElseThrow(() -> new IllegalArgumentException("no shard is named '" + name + "'"));
  }

  public Optional<Shard> findShard(String name) {
    return shards.stream().filter(shard -> shard.name().equals(name)).findFirst();
  }
}
