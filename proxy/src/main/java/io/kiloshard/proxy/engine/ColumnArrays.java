package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.DataRows;
import io.kiloshard.sql.plan.ResultColumn;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/** Transposes DataRow messages into one array for each column, in PostgreSQL's binary format. */
final class ColumnArrays {
  private static final int ELEMENT_COUNT_OFFSET = 12;
  private static final int HEADER_BYTES = 20;

  private final ByteBuf[] arrays;
  private int rowCount;
  private long byteCount;

  ColumnArrays(List<ResultColumn> columns) {
    arrays = new ByteBuf[columns.size()];
    for (int index = 0; index < arrays.length; index++) {
      // Dimension count, NULL flag, element type, element count and lower bound.
      arrays[index] =
          Unpooled.buffer()
              .writeInt(1)
              .writeInt(1)
              .writeInt(columns.get(index).getElementType())
              .writeInt(0)
              .writeInt(1);
    }
  }

  int getRowCount() {
    return rowCount;
  }

  long getByteCount() {
    return byteCount;
  }

  /** A column value and an array element have the same encoding: a length, then the bytes. */
  void appendRows(RowBatch rows) {
    byte[] data = rows.data();
    int offset = rows.offset();
    for (int row = 0; row < rows.rowCount(); row++) {
      offset += DataRows.HEADER_BYTES;
      for (ByteBuf array : arrays) {
        int length = Integer.BYTES + Math.max(DataRows.getInt(data, offset), 0);
        array.writeBytes(data, offset, length);
        offset += length;
        byteCount += length;
      }
    }
    rowCount += rows.rowCount();
  }

  /** Returns the arrays, and becomes empty. */
  byte[][] drainArrays() {
    byte[][] values = new byte[arrays.length][];
    for (int index = 0; index < arrays.length; index++) {
      values[index] = ByteBufUtil.getBytes(arrays[index].setInt(ELEMENT_COUNT_OFFSET, rowCount));
      arrays[index].writerIndex(HEADER_BYTES).capacity(HEADER_BYTES);
    }
    rowCount = 0;
    byteCount = 0;
    return values;
  }

  /** Returns the formats in which a shard must send the rows. */
  static short[] getResultFormats(List<ResultColumn> columns) {
    short[] formats = new short[columns.size()];
    for (int index = 0; index < formats.length; index++) {
      formats[index] =
          columns.get(index).isBinary() ? Parameters.BINARY_FORMAT : Parameters.TEXT_FORMAT;
    }
    return formats;
  }
}
