package io.kiloshard.pgwire.value;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/** Transposes DataRow messages into one array for each column, in PostgreSQL's binary format. */
public final class ColumnArrays {
  private static final int ELEMENT_COUNT_OFFSET = 12;
  private static final int HEADER_BYTES = 20;

  private final ByteBuf[] arrays;
  private int rowCount;
  private long byteCount;

  /** {@code elementTypes} has the type OID of each column. */
  public ColumnArrays(List<Integer> elementTypes) {
    arrays = new ByteBuf[elementTypes.size()];
    for (int index = 0; index < arrays.length; index++) {
      // Dimension count, NULL flag, element type, element count and lower bound.
      arrays[index] =
          Unpooled.buffer()
              .writeInt(1)
              .writeInt(1)
              .writeInt(elementTypes.get(index))
              .writeInt(0)
              .writeInt(1);
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** A column value and an array element have the same encoding: a length, then the bytes. */
  public void appendRows(RowBatch rows) {
    byte[] data = rows.data();
    int offset = rows.offset();
    for (int row = 0; row < rows.rowCount(); row++) {
      offset += DataRows.HEADER_BYTES;
      for (ByteBuf array : arrays) {
        int length = Integer.BYTES + Math.max(DataRows.getInt(data, offset), 0);
        if (array.writableBytes() < length) {
          // Netty grows a large buffer in steps of 4 MiB, which takes quadratic time.
          array.ensureWritable(length + array.writerIndex() / 2);
        }
        array.writeBytes(data, offset, length);
        offset += length;
        byteCount += length;
      }
    }
    rowCount += rows.rowCount();
  }

  /** Appends one row, in which null stands for NULL. */
  public void appendValues(byte[][] row) {
    for (int index = 0; index < arrays.length; index++) {
      byte[] value = row[index];
      arrays[index].writeInt(value == null ? -1 : value.length);
      if (value != null) {
        arrays[index].writeBytes(value);
      }
      byteCount += Integer.BYTES + (value == null ? 0 : value.length);
    }
    rowCount++;
  }

  /** As {@link #drainArrays}, for a statement that has no other parameters. */
  public Parameters drainParameters() {
    short[] formats = {Parameters.BINARY_FORMAT};
    return new Parameters(formats, drainArrays(), formats);
  }

  /** Returns the arrays, and becomes empty. */
  public byte[][] drainArrays() {
    byte[][] values = new byte[arrays.length][];
    for (int index = 0; index < arrays.length; index++) {
      values[index] = ByteBufUtil.getBytes(arrays[index].setInt(ELEMENT_COUNT_OFFSET, rowCount));
      arrays[index].writerIndex(HEADER_BYTES).capacity(HEADER_BYTES);
    }
    rowCount = 0;
    byteCount = 0;
    return values;
  }
}
