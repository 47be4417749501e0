package io.kiloshard.id;

/** Consecutive IDs from one server, consumed in increasing order. */
final class IdRange {
  private final int serverNumber;
  private final int stride;
  private long position;
  private int remainingCount;

  IdRange(int serverNumber, Ids.Kind kind, long position, int count) {
    this.serverNumber = serverNumber;
    this.stride = kind.stride;
    this.position = position;
    this.remainingCount = count;
  }

  int getRemainingCount() {
    return remainingCount;
  }

  /** Moves IDs to {@code target} from {@code startIndex} on; returns the first unfilled index. */
  int drainTo(long[] target, int startIndex) {
    int index = startIndex;
    for (; index < target.length && remainingCount > 0; index++, remainingCount--) {
      target[index] = Ids.encodeId(serverNumber, position);
      position += stride;
    }
    return index;
  }
}
