package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.routing.BucketSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a {@link ChangePoll}: all changes since the previous batch, and new leases that
 * replace the previous ones.
 */
public record ChangeBatch(List<Change> changes, List<Lease> leases) {
  /** A committed change that affects a subscriber's cached rows of one shard. */
  public sealed interface Change {}

  /** Without {@code row}, the shard must be queried again for the partition. */
  public record PartitionChange(int shardId, long partitionHash, @Nullable WrittenRow row)
      implements Change {}

  /** Any row of the table may have changed. */
  public record TableChange(int shardId, TableName table) implements Change {}

  /** Any row, or the schema, may have changed. */
  public record ShardChange(int shardId) implements Change {}

  /**
   * Until {@link #DURATION_NANOS} after the poll was sent, no write to {@code buckets} that the
   * subscriber watches is acknowledged before the subscriber has its change.
   *
   * @param epoch the shard's agent epoch. Rows that were read in another one are invalid
   */
  public record Lease(int shardId, long epoch, BucketSet buckets) {
    public static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);
  }
}
