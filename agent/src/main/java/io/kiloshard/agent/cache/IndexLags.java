package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.pgwire.value.PartitionHashes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A subscriber's view of the shards whose commits the global indexes may lack. See {@link
 * IndexBacklog}. Confined to the event loop.
 */
final class IndexLags {
  /** Collects the shards whose entries of one partition were not current at some time. */
  final class Observation {
    final BitSet shardIds = (BitSet) laggingShardIds.clone();
    private final long partitionHash;

    private Observation(long partitionHash) {
      this.partitionHash = partitionHash;
      shardIdsByPartition.getOrDefault(partitionHash, List.of()).forEach(shardIds::set);
    }

    void finish() {
      observations.remove(this);
    }
  }

  /** Around a failover, two agents can report the same shard. */
  private final Map<Long, List<Integer>> shardIdsByPartition = new HashMap<>();

  private final BitSet laggingShardIds = new BitSet();
  private final Set<Observation> observations = new LinkedHashSet<>();

  /**
   * Returns the hash under which a subscriber watches all partitions of a table whose entries share
   * a bucket.
   */
  static long getWatchHash(int tableSlot, long partitionHash) {
    return Long.MIN_VALUE
        + (long) tableSlot * Buckets.COUNT
        + PartitionHashes.getEntryBucket(partitionHash);
  }

  /** A partition's own hash may pass too, which only costs a message. */
  static boolean isWatchHash(long hash) {
    return hash < getWatchHash(Invalidations.ALL_TABLES, 0);
  }

  Observation startObservation(long partitionHash) {
    var observation = new Observation(partitionHash);
    observations.add(observation);
    return observation;
  }

  int countLags(long partitionHash) {
    return shardIdsByPartition.getOrDefault(partitionHash, List.of()).size();
  }

  void beginLag(int shardId, long partitionHash) {
    shardIdsByPartition.computeIfAbsent(partitionHash, _ -> new ArrayList<>(2)).add(shardId);
    for (Observation observation : observations) {
      if (observation.partitionHash == partitionHash) {
        observation.shardIds.set(shardId);
      }
    }
  }

  void endLag(int shardId, long partitionHash) {
    shardIdsByPartition.computeIfPresent(
        partitionHash,
        (_, shardIds) ->
            shardIds.remove(Integer.valueOf(shardId)) && shardIds.isEmpty() ? null : shardIds);
  }

  /** Must be called for each lease that the subscriber receives. */
  void setShardLag(int shardId, boolean isLagging) {
    laggingShardIds.set(shardId, isLagging);
    if (isLagging) {
      observations.forEach(observation -> observation.shardIds.set(shardId));
    }
  }
}
