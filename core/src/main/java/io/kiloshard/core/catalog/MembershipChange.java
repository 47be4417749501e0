package io.kiloshard.core.catalog;

import io.kiloshard.core.routing.RoutingTable;

/** Asks a proxy to add a shard to the catalog's members or to remove it. Both are idempotent. */
public record MembershipChange(int shardId, RoutingTable routingTable) {
  public static final String ADD_METHOD = "catalog.add_shard";
  public static final String REMOVE_METHOD = "catalog.remove_shard";

  /** The reply to either method. */
  public record Reply(long catalogVersion) {}
}
