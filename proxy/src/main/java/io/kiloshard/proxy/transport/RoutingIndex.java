package io.kiloshard.proxy.transport;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.core.shard.ShardGroup.Assignment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A routing table with the lookups that the request path needs, computed once. */
public final class RoutingIndex {

  private final RoutingTable table;
  private final int agentLoopCount;
  private final @Nullable ShardInfo[] shardsById;
  private final List<Assignment> allAssignments;
  private final List<ShardGroup> allGroups;
  private final ShardGroup allShards;

  /** The event loops of each owner's first node, a number that no failover changes. */
  final long configuredLoopCount;

  RoutingIndex(RoutingTable table, int agentLoopCount) {
    this.agentLoopCount = agentLoopCount;
    this.table = table;
    shardsById = new ShardInfo[table.nextShardId()];
    for (ShardInfo shard : table.shards()) {
      shardsById[shard.id()] = shard;
    }
    allAssignments = groupByOwner(table, BucketSet.ALL);
    allGroups = groupByAgent(allAssignments);
    allShards = new ShardGroup(allAssignments);
    configuredLoopCount =
        allAssignments.stream()
            .map(assignment -> findShard(assignment.shardId()))
            .filter(Objects::nonNull)
            .map(shard -> LoopAddress.listOwners(shard, agentLoopCount).getFirst())
            .distinct()
            .count();
  }

  RoutingTable getTable() {
    return table;
  }

  public int getOwner(int bucket) {
    return table.owners()[bucket];
  }

  /** Returns null for a shard that was removed, or is known only from a redirect. */
  public @Nullable ShardInfo findShard(int shardId) {
    return shardId < shardsById.length ? shardsById[shardId] : null;
  }

  public List<Assignment> assignBuckets(BucketSet buckets) {
    if (buckets.size() == Buckets.COUNT) {
      return allAssignments;
    }
    if (buckets.size() < allAssignments.size()) {
      return groupByOwner(table, buckets);
    }
    var assignments = new ArrayList<Assignment>();
    for (Assignment owner : allAssignments) {
      if (buckets.intersects(owner.buckets())) {
        assignments.add(new Assignment(owner.shardId(), buckets.intersect(owner.buckets())));
      }
    }
    return assignments;
  }

  public ShardGroup getAllShards() {
    return allShards;
  }

  /** Returns one group for each event loop of an agent. */
  public List<ShardGroup> assignToAgents(BucketSet buckets) {
    return buckets.size() == Buckets.COUNT ? allGroups : groupByAgent(assignBuckets(buckets));
  }

  private List<ShardGroup> groupByAgent(List<Assignment> assignments) {
    var groups = new LinkedHashMap<Optional<LoopAddress>, List<Assignment>>();
    for (Assignment assignment : assignments) {
      Optional<LoopAddress> owner =
          Optional.ofNullable(findShard(assignment.shardId()))
              .map(shard -> LoopAddress.of(shard.getPrimaryNode(), shard.id(), agentLoopCount));
      groups.computeIfAbsent(owner, _ -> new ArrayList<>()).add(assignment);
    }
    return groups.values().stream().map(ShardGroup::new).toList();
  }

  private static List<Assignment> groupByOwner(RoutingTable table, BucketSet buckets) {
    var groups = new TreeMap<Integer, BitSet>();
    for (int bucket = buckets.findNext(0); bucket >= 0; bucket = buckets.findNext(bucket + 1)) {
      groups.computeIfAbsent(table.owners()[bucket], _ -> new BitSet(Buckets.COUNT)).set(bucket);
    }
    var assignments = new ArrayList<Assignment>(groups.size());
    groups.forEach(
        (shardId, bits) -> assignments.add(new Assignment(shardId, BucketSet.copyOf(bits))));
    return assignments;
  }
}
