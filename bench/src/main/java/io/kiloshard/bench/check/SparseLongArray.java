package io.kiloshard.bench.check;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * An array that stores only the elements that have been set; the others are 0. One thread at a time
 * may write, and reads take no lock. Unlike a map of boxed values, it adds no work for the garbage
 * collector, whose pauses would enter the measured latencies.
 */
final class SparseLongArray {
  /** Each segment is a hash table that grows by itself, so that no write takes long. */
  private static final int SEGMENT_COUNT = 1024;

  private static final int INITIAL_LENGTH = 16;

  /** Pairs of an index plus 1 and its value. */
  private final AtomicReferenceArray<AtomicLongArray> segments =
      new AtomicReferenceArray<>(SEGMENT_COUNT);

  private final int[] elementCounts = new int[SEGMENT_COUNT];

  long get(int index) {
    AtomicLongArray segment = segments.get(index % SEGMENT_COUNT);
    if (segment == null) {
      return 0;
    }
    int position = findPosition(segment, index);
    return segment.get(position) == index + 1L ? segment.get(position + 1) : 0;
  }

  void set(int index, long value) {
    int segmentIndex = index % SEGMENT_COUNT;
    AtomicLongArray segment = segments.get(segmentIndex);
    if (segment == null || elementCounts[segmentIndex] * 3 >= segment.length()) {
      segment = segment == null ? new AtomicLongArray(INITIAL_LENGTH) : growSegment(segment);
      segments.set(segmentIndex, segment);
    }
    if (putValue(segment, index, value)) {
      elementCounts[segmentIndex]++;
    }
  }

  private static AtomicLongArray growSegment(AtomicLongArray segment) {
    var grown = new AtomicLongArray(2 * segment.length());
    for (int position = 0; position < segment.length(); position += 2) {
      if (segment.get(position) != 0) {
        putValue(grown, (int) (segment.get(position) - 1), segment.get(position + 1));
      }
    }
    return grown;
  }

  /** Returns true if {@code index} is new. A reader finds it only after its value is stored. */
  private static boolean putValue(AtomicLongArray segment, int index, long value) {
    int position = findPosition(segment, index);
    segment.set(position + 1, value);
    return segment.getAndSet(position, index + 1L) == 0;
  }

  /** Returns the position of {@code index}, or the free one where it belongs. */
  private static int findPosition(AtomicLongArray segment, int index) {
    int mask = segment.length() - 2;
    int position = (int) ((index * 0x9e3779b97f4a7c15L) >>> Integer.SIZE) & mask;
    while (segment.get(position) != 0 && segment.get(position) != index + 1L) {
      position = (position + 2) & mask;
    }
    return position;
  }
}
