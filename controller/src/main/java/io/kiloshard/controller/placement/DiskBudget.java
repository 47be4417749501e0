package io.kiloshard.controller.placement;

import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.ShardCapacity;
import java.util.HashMap;
import java.util.Map;

/** The space that planned moves may take on each volume. An unmeasured volume has no limit. */
final class DiskBudget {
  /** The rest is for the WAL of the copy, and for buckets that are larger than their estimate. */
  private static final double USABLE_SHARE = 0.6;

  private final int[] owners;

  /** A bucket is taken to have an equal part of its owner's data. */
  private final long[] bucketBytes = new long[Buckets.COUNT];

  private final Map<Integer, String> volumesByShard = new HashMap<>();
  private final Map<String, Long> remainingBytesByVolume = new HashMap<>();

  DiskBudget(RoutingTable table, ClusterLoad load) {
    owners = table.owners();
    for (ShardInfo shard : table.shards()) {
      ShardCapacity report = load.reports().get(shard.id());
      if (report == null) {
        continue;
      }
      int[] buckets = table.getBuckets(shard.id()).toArray();
      for (int bucket : buckets) {
        bucketBytes[bucket] = report.dataBytes() / buckets.length;
      }
      if (report.volume() != null) {
        String volume = ClusterLoad.getHost(shard) + " " + report.volume().name();
        volumesByShard.put(shard.id(), volume);
        remainingBytesByVolume.merge(
            volume, (long) (report.volume().freeBytes() * USABLE_SHARE), Math::min);
      }
    }
  }

  boolean hasSpace(int bucket, int shardId) {
    return owners[bucket] == shardId
        || remainingBytesByVolume.getOrDefault(volumesByShard.get(shardId), Long.MAX_VALUE)
            >= bucketBytes[bucket];
  }

  /** A source's files do not shrink, so only a planned copy returns its space. */
  void recordMove(int bucket, int previousShardId, int shardId) {
    addBytes(bucket, previousShardId, bucketBytes[bucket]);
    addBytes(bucket, shardId, -bucketBytes[bucket]);
  }

  private void addBytes(int bucket, int shardId, long byteCount) {
    if (shardId != owners[bucket]) {
      remainingBytesByVolume.computeIfPresent(
          volumesByShard.get(shardId), (_, bytes) -> bytes + byteCount);
    }
  }
}
