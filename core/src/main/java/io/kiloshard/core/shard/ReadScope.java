package io.kiloshard.core.shard;

import io.kiloshard.core.routing.BucketSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes a call one of several that must together see every transaction whole, and commits in their
 * order. Its reply has {@link ShardReply.Completed#quietNanos} and {@link
 * ShardReply.Completed#commitAgeNanos}.
 *
 * @param tables all that the client's statement has read so far, with this call
 * @param earlierTables those that its other steps read, possibly on the same shard
 * @param cutId the cut to read, or 0 to read the current state
 * @param isLastStep whether the shard may release the commits that the cut holds as soon as this
 *     call has its snapshot
 * @param buckets those in which the statement has read so far, with this call
 * @param partitionHash null unless the call selects only rows of that partition of one table
 * @param timestamp unless 0, the call reads the state at this timestamp. See {@link #ofTimestamp}
 * @param prefersStandby whether a read at a timestamp should run on a standby if one can serve it
 */
public record ReadScope(
    TableSet tables,
    TableSet earlierTables,
    long cutId,
    boolean isLastStep,
    BucketSet buckets,
    @Nullable Long partitionHash,
    long timestamp,
    boolean prefersStandby) {
  /** Asks for the time since the last commit of any transaction that wrote the call's rows. */
  public static final ReadScope ALL_COMMITS = new ReadScope(TableSet.ALL, TableSet.ALL, 0, false);

  /** Monotonic clocks may differ in rate by this fraction. */
  private static final int CLOCK_RATE_TOLERANCE_DIVISOR = 10;

  public ReadScope(TableSet tables, TableSet earlierTables, long cutId, boolean isLastStep) {
    this(tables, earlierTables, cutId, isLastStep, BucketSet.ALL, null);
  }

  public ReadScope(
      TableSet tables,
      TableSet earlierTables,
      long cutId,
      boolean isLastStep,
      BucketSet buckets,
      @Nullable Long partitionHash) {
    this(tables, earlierTables, cutId, isLastStep, buckets, partitionHash, 0, false);
  }

  /**
   * Asks a read outside a transaction for exactly the commits up to {@code timestamp}. Its reply
   * needs no validation, and its timestamp is the agent's upper bound of the time at the request's
   * arrival. Its quiet time is Long.MAX_VALUE only if the rows have no later commit. A shard that
   * cannot serve it answers {@link ShardReply.Reason#SNAPSHOT_LOST} or {@link
   * ShardReply.Reason#NO_TIMESTAMP_READS}.
   */
  public static ReadScope ofTimestamp(long timestamp) {
    return new ReadScope(
        TableSet.EMPTY, TableSet.EMPTY, 0, true, BucketSet.ALL, null, timestamp, false);
  }

  public ReadScope withPartition(@Nullable Long newHash) {
    return new ReadScope(
        tables, earlierTables, cutId, isLastStep, buckets, newHash, timestamp, prefersStandby);
  }

  public ReadScope withStandbyPreference() {
    return new ReadScope(
        tables, earlierTables, cutId, isLastStep, buckets, partitionHash, timestamp, true);
  }

  /** Asks only for the commit age of a query of a page. */
  public static ReadScope ofPage(@Nullable Long partitionHash) {
    return new ReadScope(TableSet.EMPTY, TableSet.EMPTY, 0, true, BucketSet.ALL, partitionHash);
  }

  /** Tests whether this is the result of {@link #ofPage} for one partition. */
  public boolean isListingQuery() {
    return partitionHash != null && timestamp == 0 && cutId == 0 && tables.isEmpty();
  }

  /**
   * Returns the latest time of an event whose age another host had measured before {@code
   * nowNanos}.
   */
  public static long computeEventNanos(long ageNanos, long nowNanos) {
    return nowNanos - (ageNanos - ageNanos / CLOCK_RATE_TOLERANCE_DIVISOR);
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
