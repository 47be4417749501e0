package io.kiloshard.controller.status;

import io.kiloshard.controller.state.MovePlan;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A controller's view of the cluster.
 *
 * @param current false if ZooKeeper was unavailable, so that the plan and the shard list are cached
 */
public record ClusterStatus(
    boolean current,
    long routingVersion,
    List<Shard> shards,
    MovePlan plan,
    List<Move> moves,
    List<Transaction> unresolvedTransactions) {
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
      @Nullable String lastMoveError) {}

  /** One running attempt to move buckets. */
  public record Move(
      String source, String target, List<Integer> buckets, String phase, long copiedRowCount) {}

  /** One shard's prepared part of a cross-shard transaction. */
  public record Transaction(String id, String shard, String decisionShard) {}

  public Shard getShard(String name) {
    return findShard(name)
        .orElseThrow(() -> new IllegalArgumentException("no shard is named '" + name + "'"));
  }

  public Optional<Shard> findShard(String name) {
    return shards.stream().filter(shard -> shard.name().equals(name)).findFirst();
  }
}
