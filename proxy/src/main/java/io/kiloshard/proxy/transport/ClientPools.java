package io.kiloshard.proxy.transport;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * Groups a proxy's sessions by the application's connection pool that they probably belong to, and
 * keeps a part of each pool free of statements that wait for slow shards. See
 * journal/slow-shard-share.md. Thread-safe.
 */
public final class ClientPools {
  /** A large pool needs no half of its sessions for the healthy shards. */
  private static final int MAX_RESERVED_SESSION_COUNT = 128;

  /** Rejections help only a pool that has enough work for the healthy shards. */
  private static final double MIN_HEALTHY_SHARE = 1.0 / 3;

  private static final double SHARE_SMOOTHING_FACTOR = 1.0 / 64;

  /** What the sessions of one pool have in common. */
  public record Key(String clientHost, String user, String applicationName) {}

  private static final class Pool {
    final AtomicInteger sessionCount = new AtomicInteger();
    final AtomicInteger slowWaiterCount = new AtomicInteger();

    /** The recent share of statements without a slow shard. A lost update is harmless. */
    volatile double healthyShare;
  }

  private final Map<Key, Pool> poolsByKey = new ConcurrentHashMap<>();
  private final AtomicInteger totalSlowWaiterCount = new AtomicInteger();
  private final LongAdder rejectionCount = new LongAdder();

  public Member addSession(Key key) {
    return new Member(
        key,
        poolsByKey.compute(
            key,
            (_, existing) -> {
              Pool pool = existing != null ? existing : new Pool();
              pool.sessionCount.incrementAndGet();
              return pool;
            }));
  }

  public long getRejectionCount() {
    return rejectionCount.sum();
  }

  /** One session. Confined to its event loop. */
  public final class Member {
    private final Key key;
    private final Pool pool;
    private boolean isSlowWaiter;
    private boolean hasUsedShard;
    private boolean isClosed;
    private boolean isExempt;

    private Member(Key key, Pool pool) {
      this.key = key;
      this.pool = pool;
    }

    /**
     * Returns false if a statement for a slow shard must be rejected. At least {@code
     * minWaiterCount} sessions of the pool may wait.
     */
    boolean permitsSlowWait(int minWaiterCount) {
      int sessionCount = pool.sessionCount.get();
      int maxWaiterCount =
          Math.max(
              minWaiterCount,
              sessionCount - Math.min(sessionCount / 2, MAX_RESERVED_SESSION_COUNT));
      return isSlowWaiter
          || pool.slowWaiterCount.get() < maxWaiterCount
          || pool.healthyShare < MIN_HEALTHY_SHARE;
    }

    /** Keeps the rest of the statement, and of its transaction, from being rejected. */
    public void exemptStatement() {
      isExempt = true;
    }

    boolean isExempt() {
      return isExempt;
    }

    void recordRejection() {
      rejectionCount.increment();
    }

    /** Called for each request of the session's statement. */
    void recordRequest(boolean isForSlowShard) {
      hasUsedShard = true;
      if (isForSlowShard && !isSlowWaiter && !isClosed) {
        isSlowWaiter = true;
        pool.slowWaiterCount.incrementAndGet();
        totalSlowWaiterCount.incrementAndGet();
      }
    }

    /**
     * A transaction that has used a shard stays exempt while {@code isInTransaction}. Writes no
     * shared state while no statement of the proxy waits for a slow shard.
     */
    public void finishStatement(boolean isInTransaction) {
      isExempt = isInTransaction && (isExempt || hasUsedShard);
      if (hasUsedShard && totalSlowWaiterCount.get() > 0) {
        double share = pool.healthyShare;
        pool.healthyShare = share + ((isSlowWaiter ? 0 : 1) - share) * SHARE_SMOOTHING_FACTOR;
      }
      hasUsedShard = false;
      if (isSlowWaiter) {
        isSlowWaiter = false;
        pool.slowWaiterCount.decrementAndGet();
        totalSlowWaiterCount.decrementAndGet();
      }
    }

    /** Must be called once. Later requests of the session do not count. */
    public void close() {
      isClosed = true;
      finishStatement(/* isInTransaction= */ false);
      poolsByKey.computeIfPresent(
          key, (_, current) -> current.sessionCount.decrementAndGet() == 0 ? null : current);
    }
  }
}
