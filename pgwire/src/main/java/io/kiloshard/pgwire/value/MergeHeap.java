package io.kiloshard.pgwire.value;

import io.kiloshard.core.shard.RowBatch;
import java.util.PriorityQueue;

/**
 * Merges sorted batches, one per source. Rows with equal keys come in the order of their sources.
 */
public final class MergeHeap {
  private final RowComparator comparator;
  private final PriorityQueue<RowCursor> cursors;

  public MergeHeap(RowComparator comparator, int sourceCount) {
    this.comparator = comparator;
    cursors = new PriorityQueue<>(Math.max(sourceCount, 1), MergeHeap::compareCursors);
  }

  /** Adds a source's next batch, which may be empty. Its previous batch must have ended. */
  public void addBatch(int sourceIndex, RowBatch rows) {
    if (rows.rowCount() > 0) {
      cursors.add(new RowCursor(comparator, sourceIndex, rows));
    }
  }

  public boolean isEmpty() {
    return cursors.isEmpty();
  }

  /** Returns the cursor of the row that sorts first. */
  public RowCursor peekRow() {
    return cursors.element();
  }

  /** Removes the row that sorts first, and returns whether its batch has more rows. */
  public boolean removeRow() {
    RowCursor cursor = cursors.element();
    boolean hasRow = cursor.advanceRow();
    // Without keys, a source stays first until its batch ends.
    if (hasRow && comparator.getKeyCount() == 0) {
      return true;
    }
    cursors.remove();
    return hasRow && cursors.add(cursor);
  }

  private static int compareCursors(RowCursor left, RowCursor right) {
    int order = left.compareKeys(right);
    return order != 0 ? order : Integer.compare(left.getSourceIndex(), right.getSourceIndex());
  }
}
