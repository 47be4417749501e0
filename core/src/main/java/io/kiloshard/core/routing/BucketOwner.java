package io.kiloshard.core.routing;

/** The shard that owns a bucket from an epoch on. The claim with the higher epoch is the newer. */
public record BucketOwner(int bucket, int shardId, long epoch) {}
