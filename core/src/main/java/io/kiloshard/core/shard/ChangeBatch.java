package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a {@link ChangePoll}: all changes since the previous batch, and the leases and
 * pending writes that replace the previous ones.
 *
 * @param termId that of the {@link WitnessTerm} in which {@code leases} can be revoked
 * @param followsRevocation whether writes have stopped waiting for the previous leases
 * @param pollAgeNanos the time from the poll's arrival to the grant of {@code leases}
 * @param watchCount the watches that the publisher has received over this connection
 */
public record ChangeBatch(
    List<Change> changes,
    List<Lease> leases,
    List<PendingWrite> pendingWrites,
    long termId,
    boolean followsRevocation,
    long pollAgeNanos,
    long watchCount) {
  /**
   * A write that may already be visible, or belong to a partly visible transaction, although its
   * change is not published. A page must wait for it or query its buckets.
   *
   * @param id unique within the publishing agent
   * @param tableSlot the table's slot in the page cache, or the slot of all tables
   * @param partitionHash null if the write may affect any partition
   * @param spansShards whether its transaction may have written the table on another shard too
   */
  public record PendingWrite(
      long id,
      BucketSet buckets,
      int tableSlot,
      @Nullable Long partitionHash,
      boolean spansShards) {}

  /** A committed change that affects a subscriber's cached rows. */
  public sealed interface Change {}

  /**
   * Without {@code row}, the buckets must be queried again for the partition.
   *
   * @param commitAgeNanos a lower bound of the time since the commit began
   */
  public record PartitionChange(
      int shardId,
      BucketSet buckets,
      long partitionHash,
      @Nullable WrittenRow row,
      long commitAgeNanos)
      implements Change {}

  /** Any row of the table in the buckets may have changed. */
  public record TableChange(BucketSet buckets, TableName table) implements Change {}

  /** Any row in the buckets may have changed. */
  public record BucketChange(BucketSet buckets) implements Change {}

  /** The global indexes have begun or ceased to lack a commit of the shard to the partition. */
  public record IndexLag(int shardId, long partitionHash, boolean isLagging) implements Change {}

  /**
   * A lag of a whole shard has begun. Its lease reports that too, but only until the lag ends,
   * which can precede the batch.
   */
  public record ShardLag() implements Change {}

  /** Follows the lags that had begun before the watch of an index arrived. */
  public record WatchConfirmation(long watchHash) implements Change {}

  /** The target of a move has activated its buckets. No row has changed. */
  public record Activation(MoveAttempt move) implements Change {}

  /**
   * Until {@link #DURATION_NANOS} after its grant, the shard acknowledges no write that the
   * subscriber watches before the subscriber has its change, and releases only the buckets of
   * {@code exports}. A {@link WitnessTerm.Revocation} ends only the first promise.
   *
   * @param epoch the shard's agent epoch. Rows that were read in another one are invalid
   * @param buckets those that the shard owns
   * @param imports the moves whose buckets the shard has not activated yet
   * @param hasIndexLag whether the global indexes may lack a commit of the shard to any partition
   */
  public record Lease(
      int shardId,
      long epoch,
      long schemaVersion,
      BucketSet buckets,
      List<MoveAttempt> exports,
      List<MoveAttempt> imports,
      boolean hasIndexLag) {
    public static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  }
}
