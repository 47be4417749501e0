package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.ShardInfo;

/**
 * Asks an agent to create the bookkeeping of an empty shard. It is idempotent for one identity.
 *
 * @param buckets owned at {@code RoutingTable.INITIAL_EPOCH}; empty for a shard that joins later
 * @param catalog an initial catalog. A shard that joins later is not among its members, and gets
 *     the schema through {@code MembershipChange}
 */
public record InitializeShard(ShardInfo shard, BucketSet buckets, Catalog catalog) {
  public static final String METHOD = "shard.initialize";
}
