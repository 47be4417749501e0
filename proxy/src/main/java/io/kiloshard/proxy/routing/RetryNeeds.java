package io.kiloshard.proxy.routing;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.SessionSettings;
import io.kiloshard.core.shard.ShardCall;
import org.jspecify.annotations.Nullable;

/** What one attempt at a statement passes to the next, apart from the extent of its cut. */
final class RetryNeeds {
  private static final int MAX_REQUESTED_REPETITION_COUNT = 2;

  /** Whether a validated call of any attempt has written, or read its transaction's writes. */
  boolean needsTransaction;

  /** Set once an attempt was rejected because it did not lock the existing keys that it found. */
  boolean locksExistingKeys;

  /** Those of the earlier attempt that got furthest. */
  @Nullable WriteLocks earlierWriteLocks;

  private final WriteLocks writeLocks = new WriteLocks();

  /** The next attempt may then choose other rows, which are free. */
  private boolean skipsLockedRows;

  private int requestedRepetitionCount;

  void adoptNeeds(RetryNeeds previous) {
    locksExistingKeys = previous.locksExistingKeys;
    requestedRepetitionCount = previous.requestedRepetitionCount;
    needsTransaction = previous.needsTransaction;
    WriteLocks earlier = previous.earlierWriteLocks;
    earlierWriteLocks =
        earlier != null && earlier.supersedes(previous.writeLocks) ? earlier : previous.writeLocks;
  }

  void recordCall(Effects effects) {
    skipsLockedRows |= effects.hasFlag(Effects.Flag.OBSERVES_LOCKS);
  }

  /** Must be called before each validated call that writes or locks in a transaction. */
  void recordValidatedWrite(BucketSet buckets, ShardCall call, SessionSettings settings) {
    if (call.statement().effects().hasFlag(Effects.Flag.SCANS_ROWS) && !skipsLockedRows) {
      writeLocks.addWrite(buckets, call, settings);
    }
  }

  /** See {@link ShardGateway#requestRepetition}. */
  boolean tryConsumeRepetition() {
    return requestedRepetitionCount++ < MAX_REQUESTED_REPETITION_COUNT;
  }
}
