package io.kiloshard.controller.admin;

import io.kiloshard.controller.placement.PlacementPlanner.Criterion;
import io.kiloshard.core.routing.ShardNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of the admin API. Each is idempotent, and is answered once it is recorded. */
public final class AdminRequests {
  private AdminRequests() {}

  /** Adds one shard for each node list. Its first node is the primary and gives it its name. */
  public record AddShards(List<List<ShardNode>> nodeLists, boolean rebalance) {
    public static final String METHOD = "controller.add_shards";
  }

  /** Adds a node to a shard, which the leading controller then makes a standby. */
  public record AddStandby(String shardName, ShardNode node) {
    public static final String METHOD = "controller.add_standby";
  }

  /** Drains a shard and then removes it. A {@code successor} gets all of its buckets. */
  public record RemoveShard(String name, @Nullable String successor) {
    public static final String METHOD = "controller.remove_shard";
  }

  /** Moves one bucket. A pinned one stays pinned, also without {@code pin}. */
  public record MoveBucket(int bucket, String target, boolean pin) {
    public static final String METHOD = "controller.move_bucket";
  }

  /** Lets plans move a bucket again. */
  public record UnpinBucket(int bucket) {
    public static final String METHOD = "controller.unpin_bucket";
  }

  /** Evens out the shards. A null criterion means the load, or the count while there is none. */
  public record Rebalance(boolean dryRun, @Nullable Criterion criterion) {
    public static final String METHOD = "controller.rebalance";
  }

  /** The reply to {@link Rebalance}, with the moves from the busiest shard first. */
  public record RebalancePlan(
      List<PlannedMove> moves, Criterion criterion, boolean isDiskLimited) {}

  /** One move of a rebalance. */
  public record PlannedMove(int bucket, String source, String target) {}

  /** Pauses or resumes all moves. Pausing abandons the running attempts. */
  public record PauseMoves(boolean paused) {
    public static final String METHOD = "controller.pause_moves";
  }

  /** Limits each attempt's copy rate; 0 removes the limit. */
  public record ThrottleMoves(int maxRowsPerSecond) {
    public static final String METHOD = "controller.throttle_moves";
  }

  /** Stops the placement changes of {@code table}, which is a name with or without its schema. */
  public record CancelPlacementChange(String table) {
    public static final String METHOD = "controller.cancel_placement_change";
  }

  /** Drops all requested moves, and the removal of every shard that still owns buckets. */
  public record CancelAllMoves() {
    public static final String METHOD = "controller.cancel_moves";
  }
}
