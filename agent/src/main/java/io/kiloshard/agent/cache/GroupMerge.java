package io.kiloshard.agent.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.FetchSizes;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.ShardGroup;
import io.kiloshard.pgwire.value.MergeHeap;
import io.kiloshard.pgwire.value.RowComparator;
import io.kiloshard.pgwire.value.RowCursor;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the first rows of some shards of a group, and merges them with known rows of the others.
 */
final class GroupMerge {
  /** Runs the query on one shard of the group. */
  interface ShardReader {
    CompletableFuture<RowBatch> readRows(int shardIndex, int limit);
  }

  private static final int REFILL_FACTOR = 4;

  /** Room for new rows, and for one that shows where the shard's part ends. */
  private static final int REFRESH_MARGIN_ROWS = 3;

  private final ShardReader reader;

  /** Whether the query is a prefix. The result of another cannot be refreshed. */
  private final boolean hasBucketColumn;

  private final RowComparator comparator;
  private final List<ShardGroup.Assignment> assignments;
  private final int minRowCount;
  private final int maxRowCount;
  private final boolean isDiskBound;
  private final int[] limits;
  private final RowBatch[] batches;
  private SortedRows known = SortedRows.createEmpty();

  /**
   * Shards are read again until {@code minRowCount} rows are certain. More are kept if they are.
   * With {@code isDiskBound}, a further round costs less than the rows that would make it unlikely.
   */
  GroupMerge(
      ShardReader reader,
      boolean hasBucketColumn,
      RowComparator comparator,
      ShardGroup group,
      int minRowCount,
      int maxRowCount,
      boolean isDiskBound) {
    this.isDiskBound = isDiskBound;
    this.reader = reader;
    this.hasBucketColumn = hasBucketColumn;
    this.comparator = comparator;
    this.minRowCount = minRowCount;
    this.maxRowCount = maxRowCount;
    assignments = group.getAssignments();
    int shardCount = assignments.size();
    limits = new int[shardCount];
    int fetchCount =
        isDiskBound
            ? FetchSizes.estimateMinimalFetchCount(maxRowCount, shardCount)
            : FetchSizes.estimateFetchCount(maxRowCount, 1.0 / shardCount, 1);
    Arrays.fill(limits, (int) FetchSizes.roundLimit(fetchCount));
    batches = new RowBatch[shardCount];
    Arrays.fill(batches, RowBatch.EMPTY);
  }

  CompletableFuture<SortedRows> readAllShards() {
    var shardIndexes = new BitSet();
    shardIndexes.set(0, limits.length);
    return readAndMerge(shardIndexes);
  }

  /** Replaces the rows of some shards. The result ends no later than the rows that are kept. */
  CompletableFuture<SortedRows> refreshShards(
      SortedRows rows, BitSet staleIndexes, boolean retainsLastRow) {
    if (staleIndexes.cardinality() < limits.length) {
      BucketSet staleBuckets = BucketSet.EMPTY;
      for (int index = staleIndexes.nextSetBit(0);
          index >= 0;
          index = staleIndexes.nextSetBit(index + 1)) {
        BucketSet buckets = assignments.get(index).buckets();
        staleBuckets = staleBuckets.union(buckets);
        // Buckets from another agent have no known rows.
        int knownCount = rows.countRows(buckets);
        int expectedCount =
            knownCount > 0 ? knownCount : rows.getRowCount() * 5 / 4 / limits.length;
        limits[index] = (int) FetchSizes.roundLimit(expectedCount + REFRESH_MARGIN_ROWS);
      }
      known = rows.withoutBuckets(staleBuckets, retainsLastRow);
    }
    return readAndMerge(staleIndexes);
  }

  private CompletableFuture<SortedRows> readAndMerge(BitSet shardIndexes) {
    var reads = new CompletableFuture<?>[shardIndexes.cardinality()];
    int shardIndex = -1;
    for (int index = 0; index < reads.length; index++) {
      shardIndex = shardIndexes.nextSetBit(shardIndex + 1);
      reads[index] = readShard(shardIndex);
    }
    return CompletableFuture.allOf(reads).thenCompose(_ -> mergeRows());
  }

  private CompletableFuture<Void> readShard(int shardIndex) {
    return reader
        .readRows(shardIndex, limits[shardIndex])
        .thenAccept(rows -> batches[shardIndex] = rows);
  }

  /**
   * Searches the position of each fetched row, so that the known rows between them are not read.
   */
  private CompletableFuture<SortedRows> mergeRows() {
    var heap = new MergeHeap(comparator, batches.length);
    for (int index = 0; index < batches.length; index++) {
      heap.addBatch(index, batches[index]);
    }
    byte[][] rows = new byte[maxRowCount][];
    short[] buckets = new short[maxRowCount];
    int rowCount = 0;
    int knownCount = 0;
    while (true) {
      int knownEnd =
          heap.isEmpty()
              ? known.getRowCount()
              : known.findRowIndex(knownCount, heap.peekRow(), false);
      int copyCount = Math.min(knownEnd - knownCount, maxRowCount - rowCount);
      known.copyTo(knownCount, rows, buckets, rowCount, copyCount);
      knownCount += copyCount;
      rowCount += copyCount;
      if (rowCount == maxRowCount || heap.isEmpty() || !known.coversRows(knownCount + 1)) {
        boolean isComplete =
            heap.isEmpty() && known.isComplete() && knownCount == known.getRowCount();
        return completedFuture(new SortedRows(rows, buckets, rowCount, isComplete));
      }
      RowCursor row = heap.peekRow();
      int shardIndex = row.getSourceIndex();
      rows[rowCount] = hasBucketColumn ? row.copyRowWithoutLastInt() : row.copyRow();
      buckets[rowCount++] = (short) (hasBucketColumn ? row.getLastInt() : 0);
      if (!heap.removeRow() && batches[shardIndex].rowCount() == limits[shardIndex]) {
        return rowCount < minRowCount
            ? refillShard(shardIndex, minRowCount - rowCount)
            : completedFuture(new SortedRows(rows, buckets, rowCount, false));
      }
    }
  }

  private CompletableFuture<SortedRows> refillShard(int shardIndex, int missingCount) {
    int limit = limits[shardIndex];
    int fetchCount = isDiskBound ? limit + Math.min(limit, missingCount) : limit * REFILL_FACTOR;
    limits[shardIndex] = (int) FetchSizes.roundLimit(Math.min(fetchCount, maxRowCount));
    return readShard(shardIndex).thenCompose(_ -> mergeRows());
  }
}
