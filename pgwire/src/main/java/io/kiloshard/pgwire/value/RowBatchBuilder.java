package io.kiloshard.pgwire.value;

import io.kiloshard.core.shard.RowBatch;
import java.util.Arrays;

/** Copies DataRow messages into one new batch. */
public final class RowBatchBuilder {
  private static final int INITIAL_BYTES = 4096;

  private byte[] data;
  private int length;
  private int rowCount;

  public RowBatchBuilder() {
    this(0);
  }

  public RowBatchBuilder(int expectedBytes) {
    data = new byte[expectedBytes];
  }

  /** Returns the first {@code columnCount} columns of each row. */
  public static RowBatch keepColumns(RowBatch rows, int columnCount) {
    var output = new RowBatchBuilder(rows.length());
    for (int offset = rows.offset();
        offset < rows.offset() + rows.length();
        offset = rows.getRowEnd(offset)) {
      output.appendRow(rows.data(), offset, columnCount);
    }
    return output.build();
  }

  public int getLength() {
    return length;
  }

  public void appendRow(byte[] source, int rowOffset) {
    appendBytes(source, rowOffset, DataRows.getRowEnd(source, rowOffset) - rowOffset);
    rowCount++;
  }

  /** Appends the first {@code columnCount} columns of a row. */
  public void appendRow(byte[] source, int rowOffset, int columnCount) {
    int rowBytes = DataRows.findColumn(source, rowOffset, columnCount) - rowOffset;
    appendBytes(source, rowOffset, rowBytes);
    DataRows.writeHeader(data, length - rowBytes, rowBytes, columnCount);
    rowCount++;
  }

  public void appendBatch(RowBatch rows) {
    appendBytes(rows.data(), rows.offset(), rows.length());
    rowCount += rows.rowCount();
  }

  public RowBatch build() {
    return new RowBatch(data, 0, length, rowCount);
  }

  /** Returns a batch without spare capacity, for rows that are kept. */
  public RowBatch buildCompact() {
    return new RowBatch(Arrays.copyOf(data, length), 0, length, rowCount);
  }

  private void appendBytes(byte[] source, int offset, int byteCount) {
    if (byteCount > data.length - length) {
      data = Arrays.copyOf(data, Math.max(length + byteCount, Math.max(2 * length, INITIAL_BYTES)));
    }
    System.arraycopy(source, offset, data, length, byteCount);
    length += byteCount;
  }
}
