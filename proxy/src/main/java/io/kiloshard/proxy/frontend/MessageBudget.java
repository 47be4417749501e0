package io.kiloshard.proxy.frontend;

/**
 * Bounds the heap that all connections' messages occupy while they run. Large ones together get
 * only a part of it, so that they never cause the refusal of a smaller one. Thread-safe.
 */
final class MessageBudget {
  private static final int MIN_COUNTED_BYTES = 1 << 20;

  // Estimates of the heap per message byte. SQL becomes tokens, a syntax tree and a plan.
  private static final int SQL_EXPANSION_FACTOR = 64;
  private static final int VALUE_EXPANSION_FACTOR = 8;

  private final int maxMessageBytes;
  private final long capacityBytes;
  private final long largeCapacityBytes;

  /** A reservation above this size counts as large. */
  private final long maxSmallBytes;

  private long reservedBytes;
  private long reservedLargeBytes;

  MessageBudget(int maxMessageBytes, long heapBytes) {
    capacityBytes = heapBytes / 2;
    largeCapacityBytes = capacityBytes * 3 / 4;
    maxSmallBytes = capacityBytes / 16;
    this.maxMessageBytes = (int) Math.min(maxMessageBytes, capacityBytes / VALUE_EXPANSION_FACTOR);
  }

  int getMaxMessageBytes() {
    return maxMessageBytes;
  }

  /**
   * Returns the bytes to reserve for a message of which {@code receivedBytes} have arrived. That is
   * 0 for a short one.
   */
  long estimateBytes(int type, int length, int receivedBytes) {
    int factor = type == 'Q' || type == 'P' ? SQL_EXPANSION_FACTOR : VALUE_EXPANSION_FACTOR;
    long estimate = receivedBytes < length ? receivedBytes : (long) length * factor;
    return estimate < MIN_COUNTED_BYTES ? 0 : Math.min(estimate, largeCapacityBytes);
  }

  /** Changes one connection's reservation, unless there is no room. A decrease always succeeds. */
  synchronized boolean tryResize(long oldBytes, long newBytes) {
    long totalBytes = reservedBytes - oldBytes + newBytes;
    long largeBytes = reservedLargeBytes - countLargeBytes(oldBytes) + countLargeBytes(newBytes);
    if (totalBytes > capacityBytes || largeBytes > largeCapacityBytes) {
      return false;
    }
    reservedBytes = totalBytes;
    reservedLargeBytes = largeBytes;
    return true;
  }

  private long countLargeBytes(long byteCount) {
    return byteCount > maxSmallBytes ? byteCount : 0;
  }
}
