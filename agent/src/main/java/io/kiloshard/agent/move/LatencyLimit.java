package io.kiloshard.agent.move;

import io.kiloshard.agent.server.AgentLoad.StatementCounts;
import java.util.function.Supplier;

/**
 * The number of copy streams that does not delay clients. It finds the limit of a disk or a
 * standby, which the CPU utilization does not show. See journal/move-throttle.md.
 */
final class LatencyLimit {
  private static final double MAX_LATE_SHARE = 0.01;

  /** With little traffic, a sample exceeds any share by chance. */
  private static final int IGNORED_LATE_COUNT = 2;

  // Factors per sample, before and after the first delay. Each further delay costs clients time.
  private static final double FAST_GROWTH = 1.15;
  private static final double SLOW_GROWTH = 1.01;

  private final Supplier<StatementCounts> counter;
  private StatementCounts lastCounts = new StatementCounts(0, 0);
  private double allowedLateShare;
  private double streamCount;
  private boolean hasBeenDelayed;
  private boolean wasLastSampleDelayed;

  LatencyLimit(Supplier<StatementCounts> counter) {
    this.counter = counter;
  }

  /**
   * Returns the limit until the next sample.
   *
   * @param usedStreamCount the budget since the last sample, or 0 if no move has run
   */
  double sampleLimit(double usedStreamCount) {
    StatementCounts counts = counter.get();
    // A shard that restarts makes the counts fall.
    long statementCount = Math.max(0, counts.totalCount() - lastCounts.totalCount());
    long lateCount = Math.clamp(counts.lateCount() - lastCounts.lateCount(), 0, statementCount);
    lastCounts = counts;
    if (usedStreamCount == 0) {
      // Slower moves cannot help statements that are late without them.
      allowedLateShare = MAX_LATE_SHARE + 2.0 * lateCount / Math.max(1, statementCount);
      streamCount = 2 * CopyBudget.MIN_STREAM_COUNT;
      hasBeenDelayed = false;
    }
    boolean isDelayed = lateCount > allowedLateShare * statementCount + IGNORED_LATE_COUNT;
    if (isDelayed && !wasLastSampleDelayed) {
      streamCount =
          Math.max(Math.min(streamCount, usedStreamCount) / 2, CopyBudget.MIN_STREAM_COUNT);
      hasBeenDelayed = true;
    } else if (!isDelayed) {
      streamCount =
          Math.min(
              streamCount * (hasBeenDelayed ? SLOW_GROWTH : FAST_GROWTH),
              CopyBudget.MAX_STREAM_COUNT);
    }
    wasLastSampleDelayed = isDelayed;
    // After a delay, all clients may be waiting instead of idle.
    if (statementCount == 0 && !hasBeenDelayed) {
      return CopyBudget.MAX_STREAM_COUNT;
    }
    return isDelayed ? CopyBudget.MIN_STREAM_COUNT : streamCount;
  }
}
