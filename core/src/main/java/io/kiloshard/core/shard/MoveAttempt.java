package io.kiloshard.core.shard;

import io.kiloshard.core.routing.BucketSet;
import java.util.UUID;

/** One try at moving buckets, as shards store it. Its ID is never used again. */
public record MoveAttempt(UUID id, int sourceShardId, int targetShardId, BucketSet buckets) {}
