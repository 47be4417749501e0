package io.kiloshard.agent.backend;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.SessionSettings;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The leases and the waiters of one {@link BackendPool.Purpose}. Confined to the event loop. */
final class Quota {
  static final int MAX_SHARED_COUNT = 24;

  private static final int MAX_RESERVED_COUNT = 8;

  /** The first waiter is served after this many leases of later ones, whatever its group holds. */
  private static final int MAX_OVERTAKE_COUNT = 32;

  /**
   * A request for a lease.
   *
   * @param sessionId is {@link BackendPool#NO_SESSION} unless the lease is for a transaction block
   * @param group see {@link LeaseShares}
   */
  record Waiter(
      SessionSettings settings,
      long sessionId,
      @Nullable Object group,
      boolean needsUnused,
      CompletableFuture<Backend> lease,
      long startNanos) {}

  final Queue<Waiter> waiters = new ArrayDeque<>();
  final OverloadDetector overloadDetector = OverloadDetector.createForProcess();
  final int limit;

  /** The count that {@code limit} applies to. Several quotas may share it. */
  final AtomicInteger sharedCount;

  final int ownLimit;
  int ownCount;
  long lastEndNanos = Environment.getNanos();

  private final LeaseShares shares = new LeaseShares();
  private int overtakeCount;

  Quota(int limit, AtomicInteger sharedCount) {
    this(limit, sharedCount, limit);
  }

  Quota(int limit, AtomicInteger sharedCount, int ownLimit) {
    this.limit = limit;
    this.sharedCount = sharedCount;
    this.ownLimit = ownLimit;
  }

  /** Returns the quota of each {@link BackendPool.Purpose}, in their order. */
  static Quota[] createQuotas(int maxOpenCount) {
    int reservedCount = Math.min(MAX_RESERVED_COUNT, maxOpenCount / 8);
    int sharedCount = Math.min(MAX_SHARED_COUNT, maxOpenCount / 4);
    int exclusiveCount = maxOpenCount - reservedCount - sharedCount;
    // Batches rarely need half of their limit, and can wait for each other.
    int extraCount = sharedCount / 2;
    var transactionCount = new AtomicInteger();
    return new Quota[] {
      new Quota(reservedCount, new AtomicInteger()),
      new Quota(sharedCount, new AtomicInteger()),
      new Quota(exclusiveCount + extraCount, transactionCount),
      new Quota(exclusiveCount + Math.ceilDiv(extraCount * 5, 6), transactionCount),
      new Quota(exclusiveCount + Math.ceilDiv(extraCount * 4, 6), transactionCount),
      new Quota(exclusiveCount + Math.ceilDiv(extraCount * 2, 6), transactionCount),
      new Quota(exclusiveCount, transactionCount, exclusiveCount * 3 / 4),
      new Quota(exclusiveCount, transactionCount),
      new Quota(exclusiveCount, transactionCount),
      new Quota(exclusiveCount, transactionCount, Math.max(1, exclusiveCount * 9 / 10)),
      new Quota(exclusiveCount, transactionCount, Math.max(1, exclusiveCount / 6)),
      new Quota(maxOpenCount * 3 / 5, new AtomicInteger())
    };
  }

  /** Returns the waiter whose turn it is. There must be one. */
  Waiter selectWaiter() {
    return overtakeCount >= MAX_OVERTAKE_COUNT
        ? waiters.element()
        : shares.selectWaiter(waiters, Waiter::group);
  }

  void addLease(Waiter waiter, Backend backend) {
    overtakeCount = waiter.equals(waiters.peek()) ? 0 : overtakeCount + 1;
    waiters.remove(waiter);
    shares.addLease(backend, waiter.group());
    sharedCount.incrementAndGet();
    ownCount++;
  }

  void removeLease(Backend backend) {
    shares.removeLease(backend);
    sharedCount.decrementAndGet();
    ownCount--;
  }

  boolean isExhausted() {
    return sharedCount.get() >= limit || ownCount >= ownLimit;
  }
}
