package io.kiloshard.core.shard;

import io.kiloshard.core.routing.BucketSet;

/**
 * Makes a call one of several that must together see every transaction whole. Its reply has {@link
 * ShardReply.Completed#quietNanos}.
 *
 * @param tables all that the client's statement has read so far, with this call
 * @param earlierTables those that its other steps read, possibly on the same shard
 * @param cutId the cut to read, or 0 to read the current state
 * @param isLastStep whether the shard may release the commits that the cut holds as soon as this
 *     call has its snapshot
 * @param buckets those in which the statement has read so far, with this call
 */
public record ReadScope(
    TableSet tables, TableSet earlierTables, long cutId, boolean isLastStep, BucketSet buckets) {
  /** Asks for the time since the last commit of any transaction that wrote the call's rows. */
  public static final ReadScope ALL_COMMITS = new ReadScope(TableSet.ALL, TableSet.ALL, 0, false);

  /** Monotonic clocks may differ in rate by this fraction. */
  private static final int CLOCK_RATE_TOLERANCE_DIVISOR = 10;

  public ReadScope(TableSet tables, TableSet earlierTables, long cutId, boolean isLastStep) {
    this(tables, earlierTables, cutId, isLastStep, BucketSet.ALL);
  }

  /**
   * Tests whether an event precedes a proxy's operation.
   *
   * @param quietNanos the event's age when an agent replied
   * @param elapsedNanos the operation's age when the proxy received that reply
   */
  public static boolean precedesStart(long quietNanos, long elapsedNanos) {
    return quietNanos > elapsedNanos + elapsedNanos / CLOCK_RATE_TOLERANCE_DIVISOR;
  }
}
