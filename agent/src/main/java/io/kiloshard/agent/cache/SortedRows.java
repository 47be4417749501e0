package io.kiloshard.agent.cache;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.MergeHeap;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import io.kiloshard.pgwire.value.RowComparator;
import io.kiloshard.pgwire.value.RowCursor;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of a sorted query over a group of shards. No row that is absent sorts before the
 * last one. Confined to the event loop.
 */
final class SortedRows {
  /** An array's header and padding, its reference and its bucket. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  /** One DataRow message each, so that a refresh shares the rows that it keeps. */
  private byte[][] rows;

  /**
   * All rows in one array, instead of {@link #rows}, until a cursor or a write needs them apart.
   */
  private @Nullable RowBatch packedRows;

  /** The bucket of each row, which a move does not change. */
  private short[] buckets;

  /**
   * The array index of the first row. New rows usually sort first, so the free space precedes it.
   */
  private int offset;

  private int rowCount;
  private boolean isComplete;

  /** The total length of the rows, which are too scattered to sum for each write. */
  private int rowBytes;

  /**
   * Copies the first {@code rowCount} elements. {@code isComplete} means that no more rows exist.
   */
  SortedRows(byte[][] rows, short[] buckets, int rowCount, boolean isComplete) {
    this.rows = Arrays.copyOf(rows, rowCount);
    this.buckets = Arrays.copyOf(buckets, rowCount);
    this.rowCount = rowCount;
    this.isComplete = isComplete;
    rowBytes = countBytes(0, rowCount);
  }

  static SortedRows createEmpty() {
    return new SortedRows(new byte[0][], new short[0], 0, true);
  }

  /** Takes sorted rows whose last column is their bucket. */
  static SortedRows ofBatch(RowComparator comparator, RowBatch batch, boolean isComplete) {
    byte[][] rows = new byte[batch.rowCount()][];
    short[] buckets = new short[rows.length];
    var heap = new MergeHeap(comparator, 1);
    heap.addBatch(0, batch);
    for (int index = 0; index < rows.length; index++) {
      rows[index] = heap.peekRow().copyRowWithoutLastInt();
      buckets[index] = (short) heap.peekRow().getLastInt();
      heap.removeRow();
    }
    return new SortedRows(rows, buckets, rows.length, isComplete);
  }

  BucketSet findBuckets() {
    return BucketSet.of(
        IntStream.range(offset, offset + rowCount).map(index -> buckets[index]).toArray());
  }

