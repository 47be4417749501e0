package io.kiloshard.agent.page;

import io.kiloshard.core.shard.RowBatch;
import io.kiloshard.pgwire.value.RowBatchBuilder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The first rows of a sorted query over a group of shards. No row that is absent sorts before the
 * last one. Immutable.
 *
 * @param shardIndexes for each row, the index in the group of the shard that it came from
 * @param isComplete whether the query has no further rows
 */
record SortedRows(RowBatch rows, short[] shardIndexes, boolean isComplete) {
  static final SortedRows NONE = new SortedRows(RowBatch.EMPTY, new short[0], true);

  /** Tests whether the first {@code rowCount} rows of the query are known. */
  boolean coversRows(int rowCount) {
    return isComplete || rowCount <= rows.rowCount();
  }

  int countRows(int shardIndex) {
    int count = 0;
    for (short index : shardIndexes) {
      count += index == shardIndex ? 1 : 0;
    }
    return count;
  }

  /** Returns the first rows of the query over the remaining shards. */
  SortedRows withoutShards(BitSet removedIndexes) {
    var kept = new RowBatchBuilder(rows.length());
    short[] keptIndexes = new short[shardIndexes.length];
    int keptCount = 0;
    int rowOffset = rows.offset();
    for (short shardIndex : shardIndexes) {
      if (!removedIndexes.get(shardIndex)) {
        kept.appendRow(rows.data(), rowOffset);
        keptIndexes[keptCount++] = shardIndex;
      }
      rowOffset = rows.getRowEnd(rowOffset);
    }
    return new SortedRows(kept.build(), Arrays.copyOf(keptIndexes, keptCount), isComplete);
  }
}
