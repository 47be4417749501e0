package io.kiloshard.pgwire.value;

import io.kiloshard.core.shard.RowBatch;
import java.util.Arrays;

/** A position in one sorted batch. It starts at the first row, which must exist. */
public final class RowCursor {
  private final RowComparator comparator;
  private final int sourceIndex;
  private final byte[] data;
  private final int endOffset;
  private final int[] keyOffsets;
  private int rowOffset;

  RowCursor(RowComparator comparator, int sourceIndex, RowBatch rows) {
    this.comparator = comparator;
    this.sourceIndex = sourceIndex;
    data = rows.data();
    rowOffset = rows.offset();
    endOffset = rowOffset + rows.length();
    keyOffsets = new int[comparator.getKeyCount()];
    comparator.locateKeys(data, rowOffset, keyOffsets);
  }

  public int getSourceIndex() {
    return sourceIndex;
  }

  /** Compares the sort keys of the two current rows. */
  public int compareKeys(RowCursor other) {
    return comparator.compare(data, keyOffsets, other.data, other.keyOffsets);
  }

  /** Compares the sort keys of the current row with those of one DataRow message. */
  public int compareKeys(byte[] row) {
    int[] rowKeyOffsets = new int[keyOffsets.length];
    comparator.locateKeys(row, 0, rowKeyOffsets);
    return comparator.compare(data, keyOffsets, row, rowKeyOffsets);
  }

  /** Returns the last column, which must be a binary int4 and not NULL. */
  public int getLastInt() {
    return DataRows.getInt(data, DataRows.getRowEnd(data, rowOffset) - Integer.BYTES);
  }

  /** Returns the current row without the column of {@link #getLastInt}. */
  public byte[] copyRowWithoutLastInt() {
    byte[] row =
        Arrays.copyOfRange(
            data, rowOffset, DataRows.getRowEnd(data, rowOffset) - 2 * Integer.BYTES);
    DataRows.writeHeader(row, 0, row.length, DataRows.getColumnCount(data, rowOffset) - 1);
    return row;
  }

  public byte[] copyRow() {
    return Arrays.copyOfRange(data, rowOffset, DataRows.getRowEnd(data, rowOffset));
  }

  public void copyRow(RowBatchBuilder output) {
    output.appendRow(data, rowOffset);
  }

  /** Appends the first {@code columnCount} columns of the current row. */
  public void copyRow(RowBatchBuilder output, int columnCount) {
    output.appendRow(data, rowOffset, columnCount);
  }

  /** Returns a cursor that stays at the current row when this one advances. */
  public RowCursor copyPosition() {
    int rowBytes = DataRows.getRowEnd(data, rowOffset) - rowOffset;
    return new RowCursor(comparator, sourceIndex, new RowBatch(data, rowOffset, rowBytes, 1));
  }

  /** Moves to the next row, and returns false at the end of the batch. */
  boolean advanceRow() {
    rowOffset = DataRows.getRowEnd(data, rowOffset);
    if (rowOffset == endOffset) {
      return false;
    }
    comparator.locateKeys(data, rowOffset, keyOffsets);
    return true;
  }
}
