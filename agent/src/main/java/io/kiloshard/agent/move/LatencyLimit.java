package io.kiloshard.agent.move;

import io.kiloshard.agent.server.AgentLoad.StatementCounts;
import java.util.function.Supplier;

/**
 * The number of copy streams that does not delay clients. It finds the limit of a disk or a
 * standby, which the CPU utilization does not show. Thread-safe. See journal/move-throttle.md.
 */
final class LatencyLimit {
  private static final double MAX_LATE_SHARE = 0.01;

  /** With little traffic, a sample exceeds any share by chance. */
  private static final int IGNORED_LATE_COUNT = 2;

  /** A noisy machine's late statements come in bursts, so its baseline is saved up for 10 s. */
  private static final int MAX_SAVED_SAMPLE_COUNT = 50;

  /** An agent with fewer statements before the move, such as a new one, has no baseline. */
  private static final int MIN_BASELINE_STATEMENT_COUNT = 1000;

  // Factors per sample, before and after the first delay. Each further delay costs clients time.
  private static final double FAST_GROWTH = 1.15;
  private static final double SLOW_GROWTH = 1.01;

  private final Supplier<StatementCounts> counter;
  private StatementCounts lastCounts = new StatementCounts(0, 0);
  private double baselineLateShare;
  private boolean hasOwnBaseline;

  /**
   * The late statements that the baseline has allowed in recent samples, and that did not occur.
   */
  private double savedLateCount;

  private double streamCount;
  private boolean hasBeenDelayed;
  private boolean wasLastSampleDelayed;

  LatencyLimit(Supplier<StatementCounts> counter) {
    this.counter = counter;
  }

  synchronized double getBaselineLateShare() {
    return hasOwnBaseline ? baselineLateShare : 0;
  }

  /** Lets an agent without a baseline use that of a move's source, whose clients it takes over. */
  synchronized void adoptBaseline(double lateShare) {
    if (!hasOwnBaseline) {
      baselineLateShare = Math.max(baselineLateShare, lateShare);
    }
  }

  /**
   * Returns the limit until the next sample.
   *
   * @param usedStreamCount the budget since the last sample, or 0 if no move has run
   */
  synchronized double sampleLimit(double usedStreamCount) {
    StatementCounts counts = counter.get();
    // A shard that restarts makes the counts fall.
    long statementCount = Math.max(0, counts.totalCount() - lastCounts.totalCount());
    long lateCount = Math.clamp(counts.lateCount() - lastCounts.lateCount(), 0, statementCount);
    lastCounts = counts;
    if (usedStreamCount == 0) {
      // Slower moves cannot help statements that are late without them.
      baselineLateShare = (double) lateCount / Math.max(1, statementCount);
      hasOwnBaseline = statementCount >= MIN_BASELINE_STATEMENT_COUNT;
      savedLateCount = 0;
      streamCount = 2 * CopyBudget.MIN_STREAM_COUNT;
      hasBeenDelayed = false;
    }
    double allowedCount = 2 * baselineLateShare * statementCount;
    double remainingCount = savedLateCount + allowedCount - lateCount;
    boolean isDelayed = remainingCount + MAX_LATE_SHARE * statementCount + IGNORED_LATE_COUNT < 0;
    // The first sample covers the whole time since the last move, and a stall has few statements.
    double maxSavedCount =
        usedStreamCount == 0 ? 0 : Math.max(savedLateCount, MAX_SAVED_SAMPLE_COUNT * allowedCount);
    savedLateCount = Math.clamp(remainingCount, 0, maxSavedCount);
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
