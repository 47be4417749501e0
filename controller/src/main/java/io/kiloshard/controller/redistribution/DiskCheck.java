package io.kiloshard.controller.redistribution;

import io.kiloshard.controller.placement.ClusterLoad;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.placement.PlacementPlan;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.ShardCapacity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps an attempt's copies from filling a volume. An unmeasured volume has no limit. */
final class DiskCheck {
  static final String DISK_FULL = "53100";

  private static final int CLAIM_BYTES = 105;

  /** The rest is for the WAL of the copy, and for buckets that are larger than the average. */
  private static final double USABLE_SHARE = 0.6;

  /** The attempt fails once a volume has less than this share of its first free space. */
  private static final double MIN_REMAINING_SHARE = 0.2;

  private final PlacementPlan plan;
  private final List<ShardInfo> shards;
  private final Map<String, Long> initialBytesByVolume = new HashMap<>();

  DiskCheck(PlacementPlan plan, List<ShardInfo> shards) {
    this.plan = plan;
    this.shards = shards;
  }

  /** {@code tableBytes} includes the indexes. It and {@code rowCount} are sums over all shards. */
  void checkEstimate(ClusterLoad load, long tableBytes, long rowCount) {
    long totalBytes = tableBytes + rowCount * CLAIM_BYTES * plan.claimKeys().size();
    var neededBytesByVolume = new HashMap<String, Long>();
    for (ShardInfo shard : shards) {
      ShardCapacity.Volume volume = findVolume(load, shard);
      if (volume != null) {
        long bytes =
            plan.target().isDistributed()
                ? totalBytes / Buckets.COUNT * plan.getBuckets(shard.id()).size()
                : plan.target().kind() == Table.Kind.REFERENCE
                        || plan.getBuckets(shard.id()).contains(Buckets.HOME_BUCKET)
                    ? totalBytes
                    : 0;
        long neededBytes = neededBytesByVolume.merge(getName(shard, volume), bytes, Long::sum);
        if (neededBytes > volume.freeBytes() * USABLE_SHARE) {
          throw createError(shard, volume, (long) (neededBytes / USABLE_SHARE));
        }
      }
    }
  }

  /** Stops a copy that outgrows its estimate, as that of an uneven key does. */
  void checkRemainingSpace(ClusterLoad load) {
    for (ShardInfo shard : shards) {
      ShardCapacity.Volume volume = findVolume(load, shard);
      if (volume != null) {
        long initialBytes =
            initialBytesByVolume.computeIfAbsent(getName(shard, volume), _ -> volume.freeBytes());
        long minBytes = (long) (initialBytes * MIN_REMAINING_SHARE);
        if (volume.freeBytes() < minBytes) {
          throw createError(shard, volume, minBytes);
        }
      }
    }
  }

  private static ShardCapacity.@Nullable Volume findVolume(ClusterLoad load, ShardInfo shard) {
    ShardCapacity report = load.reports().get(shard.id());
    return report == null ? null : report.volume();
  }

  private static String getName(ShardInfo shard, ShardCapacity.Volume volume) {
    return ClusterLoad.getHost(shard) + " " + volume.name();
  }

  private SqlException createError(ShardInfo shard, ShardCapacity.Volume volume, long neededBytes) {
    return new SqlException(
        DISK_FULL,
        "the copy of table %s needs %d MB of free space on the volume of %s, which has %d MB"
            .formatted(
                plan.source().name(), neededBytes >> 20, shard.name(), volume.freeBytes() >> 20));
  }
}
