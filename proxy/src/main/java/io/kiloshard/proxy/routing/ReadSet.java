package io.kiloshard.proxy.routing;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.TableSet;
import org.jspecify.annotations.Nullable;

/** The rows that the validated rounds of one attempt have selected, and where its writes lie. */
final class ReadSet {
  /** Each constant needs a longer cut than the previous one. */
  enum WritePattern {
    NONE,
    /** No validated round follows a write that has followed one. */
    LAST_STEP,
    READ_AFTER_WRITE,
    WRITE_AFTER_WRITE;

    boolean includes(WritePattern other) {
      return compareTo(other) >= 0;
    }
  }

  /** The part of a {@link ReadScope} that grows with the rounds. */
  record Extent(TableSet tables, TableSet earlierTables, BucketSet buckets) {}

  private TableSet tables = TableSet.EMPTY;
  private TableSet earlierTables = TableSet.EMPTY;
  private BucketSet buckets = BucketSet.ALL;
  private int roundCount;
  private @Nullable Object lastKey;
  private boolean isSuperseded;
  private WritePattern writePattern = WritePattern.NONE;
  private boolean hasWrittenAfterRead;

  /** The calls with this key select only rows of {@link #partitionHash}. */
  private @Nullable Object partitionKey;

  private long partitionHash;

  boolean isEmpty() {
    return roundCount == 0;
  }

  int getRoundCount() {
    return roundCount;
  }

  TableSet getTables() {
    return tables;
  }

  Extent getExtent() {
    return new Extent(tables, earlierTables, buckets);
  }

  WritePattern getWritePattern() {
    return writePattern;
  }

  /** Whether a round with {@code key} would need to agree with no earlier one on its shard. */
  boolean isFirstStep(@Nullable Object key) {
    return earlierTables.isEmpty() && (isEmpty() || replacesLastRound(key));
  }

  /** Adds a round whose replies a {@link ReadScope} validates. */
  void addValidatedRound(Round round, TableSet roundTables, boolean writes) {
    addRound(round.key, roundTables);
    // A later round can rely on an earlier one for the absence of rows in the buckets that it
    // skips.
    buckets = roundCount == 1 ? round.findBuckets() : BucketSet.ALL;
    WritePattern pattern =
        hasWrittenAfterRead
            ? writes ? WritePattern.WRITE_AFTER_WRITE : WritePattern.READ_AFTER_WRITE
            : writes ? WritePattern.LAST_STEP : WritePattern.NONE;
    if (!writePattern.includes(pattern)) {
      writePattern = pattern;
    }
  }

  void addRound(@Nullable Object key, TableSet roundTables) {
    if (roundCount++ > 0 && !replacesLastRound(key)) {
      earlierTables = tables;
    }
    isSuperseded = false;
    lastKey = key;
    tables = tables.union(roundTables);
  }

  /** Records any write, whether or not it is validated. */
  void recordWrite() {
    hasWrittenAfterRead |= !isEmpty();
  }

  void restrictToPartition(@Nullable Object key, long hash) {
    partitionKey = key;
    partitionHash = hash;
  }

  @Nullable Long findPartitionHash(Round round) {
    return round.key.equals(partitionKey) ? partitionHash : null;
  }

  /** Lets the next round replace the rows of all earlier ones. */
  void supersedeRounds() {
    earlierTables = TableSet.EMPTY;
    isSuperseded = true;
  }

  /** Keeps the write pattern, which the next attempt's cut must allow. */
  void forgetRounds() {
    tables = TableSet.EMPTY;
    earlierTables = TableSet.EMPTY;
    roundCount = 0;
    hasWrittenAfterRead = false;
  }

  private boolean replacesLastRound(@Nullable Object key) {
    return isSuperseded || key != null && key.equals(lastKey);
  }
}
