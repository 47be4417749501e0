package io.kiloshard.proxy.activity;

import io.kiloshard.core.activity.ShardActivity;
import io.kiloshard.core.routing.RoutingTable;
import java.util.List;
import java.util.Map;

/** The replies of all nodes to one gathering. */
record ClusterState(
    RoutingTable routing,
    Map<String, SessionActivity.Listing> sessionsByProxy,
    List<StatementTotals> statements,
    Map<Integer, ShardActivity> shardsById,
    List<Integer> missingShardIds,
    long rowCount) {}
