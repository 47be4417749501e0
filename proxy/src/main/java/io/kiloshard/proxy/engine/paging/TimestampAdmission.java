package io.kiloshard.proxy.engine.paging;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.Parameters;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Admits the timestamp arguments of a query to the page cache once they repeat. The bounds of a day
 * do, but an argument that stands for the current time would only evict other listings.
 * Thread-safe.
 */
final class TimestampAdmission {
  private static final int SLOT_COUNT = 251;

  private final int[] parameterIndexes;
  private final AtomicIntegerArray hashes;

  TimestampAdmission(int[] parameterTypes) {
    parameterIndexes =
        IntStream.range(0, parameterTypes.length)
            .filter(
                index ->
                    parameterTypes[index] == TypeOids.TIMESTAMPTZ
                        || parameterTypes[index] == TypeOids.TIMESTAMP)
            .toArray();
    hashes = new AtomicIntegerArray(parameterIndexes.length == 0 ? 0 : SLOT_COUNT);
  }

  /** Records the arguments, and tests whether a recent call had the same. */
  boolean admitArguments(Parameters parameters) {
    if (parameterIndexes.length == 0) {
      return true;
    }
    int hash = 1;
    for (int index : parameterIndexes) {
      hash = 31 * hash + Arrays.hashCode(parameters.values()[index]);
    }
    return hashes.getAndSet(Math.floorMod(hash, SLOT_COUNT), hash) == hash;
  }
}
