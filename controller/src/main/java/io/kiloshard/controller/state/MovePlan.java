package io.kiloshard.controller.state;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The durable record of the requested bucket moves. An entry stays until its target reports that it
 * owns the bucket, so any leader resumes the work from this record alone.
 *
 * @param pinnedBuckets the buckets that only {@code bucket move} moves; absent in format 1
 * @param rebalanceRequested whether to plan a rebalance once no shard is being created
 * @param maxRowsPerSecond the operator's limit on each attempt's copy rate; null uses the setting
 * @param cancelCount lets a waiting command tell cancellation from completion
 */
public record MovePlan(
    int formatVersion,
    Map<Integer, Integer> targetsByBucket,
    Set<Integer> pinnedBuckets,
    boolean rebalanceRequested,
    boolean paused,
    @Nullable Integer maxRowsPerSecond,
    long cancelCount) {
  private static final int FORMAT_VERSION = 2;

  public static final MovePlan EMPTY =
      new MovePlan(FORMAT_VERSION, Map.of(), Set.of(), false, false, null, 0);

  public MovePlan {
    Json.checkFormatVersion("the move plan", formatVersion, 1, FORMAT_VERSION);
    pinnedBuckets =
        formatVersion == 1 ? Set.of() : Collections.unmodifiableSet(new TreeSet<>(pinnedBuckets));
    formatVersion = FORMAT_VERSION;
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

  /** Returns the pinned buckets that {@code shardId} owns once all requested moves are complete. */
  public List<Integer> listPinnedBuckets(RoutingTable table, int shardId) {
    return pinnedBuckets.stream()
        .filter(bucket -> targetsByBucket.getOrDefault(bucket, table.owners()[bucket]) == shardId)
        .toList();
  }

  /** Returns the active shards, except those that will have only pinned buckets. */
  public List<Integer> listBalancedShardIds(RoutingTable table) {
    int[] owners = computeFinalOwners(table);
    Set<Integer> dedicatedIds = new HashSet<>();
    pinnedBuckets.forEach(bucket -> dedicatedIds.add(owners[bucket]));
    IntStream.range(0, owners.length)
        .filter(bucket -> !pinnedBuckets.contains(bucket))
        .forEach(bucket -> dedicatedIds.remove(owners[bucket]));
    return ClusterState.listShards(table, ShardInfo.State.ACTIVE).stream()
        .map(ShardInfo::id)
        .filter(id -> !dedicatedIds.contains(id))
        .toList();
  }

  /** Returns the buckets that the shards of {@link #listBalancedShardIds} are to share. */
  public int[] listBalancedBuckets(RoutingTable table) {
    int[] owners = computeFinalOwners(table);
    List<Integer> shardIds = listBalancedShardIds(table);
    return IntStream.range(0, owners.length)
        .filter(bucket -> !pinnedBuckets.contains(bucket) || shardIds.contains(owners[bucket]))
        .toArray();
  }

  public MovePlan withPin(int bucket, boolean isPinned) {
    var buckets = new HashSet<>(pinnedBuckets);
    if (isPinned) {
      buckets.add(bucket);
    } else {
      buckets.remove(bucket);
    }
    return new MovePlan(
        formatVersion,
        targetsByBucket,
        buckets,
        rebalanceRequested,
        paused,
        maxRowsPerSecond,
        cancelCount);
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
        formatVersion,
        targetsByBucket,
        pinnedBuckets,
        requested,
        paused,
        maxRowsPerSecond,
        cancelCount);
  }

  public MovePlan withPaused(boolean newPaused) {
    return new MovePlan(
        formatVersion,
        targetsByBucket,
        pinnedBuckets,
        rebalanceRequested,
        newPaused,
        maxRowsPerSecond,
        cancelCount);
  }

  public MovePlan withMaxRowsPerSecond(int rate) {
    return new MovePlan(
        formatVersion,
        targetsByBucket,
        pinnedBuckets,
        rebalanceRequested,
        paused,
        rate,
        cancelCount);
  }

  public MovePlan asCancelled() {
    return new MovePlan(
        formatVersion, Map.of(), pinnedBuckets, false, paused, maxRowsPerSecond, cancelCount + 1);
  }

  private MovePlan withTargets(Map<Integer, Integer> targets) {
    return new MovePlan(
        formatVersion,
        targets,
        pinnedBuckets,
        rebalanceRequested,
        paused,
        maxRowsPerSecond,
        cancelCount);
  }
}