  int getRowCount() {
    return rowCount;
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Tests whether the first {@code count} rows of the query are known. */
  boolean coversRows(int count) {
    return isComplete || count <= rowCount;
  }

  int countRows(BucketSet selected) {
    int count = 0;
    for (int index = offset; index < offset + rowCount; index++) {
      count += selected.contains(buckets[index]) ? 1 : 0;
    }
    return count;
  }

  /** Returns the index of the first row that does not precede {@code bound}. */
  int findRowIndex(int startIndex, RowCursor bound, boolean skipsEqualRows) {
    unpackRows();
    int low = startIndex;
    int high = rowCount;
    while (low < high) {
      // Most bounds are near the start, so the distance from it doubles until one is passed.
      int middle = Math.min((low + high) >>> 1, 2 * low - startIndex);
      int order = bound.compareKeys(rows[offset + middle]);
      if (order > 0 || order == 0 && skipsEqualRows) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  long estimateHeapBytes() {
    return rowBytes + (long) ROW_OVERHEAD_BYTES * rowCount;
  }

  /** Lets pages of these newly read rows be views instead of copies. */
  SortedRows packRows() {
    packedRows = copyRows(0, rowCount);
    rows = new byte[0][];
    return this;
  }

  private void unpackRows() {
    RowBatch packed = packedRows;
    if (packed == null) {
      return;
    }
    packedRows = null;
    rows = new byte[offset + rowCount][];
    for (int index = offset, start = packed.offset(); index < rows.length; index++) {
      rows[index] = Arrays.copyOfRange(packed.data(), start, packed.getRowEnd(start));
      start += rows[index].length;
    }
  }

  /** Returns up to {@code maxRowCount} rows as one batch. */
  RowBatch copyRows(int startIndex, int maxRowCount) {
    int endIndex = Math.min(startIndex + maxRowCount, rowCount);
    if (packedRows != null) {
      return packedRows.sliceRows(startIndex, endIndex);
    }
    var output = new RowBatchBuilder(countBytes(startIndex, endIndex));
    for (int index = startIndex; index < endIndex; index++) {
      output.appendRow(rows[offset + index], 0);
    }
    return output.build();
  }

  /** Copies references to {@code count} rows, and their buckets. */
  void copyTo(
      int startIndex, byte[][] targetRows, short[] targetBuckets, int targetIndex, int count) {
    unpackRows();
    System.arraycopy(rows, offset + startIndex, targetRows, targetIndex, count);
    System.arraycopy(buckets, offset + startIndex, targetBuckets, targetIndex, count);
  }

  /** Returns a copy of up to {@code maxRowCount} rows, which is complete if no row follows them. */
  SortedRows copyRange(int startIndex, int maxRowCount) {
    int count = Math.min(maxRowCount, rowCount - startIndex);
    byte[][] copiedRows = new byte[count][];
    short[] copiedBuckets = new short[count];
    copyTo(startIndex, copiedRows, copiedBuckets, 0, count);
    return new SortedRows(
        copiedRows, copiedBuckets, count, isComplete && startIndex + count == rowCount);
  }

  /**
   * Adds {@code row}, or replaces the one with its sort key and {@code bucket}. Returns its index,
   * or -1 if it lies beyond the known rows. The sort key must be unique. Another bucket can still
   * have it here, until the refresh that follows that row's deletion, because the changes of two
   * shards arrive in any order.
   */
  int putRow(byte[] row, int bucket, RowComparator comparator, int maxRowCount) {
    RowCursor cursor = comparator.createCursor(new RowBatch(row, 0, row.length, 1));
    int index = findRowIndex(0, cursor, false);
    if (!coversRows(index + 1)) {
      return -1;
    }
    while (hasSortKey(index, cursor) && buckets[offset + index] != bucket) {
      index++;
    }
    if (hasSortKey(index, cursor)) {
      rowBytes -= rows[offset + index].length;
    } else {
      if (offset == 0) {
        reallocateArrays(Math.max(maxRowCount, index));
      }
      copyTo(0, rows, buckets, offset - 1, index);
      offset--;
      rowCount++;
    }
    rows[offset + index] = row;
    buckets[offset + index] = (short) bucket;
    rowBytes += row.length;
    return index;
  }

  /** Tests whether {@code row} sorts before all rows. */
  boolean startsAfter(byte[] row, RowComparator comparator) {
    unpackRows();
    return rowCount == 0
        || comparator.createCursor(new RowBatch(row, 0, row.length, 1)).compareKeys(rows[offset])
            < 0;
  }

  private boolean hasSortKey(int index, RowCursor cursor) {
    return index < rowCount && cursor.compareKeys(rows[offset + index]) == 0;
  }

  /** Drops the rows beyond {@code maxRowCount}, and makes space for an eighth more. */
  private void reallocateArrays(int maxRowCount) {
    if (rowCount > maxRowCount) {
      rowBytes -= countBytes(maxRowCount, rowCount);
      rowCount = maxRowCount;
      isComplete = false;
    }
    int newOffset = rowCount / 8 + 1;
    byte[][] newRows = new byte[newOffset + rowCount][];
    short[] newBuckets = new short[newRows.length];
    copyTo(0, newRows, newBuckets, newOffset, rowCount);
    rows = newRows;
    buckets = newBuckets;
    offset = newOffset;
  }

  /** Returns a copy with the first rows of the query over the remaining buckets. */
  SortedRows withoutBuckets(BucketSet removed, boolean retainsLastRow) {
    unpackRows();
    byte[][] keptRows = new byte[rowCount][];
    short[] keptBuckets = new short[rowCount];
    int keptCount = 0;
    for (int index = offset; index < offset + rowCount; index++) {
      if (!removed.contains(buckets[index]) || retainsLastRow && index == offset + rowCount - 1) {
        keptRows[keptCount] = rows[index];
        keptBuckets[keptCount++] = buckets[index];
      }
    }
    return new SortedRows(keptRows, keptBuckets, keptCount, isComplete);
  }

  private int countBytes(int startIndex, int endIndex) {
    int byteCount = 0;
    for (int index = startIndex; index < endIndex; index++) {
      byteCount += rows[offset + index].length;
    }
    return byteCount;
  }
}
