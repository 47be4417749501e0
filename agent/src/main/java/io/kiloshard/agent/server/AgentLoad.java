package io.kiloshard.agent.server;

import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.agent.admission.StatementProfile;
import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.pacing.BatchPacer;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.health.MachineReport.ShardQueue;
import io.kiloshard.core.shard.LoadReport;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Measures the load on all shards of an agent. */
public final class AgentLoad {
  /** A statement is late if it has taken longer than {@code move_target_latency_millis}. */
  public record StatementCounts(long totalCount, long lateCount) {}

  private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private AgentLoad() {}

  public static StatementCounts countStatements(AgentContext agent) {
    List<ShardResources> shards = listResources(agent);
    return new StatementCounts(
        shards.stream().mapToLong(shard -> shard.metrics().getStatementCount()).sum(),
        shards.stream().mapToLong(shard -> shard.metrics().getLateCount()).sum());
  }

  public static boolean isOverloaded(ShardRuntime runtime) {
    return runtime.getService(ShardExecutor.class).getResources().metrics().isOverloaded();
  }

  /** Returns the statement counters of every shard that {@code agent} serves. */
  public static LoadReport reportLoad(AgentContext agent) {
    return new LoadReport(
        listResources(agent).stream()
            .collect(
                Collectors.toMap(
                    shard -> shard.runtime().getShardId(), shard -> shard.metrics().getLoad())));
  }

  /** Blocks until the event loops have counted the overdue requests of their shards. */
  public static Map<Integer, ShardQueue> reportQueues(AgentContext agent)
      throws InterruptedException, ExecutionException {
    long cutoffNanos = Environment.getNanos() - OVERDUE_NANOS;
    Map<Integer, ShardQueue> queues = new HashMap<>();
    for (ShardResources shard : listResources(agent)) {
      int overdueCount =
          shard
              .runtime()
              .getEventLoop()
              .submit(
                  () ->
                      shard
                          .requests()
                          .findRequests(request -> request.receivedNanos - cutoffNanos < 0)
                          .size())
              .get();
      queues.put(
          shard.runtime().getShardId(),
          new ShardQueue(
              shard.metrics().getStatementCount(),
              (long) shard.metrics().rejectedStatements.count(),
              overdueCount));
    }
    return queues;
  }

  /**
   * Old requests wait for a lock or a stalled shard, so they do not indicate that batches would
   * fill.
   */
  public static BatchPacer.Demand measureDemand(AgentContext agent, EventLoop loop) {
    long cutoffNanos =
        Environment.getNanos()
            - TimeUnit.MILLISECONDS.toNanos(StatementProfile.BATCH_TIMEOUT_MILLIS);
    List<ShardResources> shards =
        listResources(agent).stream()
            .filter(shard -> shard.runtime().getEventLoop().equals(loop))
            .toList();
    return new BatchPacer.Demand(
        countHostLoops(agent)
            * shards.stream()
                .mapToInt(
                    shard ->
                        shard
                            .requests()
                            .findRequests(request -> request.receivedNanos - cutoffNanos > 0)
                            .size())
                .sum(),
        shards.stream()
            .mapToLong(shard -> shard.metrics().getStatementCount())
            .average()
            .orElse(0));
  }

  static int countHostLoops(AgentContext agent) {
    ClusterConfig config = agent.getConfig();
    return config.countColocatedNodes(config.getNode(agent.getName()))
        * agent.getEventLoops().size();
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
