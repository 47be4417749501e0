package io.kiloshard.proxy.routing;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Result;

/** One shard's part of a scatter, and the buckets that it covers. */
public record ShardResult(int shardId, BucketSet buckets, Result result) {}
