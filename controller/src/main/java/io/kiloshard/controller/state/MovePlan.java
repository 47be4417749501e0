package io.kiloshard.controller.state;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.RoutingTable;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The durable record of the requested bucket moves. An entry stays until its target reports that it
 * owns the bucket, so any leader resumes the work from this record alone.
 *
 * @param rebalanceRequested whether to plan a rebalance once no shard is being created
 * @param maxRowsPerSecond the operator's limit on each attempt's copy rate; null uses the setting
 * @param cancelCount lets a waiting command tell cancellation from completion
 */
public record MovePlan(
    int formatVersion,
    Map<Integer, Integer> targetsByBucket,
    boolean rebalanceRequested,
    boolean paused,
    @Nullable Integer maxRowsPerSecond,
    long cancelCount) {
  private static final int FORMAT_VERSION = 1;

  public static final MovePlan EMPTY =
      new MovePlan(FORMAT_VERSION, Map.of(), false, false, null, 0);

  public MovePlan {
    Json.checkFormatVersion("the move plan", formatVersion, FORMAT_VERSION);
    targetsByBucket = Map.copyOf(targetsByBucket);
  }

  public boolean hasWork() {
    return rebalanceRequested || !targetsByBucket.isEmpty();
  }

  public boolean hasMove(int bucket, int targetShardId) {
    return targetsByBucket.getOrDefault(bucket, -1) == targetShardId;
  }

  /** Returns the owner of each bucket once all requested moves are complete. */
  public int[] computeFinalOwners(RoutingTable table) {
    int[] owners = table.owners().clone();
    targetsByBucket.forEach((bucket, target) -> owners[bucket] = target);
    return owners;
  }

  public MovePlan withMoves(Map<Integer, Integer> additionalTargets) {
    var targets = new HashMap<>(targetsByBucket);
    targets.putAll(additionalTargets);
    return withTargets(targets);
  }

  /** Removes the entries that still have the target given in {@code obsoleteTargets}. */
  public MovePlan withoutMoves(Map<Integer, Integer> obsoleteTargets) {
    var targets = new HashMap<>(targetsByBucket);
    obsoleteTargets.forEach(targets::remove);
    return withTargets(targets);
  }

  public MovePlan withRebalanceRequested(boolean requested) {
    return new MovePlan(
        formatVersion, targetsByBucket, requested, paused, maxRowsPerSecond, cancelCount);
  }

  public MovePlan withPaused(boolean newPaused) {
    return new MovePlan(
        formatVersion,
        targetsByBucket,
        rebalanceRequested,
        newPaused,
        maxRowsPerSecond,
        cancelCount);
  }

  public MovePlan withMaxRowsPerSecond(int rate) {
    return new MovePlan(
        formatVersion, targetsByBucket, rebalanceRequested, paused, rate, cancelCount);
  }

  public MovePlan asCancelled() {
    return new MovePlan(formatVersion, Map.of(), false, paused, maxRowsPerSecond, cancelCount + 1);
  }

  private MovePlan withTargets(Map<Integer, Integer> targets) {
    return new MovePlan(
        formatVersion, targets, rebalanceRequested, paused, maxRowsPerSecond, cancelCount);
  }
}
