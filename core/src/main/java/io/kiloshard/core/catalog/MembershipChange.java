package io.kiloshard.core.catalog;

import io.kiloshard.core.routing.RoutingTable;
import java.util.List;

/** Asks a proxy to add shards to the catalog's members or to remove them. Both are idempotent. */
public record MembershipChange(List<Integer> shardIds, RoutingTable routingTable) {
  public static final String ADD_METHOD = "catalog.add_shards";
  public static final String REMOVE_METHOD = "catalog.remove_shards";

  /** The reply to either method. */
  public record Reply(long catalogVersion) {}
}
