package io.kiloshard.agent.page;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kiloshard.core.shard.FetchSizes;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.MergeHeap;
import io.kiloshard.pgwire.value.RowComparator;
import java.util.Arrays;
import java.util.BitSet;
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
  private final RowComparator comparator;
  private final int minRowCount;
  private final int maxRowCount;
  private final int[] limits;
  private final RowBatch[] batches;
  private SortedRows known = SortedRows.createEmpty();

  /**
   * Shards are read again until {@code minRowCount} rows are certain. More are kept if they are.
   */
  GroupMerge(
      ShardReader reader,
      RowComparator comparator,
      int shardCount,
      int minRowCount,
      int maxRowCount) {
    this.reader = reader;
    this.comparator = comparator;
    this.minRowCount = minRowCount;
    this.maxRowCount = maxRowCount;
    limits = new int[shardCount];
    Arrays.fill(
        limits,
        (int)
            FetchSizes.roundLimit(FetchSizes.estimateFetchCount(maxRowCount, 1.0 / shardCount, 1)));
    batches = new RowBatch[shardCount];
    Arrays.fill(batches, RowBatch.EMPTY);
  }

  CompletableFuture<SortedRows> readAllShards() {
    var shardIndexes = new BitSet();
    shardIndexes.set(0, limits.length);
    return readAndMerge(shardIndexes);
  }

  /** Replaces the rows of some shards. The result ends no later than the rows that are kept. */
  CompletableFuture<SortedRows> refreshShards(SortedRows rows, BitSet staleIndexes) {
    if (staleIndexes.cardinality() < limits.length) {
      known = rows.withoutShards(staleIndexes);
      for (int index = staleIndexes.nextSetBit(0);
          index >= 0;
          index = staleIndexes.nextSetBit(index + 1)) {
        // A shard whose buckets have changed has no known rows.
        int knownCount = rows.countRows(index);
        int expectedCount =
            knownCount > 0 ? knownCount : rows.getRowCount() * 5 / 4 / limits.length;
        limits[index] = (int) FetchSizes.roundLimit(expectedCount + REFRESH_MARGIN_ROWS);
      }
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
    short[] shardIndexes = new short[maxRowCount];
    int rowCount = 0;
    int knownCount = 0;
    while (true) {
      int knownEnd =
          heap.isEmpty()
              ? known.getRowCount()
              : known.findRowIndex(knownCount, heap.peekRow(), false);
      int copyCount = Math.min(knownEnd - knownCount, maxRowCount - rowCount);
      known.copyTo(knownCount, rows, shardIndexes, rowCount, copyCount);
      knownCount += copyCount;
      rowCount += copyCount;
      if (rowCount == maxRowCount || heap.isEmpty() || !known.coversRows(knownCount + 1)) {
        boolean isComplete =
            heap.isEmpty() && known.isComplete() && knownCount == known.getRowCount();
        return completedFuture(new SortedRows(rows, shardIndexes, rowCount, isComplete));
      }
      int shardIndex = heap.peekRow().getSourceIndex();
      rows[rowCount] = heap.peekRow().copyRow();
      shardIndexes[rowCount++] = (short) shardIndex;
      if (!heap.removeRow() && batches[shardIndex].rowCount() == limits[shardIndex]) {
        return rowCount < minRowCount
            ? refillShard(shardIndex)
            : completedFuture(new SortedRows(rows, shardIndexes, rowCount, false));
      }
    }
  }

  private CompletableFuture<SortedRows> refillShard(int shardIndex) {
    limits[shardIndex] =
        (int) FetchSizes.roundLimit(Math.min(limits[shardIndex] * REFILL_FACTOR, maxRowCount));
    return readShard(shardIndex).thenCompose(_ -> mergeRows());
  }
}
