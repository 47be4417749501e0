package io.kiloshard.core.routing;

import io.kiloshard.core.json.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The versioned topology: shards and the owner of each bucket. It is a hint that may be stale,
 * since the shards are the authority on ownership. The arrays are indexed by bucket and never
 * modified.
 */
public record RoutingTable(
    int formatVersion,
    long version,
    int nextShardId,
    List<ShardInfo> shards,
    int[] owners,
    long[] epochs) {
  public static final int FORMAT_VERSION = 1;

  /** The epoch of every bucket in a new cluster. */
  public static final long INITIAL_EPOCH = 1;

  public RoutingTable {
    Json.checkFormatVersion("the routing table", formatVersion, FORMAT_VERSION);
    shards = shards.stream().sorted(Comparator.comparingInt(ShardInfo::id)).toList();
  }

  /** Creates version 0, with the buckets assigned round-robin. */
  public static RoutingTable createInitial(List<ShardInfo> shards) {
    int[] owners = new int[Buckets.COUNT];
    Arrays.setAll(owners, bucket -> shards.get(bucket % shards.size()).id());
    long[] epochs = new long[Buckets.COUNT];
    Arrays.fill(epochs, INITIAL_EPOCH);
    int nextShardId = shards.stream().mapToInt(ShardInfo::id).max().orElseThrow() + 1;
    return new RoutingTable(FORMAT_VERSION, 0, nextShardId, shards, owners, epochs);
  }

  public Optional<ShardInfo> findShard(int shardId) {
    return shards.stream().filter(shard -> shard.id() == shardId).findAny();
  }

  public Optional<ShardInfo> findShard(String name) {
    return shards.stream().filter(shard -> shard.name().equals(name)).findAny();
  }

  /** Also names a shard that has been removed. */
  public String getShardName(int shardId) {
    return findShard(shardId).map(ShardInfo::name).orElse("shard " + shardId);
  }

  public BucketSet getBuckets(int shardId) {
    return BucketSet.fromPredicate(bucket -> owners[bucket] == shardId);
  }

  public BucketOwner getOwner(int bucket) {
    return new BucketOwner(bucket, owners[bucket], epochs[bucket]);
  }

  public RoutingTable withVersion(long newVersion) {
    return new RoutingTable(formatVersion, newVersion, nextShardId, shards, owners, epochs);
  }

  /** Adds a shard, or replaces the one with the same ID. */
  public RoutingTable withShard(ShardInfo shard) {
    var newShards = new ArrayList<>(withoutShard(shard.id()).shards);
    newShards.add(shard);
    return new RoutingTable(
        formatVersion, version, Math.max(nextShardId, shard.id() + 1), newShards, owners, epochs);
  }

  /** IDs are never reused, so a true result also holds for every later table. */
  public boolean isRemoved(int shardId) {
    return shardId < nextShardId && findShard(shardId).isEmpty();
  }

  public RoutingTable withoutShard(int shardId) {
    var newShards = shards.stream().filter(shard -> shard.id() != shardId).toList();
    return new RoutingTable(formatVersion, version, nextShardId, newShards, owners, epochs);
  }

  /** Applies the claims whose epoch is higher than the known one. */
  public RoutingTable withOwners(Collection<BucketOwner> claims) {
    int[] newOwners = owners.clone();
    long[] newEpochs = epochs.clone();
    for (BucketOwner claim : claims) {
      if (claim.epoch() > newEpochs[claim.bucket()]) {
        newOwners[claim.bucket()] = claim.shardId();
        newEpochs[claim.bucket()] = claim.epoch();
      }
    }
    return new RoutingTable(formatVersion, version, nextShardId, shards, newOwners, newEpochs);
  }
}
