package io.kiloshard.proxy.engine.bucket;

import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Groups row indexes by bucket, so that finding one shard's rows does not scan all rows. */
public final class RowsByBucket {
  private static final int END = -1;

  private final BucketSet buckets;
  private final int[] firstRowIndexes = new int[Buckets.COUNT];
  private final int[] nextRowIndexes;

  public RowsByBucket(int[] rowBuckets) {
    buckets = BucketSet.of(rowBuckets);
    nextRowIndexes = new int[rowBuckets.length];
    Arrays.fill(firstRowIndexes, END);
    for (int rowIndex = rowBuckets.length - 1; rowIndex >= 0; rowIndex--) {
      nextRowIndexes[rowIndex] = firstRowIndexes[rowBuckets[rowIndex]];
      firstRowIndexes[rowBuckets[rowIndex]] = rowIndex;
    }
  }

  /** Returns the buckets that have rows. */
  public BucketSet getBuckets() {
    return buckets;
  }

  /** Returns the indexes of the rows in {@code selectedBuckets}, in ascending order. */
  public int[] findRows(BucketSet selectedBuckets) {
    var rowIndexes = IntStream.builder();
    for (int bucket : selectedBuckets.toArray()) {
      for (int index = firstRowIndexes[bucket]; index != END; index = nextRowIndexes[index]) {
        rowIndexes.add(index);
      }
    }
    return rowIndexes.build().sorted().toArray();
  }
}
