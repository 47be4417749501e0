package io.kiloshard.agent.isolation;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.PreparedName;
import io.kiloshard.core.shard.TransactionId;
import java.util.concurrent.CompletableFuture;

/**
 * The clock, the network and the database of a {@link ShardIsolation}, which a simulation can
 * replace. Tasks run and futures complete on the shard's event loop.
 */
public interface IsolationHost {
  /** The right to export one snapshot, which can be imported until the lease is released. */
  interface SnapshotLease {
    /** Returns the name of a snapshot that is taken after this call. */
    CompletableFuture<String> exportSnapshot();

    /** Completes when the exported name can be imported. It has false if that is impossible. */
    default CompletableFuture<Boolean> awaitFile() {
      return CompletableFuture.completedFuture(true);
    }

    /** Whether one of {@code buckets} has moved to the shard since the lease began. */
    boolean predatesActivation(BucketSet buckets);

    /** Whether the snapshot may have rows of buckets that the shard does not own. */
    boolean maySeeForeignRows();

    /** Ends the export once its only reader has imported the snapshot. */
    default void endExport() {}

    void release();
  }

  long getNanos();

  void scheduleTask(Runnable task, long delayMillis);

  /** Calls {@link ShardIsolation#answerInquiry} on a decision shard. The future may fail. */
  CompletableFuture<Decision> sendInquiry(int shardId, TransactionId id, long minTimestamp);

  /** Commits or rolls back the shard's prepared part, as the proxy's request would. */
  void finishPrepared(PreparedName name, Decision decision);

  /**
   * Completes once {@code ceiling} precedes all later commits in the WAL. A failure restarts the
   * shard instead.
   */
  CompletableFuture<Void> storeCeiling(long ceiling);

  CompletableFuture<SnapshotLease> leaseSnapshot();

  /** The same for a SERIALIZABLE reader. Fails if the shard has no backend to spare. */
  CompletableFuture<SnapshotLease> leaseSerializableSnapshot(boolean isDeferrable);
}
