package io.kiloshard.bench.check;

import io.kiloshard.bench.data.Dataset;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntUnaryOperator;

/**
 * The orders of each buyer, or of each merchant: all loaded ones, and the last acknowledged one.
 */
public final class PageIndex {
  /** Never the index of a placed order, since loaded orders come first. */
  static final int NO_ORDER = 0;

  final boolean byMerchant;
  final AtomicIntegerArray lastPlacedOrders;

  // The loaded orders of a key are those in orderIndexes from starts[key] to starts[key + 1].
  final int[] starts;
  final int[] orderIndexes;

  PageIndex(boolean byMerchant, int keyCount, int orderCount, IntUnaryOperator keyFunction) {
    this.byMerchant = byMerchant;
    lastPlacedOrders = new AtomicIntegerArray(keyCount + 1);
    int[] keys = new int[orderCount];
    Arrays.parallelSetAll(keys, keyFunction);
    starts = new int[keyCount + 2];
    for (int key : keys) {
      starts[key]++;
    }
    Arrays.parallelPrefix(starts, Integer::sum);
    orderIndexes = new int[orderCount];
    for (int orderIndex = orderCount - 1; orderIndex >= 0; orderIndex--) {
      orderIndexes[--starts[keys[orderIndex]]] = orderIndex;
    }
  }

  /** Returns the position in {@code orderIndexes} after the key's loaded orders below an ID. */
  int findEnd(int key, long belowOrderId) {
    return belowOrderId >= Dataset.MIN_GENERATED_ID
        ? starts[key + 1]
        : findPosition(key, Dataset.extractOrderIndex(belowOrderId));
  }

  /** Returns the position of the key's first loaded order at or after {@code orderIndex}. */
  int findPosition(int key, int orderIndex) {
    int position = Arrays.binarySearch(orderIndexes, starts[key], starts[key + 1], orderIndex);
    return position < 0 ? ~position : position;
  }
}
