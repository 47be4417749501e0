package io.kiloshard.pgwire.value;

import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.core.shard.SortKey;
import java.util.List;
import java.util.Objects;

/** Compares DataRow messages by their sort columns, without decoding any other. Immutable. */
public final class RowComparator {
  private final SortKey[] keys;
  private final ValueOrder[] orders;

  /** Every key's type must satisfy {@link #isComparable}. */
  public RowComparator(List<SortKey> keys) {
    this.keys = keys.toArray(SortKey[]::new);
    this.orders =
        keys.stream()
            .map(key -> Objects.requireNonNull(ValueOrder.findByType(key.typeOid()), key::toString))
            .toArray(ValueOrder[]::new);
  }

  /** Returns whether a comparator reproduces PostgreSQL's order for the type. */
  public static boolean isComparable(int typeOid) {
    return ValueOrder.findByType(typeOid) != null;
  }

  /** Returns a cursor at the first of {@code rows}, which must exist. */
  public RowCursor createCursor(RowBatch rows) {
    return new RowCursor(this, 0, rows);
  }

  public int getKeyCount() {
    return keys.length;
  }

  /** Stores the offset of each sort column of the row, so that comparisons do not search again. */
  void locateKeys(byte[] data, int rowOffset, int[] keyOffsets) {
    int columnIndex = 0;
    int columnOffset = rowOffset + DataRows.HEADER_BYTES;
    for (int index = 0; index < keys.length; index++) {
      if (keys[index].columnIndex() < columnIndex) {
        columnIndex = 0;
        columnOffset = rowOffset + DataRows.HEADER_BYTES;
      }
      for (; columnIndex < keys[index].columnIndex(); columnIndex++) {
        columnOffset += Integer.BYTES + Math.max(DataRows.getInt(data, columnOffset), 0);
      }
      keyOffsets[index] = columnOffset;
    }
  }

  int compare(byte[] left, int[] leftKeyOffsets, byte[] right, int[] rightKeyOffsets) {
    for (int index = 0; index < keys.length; index++) {
      int leftLength = DataRows.getInt(left, leftKeyOffsets[index]);
      int rightLength = DataRows.getInt(right, rightKeyOffsets[index]);
      if (leftLength < 0 || rightLength < 0) {
        if (leftLength == rightLength) {
          continue;
        }
        return leftLength < 0 == keys[index].nullsFirst() ? -1 : 1;
      }
      int leftStart = leftKeyOffsets[index] + Integer.BYTES;
      int rightStart = rightKeyOffsets[index] + Integer.BYTES;
      int order =
          orders[index].compare(
              left, leftStart, leftStart + leftLength, right, rightStart, rightStart + rightLength);
      if (order != 0) {
        return keys[index].descending() ? -order : order;
      }
    }
    return 0;
  }
}
