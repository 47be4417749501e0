package io.kiloshard.proxy.activity;

import io.kiloshard.core.activity.ShardActivity;
import io.kiloshard.core.routing.RoutingTable;
import io.kiloshard.core.routing.ShardInfo;
import java.util.List;
import java.util.Map;

/** The replies of all nodes to one gathering. */
record ClusterState(
    RoutingTable routing,
    Map<String, SessionActivity.Listing> sessionsByProxy,
    List<StatementTotals> statements,
    Map<Integer, ShardActivity> shardsById,
    List<Integer> missingShardIds) {
  String getShardName(int shardId) {
    return routing.findShard(shardId).map(ShardInfo::name).orElse("shard " + shardId);
  }
}
