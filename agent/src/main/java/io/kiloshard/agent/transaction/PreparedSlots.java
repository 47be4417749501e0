package io.kiloshard.agent.transaction;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Makes PREPARE wait while {@code max_prepared_transactions} parts are prepared. A prepared part
 * holds neither a backend nor its client, so nothing else limits their number. Confined to the
 * event loop.
 */
final class PreparedSlots {
  /** The parts may be waiting for each other, or for a lost shard. PostgreSQL then refuses. */
  private static final long TIMEOUT_MILLIS = 2000;

  private final PartTable.Host host;
  private final Queue<CompletableFuture<Void>> waiters = new ArrayDeque<>();
  private int freeCount;

  PreparedSlots(PartTable.Host host, int slotCount) {
    this.host = host;
    freeCount = slotCount;
  }

  /** The future never fails, and the caller must release the slot. */
  CompletableFuture<Void> acquireSlot() {
    if (freeCount > 0) {
      freeCount--;
      return CompletableFuture.allOf();
    }
    var waiter = new CompletableFuture<Void>();
    waiters.add(waiter);
    host.scheduleTask(
        () -> {
          if (!waiter.isDone()) {
            // All waiters have the same timeout, so this one is the oldest.
            var _ = waiters.remove();
            freeCount--;
            waiter.complete(null);
          }
        },
        TIMEOUT_MILLIS);
    return waiter;
  }

  void releaseSlot() {
    if (freeCount < 0 || waiters.isEmpty()) {
      freeCount++;
    } else {
      waiters.remove().complete(null);
    }
  }
}
