package io.kiloshard.proxy.routing;

import io.kiloshard.core.shard.QueryIds;
import java.util.BitSet;
import java.util.List;

/**
 * What a gateway knows about its session's work on the shards.
 *
 * @param sessionId identifies the session in the agents
 * @param shardIds the shards to which the latest statement has sent a request
 * @param pendingShardIds those of them that have sent no reply
 */
public record SessionProbe(long sessionId, List<Integer> shardIds, List<Integer> pendingShardIds) {
  public static SessionProbe probeSession(SessionGateway gateway) {
    StatementState statement = gateway.getStatement();
    var used = (BitSet) statement.contactedShardIds.clone();
    var pending = (BitSet) used.clone();
    statement.statistics.streamShardIds().forEach(used::set);
    statement.statistics.streamShardIds().forEach(pending::clear);
    return new SessionProbe(
        QueryIds.getSessionId(statement.queryId),
        used.stream().boxed().toList(),
        pending.stream().boxed().toList());
  }
}
