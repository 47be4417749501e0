package io.kiloshard.agent.server;

import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.shard.LoadReport;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.stream.Collectors;

/** Measures the load on all shards of an agent. */
public final class AgentLoad {
  /** A statement is late if it has taken longer than {@code move_target_latency_millis}. */
  public record StatementCounts(long totalCount, long lateCount) {}

  private AgentLoad() {}

  public static StatementCounts countStatements(AgentContext agent) {
    List<ShardResources> shards = listResources(agent);
    return new StatementCounts(
        shards.stream().mapToLong(shard -> shard.metrics().getStatementCount()).sum(),
        shards.stream().mapToLong(shard -> shard.metrics().getLateCount()).sum());
  }

  /** Returns the statement counters of every shard that {@code agent} serves. */
  public static LoadReport reportLoad(AgentContext agent) {
    return new LoadReport(
        listResources(agent).stream()
            .collect(
                Collectors.toMap(
                    shard -> shard.runtime().getShardId(), shard -> shard.metrics().getLoad())));
  }

  /** Returns the mean number of pending requests of the shards of {@code loop}. Runs on it. */
  static double computeRequestsPerShard(AgentContext agent, EventLoop loop) {
    return listResources(agent).stream()
        .filter(shard -> shard.runtime().getEventLoop().equals(loop))
        .mapToInt(shard -> shard.requests().getRequestCount())
        .average()
        .orElse(0);
  }

  /** Returns the shard's backends, which only the event loop may use. */
  public static BackendPool getPool(ShardRuntime runtime) {
    return runtime.getService(ShardExecutor.class).getResources().pool();
  }

  private static List<ShardResources> listResources(AgentContext agent) {
    return agent.listShards().stream()
        .map(runtime -> runtime.getService(ShardExecutor.class).getResources())
        .toList();
  }
}
