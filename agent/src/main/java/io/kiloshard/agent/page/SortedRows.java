package io.kiloshard.agent.page;

import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.pgwire.value.RowComparator;
import io.kiloshard.pgwire.value.RowCursor;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The first rows of a sorted query over a group of shards. No row that is absent sorts before the
 * last one. Immutable.
 *
 * @param rows one DataRow message each, so that a refresh shares the rows that it keeps
 * @param shardIndexes for each row, the index in the group of the shard that it came from
 * @param isComplete whether the query has no further rows
 * @param rowBytes the total length of the rows, which are too scattered to sum for each write
 */
record SortedRows(byte[][] rows, short[] shardIndexes, boolean isComplete, int rowBytes) {
  static final SortedRows NONE = new SortedRows(new byte[0][], new short[0], true, 0);

  /** An array's header and padding, its reference and its shard index. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  /** Tests whether the first {@code rowCount} rows of the query are known. */
  boolean coversRows(int rowCount) {
    return isComplete || rowCount <= rows.length;
  }

  int countRows(int shardIndex) {
    int count = 0;
    for (short index : shardIndexes) {
      count += index == shardIndex ? 1 : 0;
    }
    return count;
  }

  /** Returns the index of the first row that does not precede {@code bound}. */
  int findRowIndex(int startIndex, RowCursor bound, boolean skipsEqualRows) {
    int low = startIndex;
    int high = rows.length;
    while (low < high) {
      // Most bounds are near the start, so the distance from it doubles until one is passed.
      int middle = Math.min((low + high) >>> 1, 2 * low - startIndex);
      int order = bound.compareKeys(rows[middle]);
      if (order > 0 || order == 0 && skipsEqualRows) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  long estimateHeapBytes() {
    return rowBytes + (long) ROW_OVERHEAD_BYTES * rows.length;
  }

  /** Copies up to {@code maxRowCount} rows into one batch. */
  RowBatch copyRows(int startIndex, int maxRowCount) {
    int endIndex = Math.min(startIndex + maxRowCount, rows.length);
    var output = new RowBatchBuilder(countBytes(rows, startIndex, endIndex));
    for (int index = startIndex; index < endIndex; index++) {
      output.appendRow(rows[index], 0);
    }
    return output.build();
  }

  /** Adds {@code row}, or replaces the one with its sort key, which must be unique. */
  SortedRows withRow(byte[] row, int shardIndex, RowComparator comparator, int maxRowCount) {
    RowCursor cursor = comparator.createCursor(new RowBatch(row, 0, row.length, 1));
    int index = findRowIndex(0, cursor, false);
    if (!coversRows(index + 1)) {
      return this;
    }
    int tailStart = index < rows.length && cursor.compareKeys(rows[index]) == 0 ? index + 1 : index;
    int fullCount = index + 1 + rows.length - tailStart;
    int rowCount = Math.max(Math.min(fullCount, maxRowCount), index + 1);
    int tailCount = rowCount - index - 1;
    byte[][] newRows = Arrays.copyOf(rows, rowCount);
    short[] newIndexes = Arrays.copyOf(shardIndexes, rowCount);
    newRows[index] = row;
    newIndexes[index] = (short) shardIndex;
    System.arraycopy(rows, tailStart, newRows, index + 1, tailCount);
    System.arraycopy(shardIndexes, tailStart, newIndexes, index + 1, tailCount);
    int removedBytes =
        countBytes(rows, index, tailStart) + countBytes(rows, tailStart + tailCount, rows.length);
    return new SortedRows(
        newRows,
        newIndexes,
        isComplete && rowCount == fullCount,
        rowBytes + row.length - removedBytes);
  }

  /** Returns the first rows of the query over the remaining shards. */
  SortedRows withoutShards(BitSet removedIndexes) {
    byte[][] keptRows = new byte[rows.length][];
    short[] keptIndexes = new short[rows.length];
    int keptCount = 0;
    for (int index = 0; index < rows.length; index++) {
      if (!removedIndexes.get(shardIndexes[index])) {
        keptRows[keptCount] = rows[index];
        keptIndexes[keptCount++] = shardIndexes[index];
      }
    }
    return copyOf(keptRows, keptIndexes, keptCount, isComplete);
  }

  /** Gives shard {@code i} the index {@code newIndexes[i]}, or removes it if that is negative. */
  SortedRows renumberShards(int[] newIndexes) {
    var removedIndexes = new BitSet();
    for (int index = 0; index < newIndexes.length; index++) {
      removedIndexes.set(index, newIndexes[index] < 0);
    }
    SortedRows result = withoutShards(removedIndexes);
    for (int index = 0; index < result.rows.length; index++) {
      result.shardIndexes[index] = (short) newIndexes[result.shardIndexes[index]];
    }
    return result;
  }

  static SortedRows copyOf(byte[][] rows, short[] shardIndexes, int rowCount, boolean isComplete) {
    return new SortedRows(
        Arrays.copyOf(rows, rowCount),
        Arrays.copyOf(shardIndexes, rowCount),
        isComplete,
        countBytes(rows, 0, rowCount));
  }

  private static int countBytes(byte[][] rows, int startIndex, int endIndex) {
    int byteCount = 0;
    for (int index = startIndex; index < endIndex; index++) {
      byteCount += rows[index].length;
    }
    return byteCount;
  }
}
