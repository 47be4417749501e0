package io.kiloshard.agent.move;

import io.kiloshard.agent.pacing.CpuSampler;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.core.config.Setting;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/** Divides an agent's {@link CopyBudget} among the moves of all its shards. Thread-safe. */
final class CopyScheduler {
  private static final long ADMISSION_POLL_MILLIS = 25;

  private final AgentContext agent;
  private final CopyBudget budget;

  CopyScheduler(AgentContext agent) {
    this.agent = agent;
    budget =
        new CopyBudget(
            agent.getConfig().getInt(Setting.MOVE_TARGET_CPU_PERCENT) / 100.0,
            CpuSampler.isSupported() ? new CpuSampler()::sampleHostUtilization : () -> 0,
            System::nanoTime);
  }

  void waitForAdmission() throws InterruptedException {
    while (!budget.tryStartAttempt(sumOverShards(ShardMoves::countCopyingExports))) {
      Thread.sleep(ADMISSION_POLL_MILLIS);
    }
  }

  /** Idling for at least {@code elapsedNanos} also slows a deletion on a busy disk. */
  void sleepAfterDeletion(long elapsedNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(Math.max(elapsedNanos, budget.chargeDeletion(elapsedNanos)));
  }

  double getStreamsPerExport() {
    return budget.getStreamCount() / Math.max(1, sumOverShards(ShardMoves::countCopyingExports));
  }

  double getStreamsPerImport() {
    return budget.getStreamCount() / Math.max(1, sumOverShards(ShardMoves::countImports));
  }

  private int sumOverShards(ToIntFunction<ShardMoves> counter) {
    return agent.listShards().stream()
        .map(runtime -> runtime.getService(ShardMoves.class))
        .mapToInt(counter)
        .sum();
  }
}
