package io.kiloshard.core.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive DataRow messages, each with its type byte and length, exactly as a client receives
 * them. The bytes are never modified.
 */
public record RowBatch(byte[] data, int offset, int length, int rowCount) {
  public static final RowBatch EMPTY = new RowBatch(new byte[0], 0, 0, 0);

  /** The type byte and the length that precede a DataRow's column count. */
  private static final int HEADER_LENGTH = 5;

  /** Encodes rows of column values, where null is SQL NULL. */
  public static RowBatch encodeRows(List<byte[][]> rows) {
    ByteBuf output = Unpooled.buffer();
    for (byte[][] row : rows) {
      int lengthIndex = output.writeByte('D').writerIndex();
      WireValues.writeValues(output.writeInt(0), row);
      output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
    }
    return new RowBatch(output.array(), output.arrayOffset(), output.writerIndex(), rows.size());
  }

  /** Copies out every column value, for the paths that do not pass rows through. */
  public List<byte[][]> decodeRows() {
    ByteBuf input = Unpooled.wrappedBuffer(data, offset, length);
    var rows = new ArrayList<byte[][]>(rowCount);
    while (input.isReadable()) {
      rows.add(WireValues.readValues(input.skipBytes(HEADER_LENGTH)));
    }
    return rows;
  }

  /** Returns the index in {@code data} after the row that starts at {@code rowOffset}. */
  public int getRowEnd(int rowOffset) {
    return rowOffset + 1 + ByteBuffer.wrap(data).getInt(rowOffset + 1);
  }

  /** Returns a view of the rows from {@code startRow} up to, but not including, {@code endRow}. */
  public RowBatch sliceRows(int startRow, int endRow) {
    int start = skipRows(offset, startRow);
    int end = endRow == rowCount ? offset + length : skipRows(start, endRow - startRow);
    return new RowBatch(data, start, end - start, endRow - startRow);
  }

  private int skipRows(int rowOffset, int count) {
    int position = rowOffset;
    for (int index = 0; index < count; index++) {
      position = getRowEnd(position);
    }
    return position;
  }
}
