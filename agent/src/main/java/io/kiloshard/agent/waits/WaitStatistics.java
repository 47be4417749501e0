package io.kiloshard.agent.waits;

import io.kiloshard.core.concurrent.Environment;
import java.util.concurrent.CompletableFuture;

/** The number and duration of one shard's waits, by reason. Confined to the event loop. */
public final class WaitStatistics {
  private static final WaitReason[] REASONS = WaitReason.values();

  /** Receives the totals of one reason. */
  @FunctionalInterface
  public interface Exporter {
    void addWaits(WaitReason reason, long waitCount, long durationNanos);
  }

  private final long[] waitCounts = new long[REASONS.length];
  private final long[] durationsNanos = new long[REASONS.length];

  public void countWait(WaitReason reason) {
    waitCounts[reason.ordinal()]++;
  }

  public void addDuration(WaitReason reason, long durationNanos) {
    durationsNanos[reason.ordinal()] += durationNanos;
  }

  public void recordWait(WaitReason reason, long durationNanos) {
    countWait(reason);
    addDuration(reason, durationNanos);
  }

  /** Records the time until {@code wait} completes on the event loop, and returns {@code wait}. */
  public <T> CompletableFuture<T> measureWait(WaitReason reason, CompletableFuture<T> wait) {
    if (!wait.isDone()) {
      long startNanos = Environment.getNanos();
      wait.whenComplete((_, _) -> recordWait(reason, Environment.getNanos() - startNanos));
    }
    return wait;
  }

  /** Passes what was recorded since the previous call to {@code exporter}. */
  public void exportWaits(Exporter exporter) {
    for (WaitReason reason : REASONS) {
      int index = reason.ordinal();
      if (waitCounts[index] != 0 || durationsNanos[index] != 0) {
        exporter.addWaits(reason, waitCounts[index], durationsNanos[index]);
        waitCounts[index] = 0;
        durationsNanos[index] = 0;
      }
    }
  }
}
