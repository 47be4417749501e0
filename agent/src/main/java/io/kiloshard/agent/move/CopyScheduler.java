package io.kiloshard.agent.move;

import io.kiloshard.agent.pacing.CpuSampler;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.agent.server.AgentLoad;
import io.kiloshard.agent.server.ShardExecutor;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.config.ClusterConfig;
import io.kiloshard.core.config.Role;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.routing.RoutingTable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToIntFunction;

/** Divides an agent's {@link CopyBudget} among the moves of all its shards. Thread-safe. */
final class CopyScheduler {
  private static final long ADMISSION_POLL_MILLIS = 25;

  // Moves must finish beside a lasting backlog too.
  private static final long MAX_ADMISSION_DELAY_MILLIS = 10_000;
  private static final long MAX_STEP_DELAY_MILLIS = 500;

  private static final long BACKLOG_POLL_MILLIS = 100;

  private final AgentContext agent;
  private final LatencyLimit latencyLimit;
  private final CopyBudget budget;

  /** Only the attempt that has waited longest polls the budget. */
  private final Lock admissionLock = new ReentrantLock(/* fair= */ true);

  CopyScheduler(AgentContext agent) {
    this.agent = agent;
    latencyLimit = new LatencyLimit(() -> AgentLoad.countStatements(agent));
    budget =
        new CopyBudget(
            () ->
                CopyBudget.computeTargetUtilization(
                    agent.getConfig().getInt(Setting.MOVE_TARGET_CPU_PERCENT) / 100.0,
                    computeArrivingShare()),
            CpuSampler.isSupported() ? new CpuSampler()::sampleHostUtilization : () -> 0,
            latencyLimit,
            Environment::getNanos);
  }

  /** Returns the share of the host's buckets that it is still importing, or 0 if it has a proxy. */
  private double computeArrivingShare() {
    ClusterConfig config = agent.getConfig();
    String host = config.getNode(agent.getName()).host();
    int importedCount = sumOverShards(ShardMoves::countImportedBuckets);
    if (importedCount == 0
        || config.getNodes(Role.PROXY).stream().anyMatch(proxy -> proxy.host().equals(host))) {
      return 0;
    }
    // Standbys and the shards of other agents share the host's CPUs too.
    RoutingTable table = agent.getRoutingTable();
    int ownedCount =
        table.shards().stream()
            .filter(
                shard ->
                    shard.nodes().stream()
                        .anyMatch(node -> node.agentAddress().host().equals(host)))
            .mapToInt(shard -> table.getBuckets(shard.id()).size())
            .sum();
    return (double) importedCount / (ownedCount + importedCount);
  }

  void waitForAdmission(ShardRuntime source, boolean isRelief) throws InterruptedException {
    if (!isRelief) {
      yieldToClients(source, MAX_ADMISSION_DELAY_MILLIS);
    }
    admissionLock.lockInterruptibly();
    try {
      while (!budget.tryStartAttempt(sumOverShards(ShardMoves::countCopyingExports))) {
        Thread.sleep(ADMISSION_POLL_MILLIS);
      }
    } finally {
      admissionLock.unlock();
    }
  }

  /** Idling for at least {@code elapsedNanos} also slows a deletion on a busy disk. */
  void sleepAfterDeletion(long elapsedNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(Math.max(elapsedNanos, budget.chargeDeletion(elapsedNanos)));
  }

  /** Delays the next step of a copy or a deletion while client statements queue on the shard. */
  static void yieldToClients(ShardRuntime shard) throws InterruptedException {
    yieldToClients(shard, MAX_STEP_DELAY_MILLIS);
  }

  private static void yieldToClients(ShardRuntime shard, long timeoutMillis)
      throws InterruptedException {
    ShardExecutor executor = shard.getService(ShardExecutor.class);
    for (long millis = 0;
        millis < timeoutMillis && shard.callOnLoop(executor::hasBacklog);
        millis += BACKLOG_POLL_MILLIS) {
      Thread.sleep(BACKLOG_POLL_MILLIS);
    }
  }

  double getStreamsPerExport(boolean isRelief) {
    return CopyBudget.computeExportShare(
        budget.getStreamCount(), sumOverShards(ShardMoves::countCopyingExports), isRelief);
  }

  double getBaselineLateShare() {
    return latencyLimit.getBaselineLateShare();
  }

  double getStreamsPerImport(double sourceLateShare, boolean isRelief) {
    latencyLimit.adoptBaseline(sourceLateShare);
    return CopyBudget.computeImportShare(
        Math.max(
            budget.getStreamCount(),
            CopyBudget.computeMinImportStreamCount(computeArrivingShare())),
        sumOverShards(ShardMoves::countImports),
        isRelief && agent.listShards().stream().noneMatch(AgentLoad::isOverloaded));
  }

  private int sumOverShards(ToIntFunction<ShardMoves> counter) {
    return agent.listShards().stream()
        .map(runtime -> runtime.getService(ShardMoves.class))
        .mapToInt(counter)
        .sum();
  }
}
