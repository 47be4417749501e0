package io.kiloshard.proxy.frontend;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that all connections' large messages occupy while they run. Thread-safe. */
final class MessageBudget {
  private static final int MIN_COUNTED_BYTES = 1 << 20;

  // Estimates of the heap per message byte. SQL becomes tokens, a syntax tree and a plan.
  private static final int SQL_EXPANSION_FACTOR = 64;
  private static final int VALUE_EXPANSION_FACTOR = 8;

  private final int maxMessageBytes;
  private final long capacityBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  MessageBudget(int maxMessageBytes, long heapBytes) {
    capacityBytes = heapBytes / 2;
    this.maxMessageBytes = (int) Math.min(maxMessageBytes, capacityBytes / VALUE_EXPANSION_FACTOR);
  }

  int getMaxMessageBytes() {
    return maxMessageBytes;
  }

  /** Returns the bytes to reserve for a message, which is 0 for a small one. */
  long estimateBytes(int type, int length) {
    long estimate =
        (long) length
            * (type == 'Q' || type == 'P' ? SQL_EXPANSION_FACTOR : VALUE_EXPANSION_FACTOR);
    return estimate < MIN_COUNTED_BYTES ? 0 : Math.min(estimate, capacityBytes);
  }

  boolean tryReserve(long byteCount) {
    long previous =
        reservedBytes.getAndUpdate(
            total -> total + byteCount <= capacityBytes ? total + byteCount : total);
    return previous + byteCount <= capacityBytes;
  }

  void releaseBytes(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }
}
