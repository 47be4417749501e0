package io.kiloshard.core.shard;

/** Chooses how many rows a merge asks each of its sources for. */
public final class FetchSizes {
  private static final double STANDARD_DEVIATIONS = 3;
  private static final double SHARE_MARGIN = 1.1;

  private FetchSizes() {}

  /**
   * Returns the first fetch from a source that is expected to supply {@code share} of {@code
   * totalCount} entries, each of which stands for {@code stride} rows. Hash placement makes its
   * number of rows about Poisson-distributed. One more entry shows that no other belongs to the
   * total.
   */
  public static int estimateFetchCount(int totalCount, double share, long stride) {
    double mean = totalCount * share;
    double bound = mean * SHARE_MARGIN + STANDARD_DEVIATIONS * Math.sqrt(mean / stride);
    return Math.min((int) Math.ceil(bound) + 1, totalCount);
  }

  /**
   * Returns a smaller first fetch from each of {@code sourceCount} equal sources, after which about
   * one of them needs a second.
   */
  public static int estimateMinimalFetchCount(int totalCount, int sourceCount) {
    double mean = (double) totalCount / sourceCount;
    // Approximates the normal quantile that one source exceeds.
    double deviations = Math.max(0, Math.sqrt(2 * Math.log(sourceCount)) - 0.9);
    return Math.min((int) (mean + deviations * Math.sqrt(mean)) + 1, totalCount);
  }

  /** Rounds up to two significant bits, so that a backend prepares few variants of a query. */
  public static long roundLimit(long rowCount) {
    long step = Math.max(Long.highestOneBit(rowCount) / 2, 1);
    return rowCount > Long.MAX_VALUE / 2 ? Long.MAX_VALUE : Math.ceilDiv(rowCount, step) * step;
  }
}
