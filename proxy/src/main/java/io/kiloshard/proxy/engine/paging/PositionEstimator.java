package io.kiloshard.proxy.engine.paging;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.proxy.engine.merge.RowRange;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Estimates where a page of one query lies on each shard. Hash placement gives a shard an about
 * Poisson-distributed part of the skipped rows, unless few shard keys have most of them.
 * Thread-safe.
 */
final class PositionEstimator {
  private static final double STANDARD_DEVIATIONS = 3;

  /** The windows may hold this multiple of one sampling step, which is about a whole search. */
  private static final int MAX_ROWS_PER_SAMPLE = 4;

  /** The pages that are sampled after a wrong estimate, which has cost a round. */
  private static final int MIN_PENALTY = 8;

  private static final int MAX_PENALTY = 512;

  /** Grows fourfold with each wrong estimate, and halves with each right one. */
  private final AtomicInteger nextPenalty = new AtomicInteger(MIN_PENALTY);

  private final AtomicInteger remainingPenalty = new AtomicInteger();

  /**
   * Returns one window for all shards, or null if sampling is cheaper.
   *
   * @param parts each shard's part of {@code buckets}
   */
  @Nullable Window estimateWindow(BucketSet buckets, List<BucketSet> parts, RowRange range) {
    IntSummaryStatistics sizes = parts.stream().mapToInt(BucketSet::size).summaryStatistics();
    double minMean = (double) range.offset() * sizes.getMin() / buckets.size();
    double maxMean = (double) range.getEnd() * sizes.getMax() / buckets.size();
    long start = (long) (minMean - STANDARD_DEVIATIONS * Math.sqrt(minMean));
    long end = (long) Math.ceil(maxMean + STANDARD_DEVIATIONS * Math.sqrt(maxMean)) + 1;
    if (start <= 0
        || (end - start) * parts.size() - range.limit()
            > (long) MAX_ROWS_PER_SAMPLE * PageSearch.getSampleBudget(parts.size())
        || remainingPenalty.getAndUpdate(penalty -> Math.max(penalty - 1, 0)) > 0) {
      return null;
    }
    var window = new Window(buckets, 1.0 / parts.size());
    window.position = start;
    window.shardCount = parts.size();
    window.requestedCount = (int) (end - start);
    return window;
  }

  void recordFailure() {
    remainingPenalty.set(nextPenalty.getAndUpdate(penalty -> Math.min(4 * penalty, MAX_PENALTY)));
  }

  void recordSuccess() {
    nextPenalty.updateAndGet(penalty -> Math.max(penalty / 2, MIN_PENALTY));
  }
}
