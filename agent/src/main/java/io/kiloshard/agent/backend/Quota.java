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
