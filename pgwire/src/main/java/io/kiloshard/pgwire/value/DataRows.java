package io.kiloshard.pgwire.value;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads DataRow messages in place. A {@code rowOffset} points at the message type byte, and a
 * {@code columnOffset} points at the length word of a column.
 */
public final class DataRows {
  /** The message type, the message length and the column count. */
  public static final int HEADER_BYTES = 7;

  private static final VarHandle SHORT = createView(short[].class);
  private static final VarHandle INT = createView(int[].class);
  private static final VarHandle LONG = createView(long[].class);

  private DataRows() {}

  /** Returns the offset of the first byte after the row. */
  public static int getRowEnd(byte[] data, int rowOffset) {
    return rowOffset + 1 + getInt(data, rowOffset + 1);
  }

  public static int getColumnCount(byte[] data, int rowOffset) {
    return getShort(data, rowOffset + HEADER_BYTES - Short.BYTES);
  }

  /** Returns the column's offset, or the row's end if {@code columnIndex} is the column count. */
  public static int findColumn(byte[] data, int rowOffset, int columnIndex) {
    int columnOffset = rowOffset + HEADER_BYTES;
    for (int index = 0; index < columnIndex; index++) {
      columnOffset += Integer.BYTES + Math.max(getInt(data, columnOffset), 0);
    }
    return columnOffset;
  }

  /** Returns a copy of the column's value, or null for NULL. */
  public static byte @Nullable [] copyValue(byte[] data, int rowOffset, int columnIndex) {
    int columnOffset = findColumn(data, rowOffset, columnIndex);
    int length = getInt(data, columnOffset);
    int start = columnOffset + Integer.BYTES;
    return length < 0 ? null : Arrays.copyOfRange(data, start, start + length);
  }

  /** Writes the header of a row that is {@code rowBytes} long, the header included. */
  public static void writeHeader(byte[] data, int rowOffset, int rowBytes, int columnCount) {
    data[rowOffset] = 'D';
    INT.set(data, rowOffset + 1, rowBytes - 1);
    SHORT.set(data, rowOffset + 1 + Integer.BYTES, (short) columnCount);
  }

  public static short getShort(byte[] data, int offset) {
    return (short) SHORT.get(data, offset);
  }

  public static int getInt(byte[] data, int offset) {
    return (int) INT.get(data, offset);
  }

  public static long getLong(byte[] data, int offset) {
    return (long) LONG.get(data, offset);
  }

  private static VarHandle createView(Class<?> arrayClass) {
    return MethodHandles.byteArrayViewVarHandle(arrayClass, ByteOrder.BIG_ENDIAN);
  }

  /** Returns a DataRow message with the row's columns from {@code startIndex} on. */
  public static byte[] copyLastColumns(byte[] data, int rowOffset, int startIndex) {
    byte[] row =
        Arrays.copyOfRange(
            data,
            findColumn(data, rowOffset, startIndex) - HEADER_BYTES,
            getRowEnd(data, rowOffset));
    writeHeader(row, 0, row.length, getColumnCount(data, rowOffset) - startIndex);
    return row;
  }
}
